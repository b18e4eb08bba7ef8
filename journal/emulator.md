# The store emulator

## Problem

Fencing tests need a store that decides a write condition atomically, and that can lose, delay or
reorder one chosen request. Benchmarks need the same store to be faster than the product. `s3s-fs`
checks a condition before it receives the body and without a lock, so two racers both win. MinIO
has no fault injection.

## Decisions

**Faults are an HTTP layer, not part of the store.** A reset, a truncated body and a write that is
applied after its client has gone cannot be expressed as the result of an `s3s` method. At the HTTP
level they can, and the same code then runs in front of MinIO. Each request runs in its own task,
because hyper drops a handler's future when the client disconnects, which would cancel exactly the
late writes that the tests need. Bodies stream, except when a rule selects the request or it is
throttled.

**Clients are identified by port.** A suffix on the access key is simpler and still works on the
local store. The proxy cannot use it: the key is part of the signature, and MinIO knows only its root
key. The Python wrapper uses ports in both modes, so the two modes differ only in the backend.

**One file for each object, named by the hash of its key, with the metadata in a trailer.** One
rename publishes body and metadata together, so there is no journal to replay. The condition is
checked under one of 4,096 key locks, after the body is written and hashed. The cost is a restart
that opens every file: 2.3-3.0 s for 250,000 objects on tmpfs. There is no fsync, because the tests
kill processes and not the store's machine, and the disk's latency would add to the injected one.

**Key classes are derived from the key.** Grouping by "the first segment after the volume prefix"
would require the emulator to know the prefix. Replacing a last segment that has a digit by `*`
needs no configuration.

## Measurements

All on a 32-core machine that was busy with other jobs (load average 14-67, including the test).

8 MiB transfers exceeded the 2 GB/s target in the first version: 2.8-4.9 GB/s for unsigned PUTs.
Small requests were slower than expected, at about 430 µs of CPU each, more than half of it in the
kernel. The process had up to 496 threads, which pointed to Tokio's blocking pool and its single
queue lock; this was not confirmed with a profiler. Three alternating runs with 50,000 objects of
1 KiB, 4,000 connections and no latency:

| Blocking threads | PUTs a second | GETs a second | Server CPU |
|---|---|---|---|
| 512 (Tokio's default) | 6,979, 7,319, 7,476 | 9,628, 10,798, 11,753 | 43-47 s |
| 64 | 31,379, 22,754, 27,794 | 16,017, 16,612, 17,037 | 26-28 s |

The limit is now 64. Unsigned 8 MiB PUTs stayed at 4.1-4.7 GB/s. With default latency and 128
connections, one run each gave 2.6 GB/s before and 1.9 GB/s after, at load averages of 38 and 61, so
that pair does not separate the change from the load. Data directories on a real disk were not
measured; there the limit also caps the I/O depth at 64.

## MinIO

- conda-forge's build (2025-01-20) answers 200 to a PUT with `If-Match` on a missing key, and creates
  the object. S3 and the emulator answer 404. A test that deletes the manifest under a live writer
  therefore behaves differently on MinIO.
- MinIO closes the connection after a 412. The proxy sends conditional PUTs with
  `Connection: close`, so that a dead pooled connection cannot fail an unrelated request. Clients
  behind the proxy therefore do not see that close; the `reset` action produces a similar failure.
