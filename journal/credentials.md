# Credentials and request signing

## Problem

The first client read static keys from the environment only, and `object_store` has no profiles or
SSO. It also signs with the machine's wall clock. S3, MinIO and the emulator refuse a signature
that is more than 15 minutes off, so machines with clocks hours apart could not send any request.

## Options

| Option | Verdict |
|---|---|
| `object_store`'s own providers | No profiles, SSO, assumed roles or processes, and the wall clock |
| `aws-config` as an `object_store` credential provider | Solves credentials, but not the clock |
| `aws-sdk-s3` in place of `object_store` | Solves both, and rewrites the backend on a very large crate. Not built |
| **`aws-config`, and `aws-sigv4` in an HTTP layer below `object_store`** | Chosen. The layer also sees reply headers, such as the bucket's region |

## Decisions

- **The clock is corrected only by `RequestTimeTooSkewed`**, and the refused request is resent
  within the same attempt, so the first request works too. Following every `Date` header would let
  one delayed reply set a wrong time, and would break under the emulator's `set_clock_offset`,
  which shifts `Date` but not the signature check.
- **A background task reloads credentials.** Loading them inside a request would put STS on the
  request path, and the short timeout of a poll would cancel a slow provider for ever.
- **Credentials are never discarded locally.** With a wrong clock, only the store knows whether
  they have expired. A refusal triggers a reload, at most every 2 s.
- **Each reload builds a new chain**, because a chain reads the profile files once. Tools that
  rotate `~/.aws/credentials` would otherwise end a mount.
- **No region from the instance metadata.** Outside EC2 that request waits for a 1 s timeout, even
  with static keys.

## Surprises in the SDK

- It drops a malformed `AWS_ENDPOINT_URL` or profile file with a warning, and then uses AWS. Both
  are now errors.
- Its warnings print raw provider replies and the endpoint with its password. Its log targets are
  off, and errors are built from `Display` messages alone.
- Building the chain loads the system's TLS certificates a second time, for the metadata client.
  The guess that static keys would cost nothing was wrong until they were tried before the chain.

## Cost

Measured on a shared 32-core machine at a load average of 40 to 70, so wall times are noisy. Start-up
is `pailfs status` on an emulator with no latency: the median CPU time of 60 alternating runs.

| | Before | After |
|---|---|---|
| Release binary, not stripped | 20.6 MB | 30.2 MB |
| The same with `opt-level = "s"` on the SDK crates | | 28.9 MB; not worth the setting |
| Start-up, static keys through the chain (three series) | 20.5, 16.6, 14.1 ms | 21.9, 20.1, 19.6 ms |
| Start-up, static keys before the chain (three series) | 16.4, 14.6, 15.4 ms | 17.5, 16.4, 16.2 ms |
| Error with no credentials, metadata disabled | | 0.01-0.04 s |
| The same with a loopback metadata endpoint that never answers | | 1.0 s |

Rebuilding after adding the SDK took 2 minutes on 6 cores, including the crates that depend on it.
