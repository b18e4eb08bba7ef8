# `touch` disabled the recovery of a listing

**Found by** an independent tester (a model), on the mount, in [that fix](recovery-in-a-listing-blocks-writers-and-restores.md). After a client's crash and a
`touch` of the database, a `tarfile` archive was silently truncated.

**Cause.** Any open for writing counted as a step of a restore, whose files a listing does not recover.

**Fix.** Such an open records the revisions of the database and its WALs. A listing skips them only if one has changed since. A creation, a rename, an unlink
and a truncation still count at once.

**Cost.** One pass over the directory's names for each open for writing; not measured.

**Tests.** `test_listed_size_of_a_touched_database_is_that_of_its_open` and `test_listing_after_a_write_without_a_truncation_keeps_the_wal` in
`tests/reports/test_mount_clients.py`.
