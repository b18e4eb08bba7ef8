# Versions of the manifest slow commits on MinIO (open)

**Trigger.** A MinIO bucket has versioning, and a writer commits a few thousand times.

**Cause.** MinIO keeps all versions of a key, with their small bodies, in one file, which each PUT rewrites.

**Tried,** with raw PUTs of 6 kB to one key. The times are the medians of the first and the last 100 of 1,200, on a busy machine.

| Option | First | Last |
|---|---|---|
| Versioning | 10.8 ms | 36.7 ms |
| Deleting the previous version after each PUT | 8.0 ms | 11.9 ms |
| MinIO's `ExcludedPrefixes` for the volume | 11.2 ms | 15.7 ms |

Deleting works, but is not in the product. It would destroy versions that the operator has chosen to keep, among them those that undo a rolled-back or damaged manifest. It also
needs `s3:DeleteObjectVersion`, and fails under Object Lock. A manifest under a new key for each commit would be a new storage format.

**Remedy.** `docs/stores.md` says to exclude the volume from versioning.

**Test.** `test_commits_accumulate_no_versions_of_one_key_on_minio` is the expected failure. It counts the versions, and measures no time.

**No regression.** The tester's script passed at one commit and failed at a later one. It compares times after as many commits as fit into 80 s, so its verdict depends on the machine's
load. For 600 commits on versioned MinIO, release `c98c3b9c` and commit `b8f5cf99` both sent about 1,985 requests, and stored 603 versions of the manifest, of 3.8 MB.
