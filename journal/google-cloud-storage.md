# Google Cloud Storage

## Problem

`gs://` was refused. Through `s3://`, the service has no conditional PUT, so no writer could be fenced. No available emulator serves
`object_store`'s client: storage-testbench has no XML listing or delete, and fake-gcs-server has no `x-goog-if-generation-match`.
Nothing below ran on the real service.

## What an ETag holds

The XML API takes a generation as the condition of a PUT, and an entity tag as the condition for a 304.

| Option | Verdict |
|---|---|
| The generation alone | Each poll would download the manifest |
| The entity tag alone, and a GET for the generation before each PUT | A second round trip in each commit |
| `GENERATION:ENTITY_TAG` | Chosen. The engine treats an ETag as opaque, so it did not change. The listing has both parts, which keeps the summaries of snapshots and leases valid |

The probe for `If-Match` on a missing key sends an ETag of 32 zeros. Read as a number, that is generation 0, which means "if absent": the
PUT would succeed, and each commit would pay for MinIO's owner record. An ETag that the store has not issued is sent as `i64::MAX`.

A lost reply needed no new code. The retry gets 412, and the GET that follows finds the same body and returns its generation.

A rewrite of the same bytes, as for a new storage class or key, keeps the entity tag and changes the generation. Polls get 304, and the
next commit gets 412. Retrying with the new generation would give S3's behavior. It was rejected: a manifest that is put back after a
takeover looks the same, and the generation is the only thing that stops the old writer then. The writer ends, and loses no commit.

## Credentials

| Option | Verdict |
|---|---|
| `object_store`'s providers | They request a token inside a store request, so an outage of the token service fails requests whose token has minutes left, and its errors look like the store's. They lack identity federation and impersonation. The user login's URL is fixed, and the metadata provider falls back to a link-local address, so neither can be tested on loopback alone |
| `google-cloud-auth` | Not tried. It would add a second HTTP client |
| Own requests, behind S3's background cache | Chosen. `object_store` still signs a service account's token |

HMAC keys are refused, because the JSON API's batches take only a token.

## Found in the documentation, and not by a test

- A publicly readable object is cached for an hour by default, which would serve stale manifests. Each PUT sets `Cache-Control: no-store`.
- Each delete of a batch counts toward the bucket's initial 1,000 writes a second, and has its own status. The first version passed 1,000
  keys to `object_store`, which sends ten batches at once, and one throttled key repeated all ten. If 1% of the deletes fail, such a call
  succeeds with a probability of 0.004%, and one batch with 37%. `Store::delete` now retries each batch by itself.
- A delete counts toward the limit of one write a second to a name. The emulator's mode enforces that for each key of a batch.

## Fault suite

`PAILFS_TEST_STORE=gcs scripts/test tests/faults`, without the checker's own tests. The two tests of AWS credentials stay on S3, and the two
that run earlier releases fail, since those refuse `gs://`. That leaves 122, of which the tests of damaged objects and the negative
controls were switched from their fixed store kind by hand. Neither run showed a fault of the client.

| Run | Result |
|---|---|
| Before pacing, with `PAILFS_EMULATOR_GCS_MUTATION_RATE=0` | 121 passed. The test of a region's loss needed an AWS profile for its target, and now replicates from `gs://` to `s3://` |
| With pacing and the limit | 86 passed, among them that test, and 2 failed. The other 34 did not finish in the time available |

- `test_writer_whose_flushes_fail_stops_and_loses_no_sync` was still syncing when it failed after five minutes, which is its timeout. It
  needs more syncs than fit into that time at one a second.
- `test_commands_that_fail_or_wait_change_nothing` expects the refusal of a writer behind a proxy that makes conditions non-atomic, and
  that writer opened. The proxy buffers both racers and forwards them together, so the store throttles one before its condition is checked.
  With the fault in the emulator itself, or with conditions that are ignored, the writer is refused. So the probe cannot see a non-atomic
  condition that only two writes within one second would show.

**A complete run** with pacing and the limit, after [the probe's fix](bugs/inconclusive-probe-accepts-a-store.md), passed 192 of 195 tests in 14 minutes. The failures were the two tests of earlier releases,
and the test that needs 1,024 syncs. Those three now use the emulator as S3.

## Speed

The emulator with 50 ms of latency, in S3 mode and in GCS mode with one write a second to a name. Three alternating runs through the Python
package, on a loaded machine and without LTO. The table has 8 million rows, or 128 MB. All answers were checked. No request got 429.

| Seconds | S3 | GCS |
|---|---|---|
| One-row commit after an idle second, median of 7 | 0.060-0.062 | 0.059-0.064 |
| One-row commits back to back, median of 7 | 0.059-0.064 | 1.04 |
| Open a reader with an empty cache, and the first query | 0.24-0.28 | 0.21-0.24 |
| Cold scan | 0.34-0.52 | 0.31-0.37 |
| Load and checkpoint | 0.99-1.22 | 1.92-2.16 |
| Open a writer on a new volume | 0.55-0.68 | 3.60-3.69 |
| Close it | 0.71-0.78 | 5.44-5.46 |

The client costs nothing measurable, and each gap is the limit for one name. Before [pacing](key-pacing.md), an open got about 570 replies of
429. A close replaces the manifest four times, and merging those writes is the largest gain that remains.
