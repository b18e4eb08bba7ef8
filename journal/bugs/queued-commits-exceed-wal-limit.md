# Queued commits exceeded the WAL's limit together

Found by an independent tester (a model). 32 connections that each committed 0.8 MB at once made a WAL of 25.7 MB, at a `pailfs_max_wal_size`
of 4 MB. A build without group commit did the same.

**Cause.** A commit chose its route before it waited for the commit permit, so each had compared only its own size with the limit.

**Fix.** A commit compares again under the permit. At the limit, it releases the permit, and commits by a checkpoint.

**Test.** `test_queued_commits_do_not_exceed_the_limit_together` in `tests/extension/test_wal_limit.py`.
