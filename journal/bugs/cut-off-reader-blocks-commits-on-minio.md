# On MinIO, a cut-off reader blocked commits

**Found by** an independent tester (a model), on MinIO with Linux's default send buffer.

**Symptom.** A reader whose link went silent during a download of the manifest stopped all commits for 30 s.

**Cause.** MinIO holds a key's read lock until it has written the body to the socket. The manifest carried up to 1 MiB of a commit, and the
socket's buffer has 208 KiB.

**Fix.** If the store's `Server` header names MinIO, a manifest carries at most 128 KiB of commits. The rest of it is about 25 KiB.

**Rejected.** That limit for every store, which would cost the commits on S3 a round trip too (`journal/commit-path.md`).

**Cost.** On MinIO, a commit of 128 KiB to 1 MiB takes one more round trip. Unmeasured. A proxy that replaces the header, and does not buffer
replies, keeps the fault.

**Test.** `tests/stores/test_minio_locks.py`.
