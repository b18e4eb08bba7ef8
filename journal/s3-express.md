# S3 Express One Zone

## Problem

A directory bucket refused pailfs: it has its own host name, signing name and sessions, and lists only prefixes that end with a slash, in no order.
Nothing here ran on the service. The rules come from AWS's user guide, and from the API model and endpoint rules in botocore 1.45.16.

## Design

| Question | Chosen | Rejected, by reading |
|---|---|---|
| Detection | The suffix `--x-s3` or `--xa-s3` of the name, as in the SDKs | An option |
| Region | From the zone's id, and otherwise `AWS_REGION` | Learning it from a reply. The host of another region does not exist |
| Sessions | In pailfs's signer. One request renews a session after 150 s, and the others keep the old one. A request whose session was refused is sent once more | `object_store`'s, whose signer uses the wall clock. A background task, which would send requests for a dormant volume |
| A prefix without a final slash | The backend lists its directory, and filters. At the volume's top level it adds a delimiter, so it lists no logs | Changing each of the five callers |
| A bulk delete's checksum | SHA-256 only | Adding `Content-MD5`. The API reference allows it for deletes, but not for PUTs |

An earlier audit had found two such prefixes and no dependence on order, by running commands behind a proxy. Reading each caller found three more
prefixes: a peer group's, the manifest's for the commit journal's clock, and the fallback of `get_optional`. It also found one dependence on order:
without a manifest, the volume's id came from the last listed restore point. That caller now sorts.

## Tests

`s3s` refuses the signing name `s3express`, so the emulator checks that signature itself. boto3's own sessions pass that check.

`PAILFS_TEST_STORE=express PAILFS_EMULATOR_SESSION_SECONDS=20 pytest tests/faults` ran once, so sessions expired in the longer tests.
Of 195 tests, 187 passed, 4 failed, and 4 had not ended when I interrupted the run after 16 minutes. The four failures were left as they are:

- `test_mixed_releases.py` and `test_rolling_upgrade.py` start earlier releases, which have no sessions.
- `test_readers_of_a_shared_mount_outlive_its_creator_and_the_mount` allows a reader only `GetObject` and leases, and found CreateSession.
- `test_commands_that_fail_or_wait_change_nothing` starts an outage at a command's second request. Here the first is CreateSession, which does not count as
  the store's first answer, so the command failed fast.

At the interrupt, `test_crashes.py` was running. A second run of that file passed 15 of its 16 tests, and the last had not ended at my limit of 400 s.

**A complete run,** after the test of an outage had learned to skip CreateSession, passed 192 of 195 tests in 12 minutes. The failures were the first three above.
The two tests of earlier releases now use the emulator as S3, and the third allows CreateSession, which only a directory bucket has.

## Commits at its latency

Single-row inserts through `ATTACH`, on a directory bucket of the emulator at 14-26 ms, the published latency of a conditional write. Each cell is the range of
three runs of 5 s, in a build without LTO, at a load average near 100 on 32 cores.

| Connections | Limit at 20 ms | Commits a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 1 | 50 | 19-29 | 33-37 | 68-306 |
| 8 | 400 | 163-166 | 44 | 107-125 |
| 64 | 3,200 | 420-542 | 108-140 | 240-340 |

An ordinary bucket at that latency had a p50 of 31 and 33 ms on one connection, so sessions add no visible cost. The time above 20 ms was not profiled.
