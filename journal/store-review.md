# Review of Google Cloud Storage, R2 and S3 Express One Zone

## Problem

None of the three has run on its service, and each client's author also wrote the emulator's mode, so both could share a misunderstanding.
A model that had written neither compared them with the services' documentation, the sources of `object_store` 0.14.3 and of DuckDB's `aws` and
`httpfs` extensions, and botocore's API model. It then used them through the command, Python and `ATTACH`. This too ran on no cloud service.

## Mismatches

| Store | Fact | Effect | Fix |
|---|---|---|---|
| Any with a write limit | A store can check a condition at the headers, and count the write after its body | A writer opened on a store that cannot fence it | [A third spaced race](#the-probe) |
| R2 | A bucket lock answers `ObjectLockedByBucketPolicy`. Its status is documented as 403, and users report 409 | It was retried as throttling, as wrong credentials, or in a bulk delete as an outage | It is a permanent refusal |
| R2 | An interrupted upload gets 400 `ClientDisconnect`, and is to be retried | A command failed at once | It is transient |
| S3, Express | The source of DuckDB's `aws` extension adds `expiration_epoch_ms` to a `credential_chain` secret | Such a secret was refused for an unsupported parameter | The parameter is ignored |
| Express | That extension stores the endpoint `s3.amazonaws.com`, which serves no directory bucket | Requests went to the wrong host | The zonal endpoint replaces it. The author made the same fix meanwhile |
| GCS | `GOOGLE_APPLICATION_CREDENTIALS` can be set to a key in Base64 by mistake | The error quoted the whole key as a path | A value above 1,024 bytes is refused without being quoted |

Each has a test. The `aws` extension could not be installed, so which of its releases add that parameter is not known. The emulator needed no change.

## The probe

The spaced races sent their headers a second apart and their bodies together, and the emulator counts a write at its headers. A store that counts it
later refuses one of the bodies, so one racer won. That store would apply the PUT of a writer that had frozen in the middle of its manifest.

A gateway in front of the emulator checked conditions at the headers, and admitted one body a second for each key. `pailfs import` ran three times in each cell.

| Probe | That gateway | The same with atomic conditions |
|---|---|---|
| Before | Accepted | Accepted, in 5.5-5.7 s |
| Headers together and bodies a second apart, for both conditions | Refused | Accepted, in 5.6-5.8 s |
| **The second PUT inside the first, for `If-None-Match`** | Refused | Accepted, in 5.4-5.6 s |

The second design gets a 429 from each store that counts headers, and so failed the test that a store with a declared limit refuses nothing. The chosen one
takes 2.2 s, beside the other races. For `If-Match` it would add a second to each open, because the key must first be created, so that was left out.

## The fault suite

One failure on the GCS mode looked like this hole, and is another. The proxy of `test_commands_that_fail_or_wait_change_nothing` receives both bodies, and
then forwards them to a store that admits one. Two winners need a stall inside the proxy, which no client can cause. Refusing a store after such an
inconclusive race would also refuse a correct one that counts late. The test still fails on that mode, and `docs/stores.md` states the limit.

On Express, the same test fails because a command does not wait through an outage that begins directly after its CreateSession. The command reports an
unreachable store, as it does if the outage begins one request earlier. That was left.

## No mismatch found

- **GCS:** generation conditions and 412, lost replies, the listing's parameters, batches of 100 and their 404s, 401 for an expired token, and the text of the 429.
- **R2:** CRC64NVME, the region `auto`, the text of the 429, and the other documented codes.
- **Express:** the host name, the session's header, lifetime and default mode, the checksum of a bulk delete, 409 and 412, and prefixes and order in listings.

## Not found in the documentation

- When GCS and R2 count a write, whether one with a false condition counts, and which bursts they allow.
- The text of each 429. It comes from users' reports. With another text, pacing stays on, but a takeover from a busy writer is slower.
- Whether a GCS listing, PUT and GET give an object with a customer-managed key the same entity tag.
- The error code of an expired Express session, and whether an unordered listing can skip a key that is replaced between two pages.
- Whether R2 answers a wrong clock with `RequestTimeTooSkewed`, which pailfs corrects, or with its documented `ExpiredRequest`.

## Tests as a user

| Test | Result |
|---|---|
| Three writers, five readers and operators' commands under 21 kinds of fault, twice on each mode for 240 to 300 s, with a check of the history. Sessions lasted 15 s | 2,826 commits. None was lost, no fenced writer's became visible, and each answer matched its version |
| A step of the store's clock in the first of those runs | `at=60s` selected a newer commit on GCS, and failed on Express. A separate trial with steps of 3,000 s showed both on S3 too, so it is now a known issue |
| Nine commands and five standbys beside a busy writer, its death, and three simultaneous takeovers. GCS at 50-150 and 500-700 ms, R2's limit at 150-400 ms, Express at 14-26 ms | No false takeover and no lost commit. Failover took 4.1, 12.2, 6.5 and 1.2 s |
| A refused token with its service down for 12 s, and CreateSession failing for 8 s in three ways | The commit waited, and succeeded |
| 36 settings and URLs as users type them | One quoted a key. The others worked or named the cause, except two endpoints with a path, which got the emulator's 501 |
| S3 at 50 ms, before and after 503s, 409s, and limits for a key, a prefix and the bucket | A commit's median was 64 ms before, and 61-74 ms after each. Pacing never started |

The machine's load average was above 100, so these times are upper bounds. S3 was not timed against the build before these features.
