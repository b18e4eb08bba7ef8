# `cp` onto a database gave its readers a mix of two files

**Found by** an independent tester (a model), on the mount. A read-only client of the writer mount summed one table of each file. An
extension reader kept answering from an earlier copy if both had equal headers, as two files built from one template do.

**Cause.** Only read-write handles protected a database from truncation. And a reader identifies a checkpoint by the writer, the file id
and the header, all of which `cp` kept.

**Fix.** In `database_replacement.rs`, a truncation that removes the header fails with `EBUSY` while the database is open for reading.
Otherwise the emptied database gets a new file id, and versions keep the old file until the copy is closed. That needs no change of the
format, so readers of earlier releases notice it too. A file id cannot change without a truncation, because the chunks are stored under
it, so a default mount refuses an overwrite in place.

**A failed attempt.** The first version published an empty database when another file was synced during the copy, as the released mount
did: the kernel sends `O_TRUNC` without a handle, and the mount took that for a truncation that no close follows.

**Cost.** `dd conv=notrunc` and `rsync --inplace` onto a database fail with `EPERM`. Extension readers keep no cached blocks across a copy.

**Tests.** The last two of `tests/reports/test_mount_sharing.py`.
