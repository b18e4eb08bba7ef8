# Assumptions about S3, `object_store` and FUSE

## Problem

The emulator and MinIO answer correctly, so no test showed what the code does with the replies of
a gateway, an older store or a restricted account. The code was read against the sources of
`object_store` 0.14.3 and `fuser` 0.23. Each suspected mismatch got a test that was run before the
fix: `tests/e2e/test_s3_protocol.py` and `tests/e2e/test_fuse_protocol.py`. 13 of their first 20
cases failed.

## Mismatches that were fixed

| Assumption | Fact | Effect | Fix |
|---|---|---|---|
| A listing that parses is complete | Every field of `object_store`'s reply type has a default, and it ignores `IsTruncated`. An HTML page with status 200, or a ListObjects version 1 reply, is a complete listing | **Collection saw no leases** and would delete data in use | Own ListObjectsV2 parser. It requires `IsTruncated`, a token if truncated, and keys inside the prefix |
| 404 means that the key is missing | A gateway without a route also answers 404 | **A live lease counted as released**; a missing manifest ends a mount for good | Only `NoSuchKey` means that. Any other 404 is transient |
| Every listed key is a valid path | `object_store` fails the whole page for `a//b`, `..` or a control character | One foreign key stopped collection | The same parser keeps keys verbatim |
| Errors of a bulk delete have a status | A per-key error arrives in a 200, and is exposed only as a message | `AccessDenied` was reported as "unreachable"; a per-key `NoSuchKey` was a failure | The code is parsed from the message, which a test pins |
| Stores accept `x-amz-checksum-crc64nvme` | Public reports show Backblaze B2 and R2 refusing checksum headers at various times | No write could succeed | `AWS_REQUEST_CHECKSUM_CALCULATION=when_required` signs the body instead |
| Throttling is 429 or 503 | KMS throttling can be a 400 | Commands failed at once | Classified as throttling (unit test only) |
| `SIGKILL` ends a process in a read | After delivering a request, the kernel waits for the reply whatever the signal | With direct I/O, the process stayed for the outage, up to 5 minutes | `FUSE_INTERRUPT` aborts the read if the caller has a terminating signal pending |
| `O_SYNC` writes are followed by `FUSE_FSYNC` | Not with `FOPEN_DIRECT_IO` | **The write returned before it was published** | The write syncs |

## Interrupts: options

1. Reply `EINTR` to every interrupt, as libfuse's examples do. Rejected: any handled signal
   (`SIGCHLD`, a profiler's timer) would then fail a read or a sync.
2. Abort if `SIGKILL` is pending in `/proc/TID/status`. This was the first version, on the belief
   that the kernel turns every fatal signal into `SIGKILL`. It does not while another signal is
   pending, so `SIGTERM` after a handled signal failed the test.
3. **Chosen:** abort if a terminating signal is pending and not blocked, ignored or handled.

Writes, syncs and closes are never aborted. The dying process holds DuckDB's file lock until they
end, which keeps its last write from overlapping a restarted DuckDB. Readers now wait in the page
cache (`wchan` is `folio_wait_bit_common`, against `request_wait_answer` on a writer), where the
kernel itself handles `SIGKILL`. There, `SIGTERM` after a pending handled signal waits for the
read, and no file system can change that. A caller outside the mount's PID namespace has thread id
0, so its direct reads are not aborted.

## Checked and left unchanged

| Topic | Finding |
|---|---|
| Retries | With `max_retries: 0`, `object_store` neither resends a request nor resumes a body, and keeps the body of a 5xx, so `SlowDown` is seen |
| Ranges past the end | A short 206 and a 416 both become "truncated". A 200 for a ranged GET and a wrong `Content-Range` are errors |
| Conditions | 409 is retried. `If-Match` on a missing key is a lost condition, as 404 or as 412 |
| Limits | At most 1,000 keys in a delete; paging follows the token, also after an empty page; a prefix leaves 256 of 1,024 key bytes free |
| Signing | Spaces, `+`, `%`, `&` and non-ASCII characters in a prefix verify on the emulator and on MinIO |
| Write splitting | `max_write` and `max_pages` are 1 MiB, and an unaligned 512 KiB buffer spans 129 pages. Lowering `fs.fuse.max_pages_limit` below 65 would split a block; that is not detected |
| Dropped replies | `fuser` answers `EIO` for a reply that is dropped, so a panic in a request does not hang its caller |

## Known and not fixed

- `object_store`'s HTTP client follows redirects, and has no option against it. A 303 would turn a
  PUT into a GET. S3 sends none, and an own client would lose the shuffling of DNS answers.
- `object_store` panics if the error of a bulk delete names a key that was not requested.
