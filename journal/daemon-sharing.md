# Which processes share a daemon

[Many volumes](many-volumes.md) extends these rules to the volumes of a bucket, and to writers.

## Problem

A daemon's address hashed the `AWS_*` variables and `HOME`. Two containers with different `~/.aws` files at equal paths got one
address, so staging read production, with a wrong key too. A new process with a valid key also joined a daemon whose key was revoked.

## Options

None of these was timed: they differ in what they allow.

| Option | Result |
|---|---|
| Also hash the profile files' contents | Not built. `credential_process`, token files and host names still resolve differently |
| Hash the resolved keys | Not built. Every process that assumes a role gets other keys, so seven readers would have seven caches |
| Hash the resolved addresses of the endpoint | Not built. S3's DNS answers rotate. The contents of `/etc/hosts` and `/etc/resolv.conf` are stable |
| Only prove access, by reading the manifest | Not enough. A copy of a volume has the same id, and a reader could depend on another principal's keys |
| Hash the resolved store and principal, and prove access | Chosen |

The principal is the keys if they are static, and otherwise the settings that select a role. The proof covers what those settings
miss. It costs a reader that joins a daemon two short processes, a credential load and one GET; the reader that starts the daemon needs no proof.
One gap remains: a `credential_process` with expiring keys is opaque, so all its principals that can read the manifest share.

The AWS SDK is not in the extension, so `pailfs serve` resolves the configuration, and holds the election. That also removed two
comparisons of error text from the client. Four names are tried in order, so that the readers that bypass one daemon still share the next.

## What failed

- The first check for a daemon with revoked keys used the reader's `manifest_error`, which omits store errors. The reproduction passed anyway,
  because its static keys give another address. A test with one role and an expired token found it.
- The daemon lingered for 1 s after its last session, and recreated a deleted cache directory meanwhile. It now exits at once, and the last
  close waits for that. One test had relied on the delay to find the same pid.
- rustix reads a peer's pid into a non-zero type, and fails for a peer in another PID namespace. The client uses nix for that call.

## Secrets

A lookup initializes DuckDB's secret manager, after which `SET secret_directory` fails. So an unused manager is left alone, and a private one reads
the persistent secrets. httpfs for DuckDB 2.0.1 was not available, so the tests rewrite a stored `http` secret into an `s3` one. The parameter names
of httpfs and of the `aws` extension are untested against those extensions; an unknown one is refused, never ignored.
