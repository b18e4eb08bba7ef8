# A failed commit of DuckDB 2.0.0 hid a lost struct from the mount's check

**Found by** an independent tester (a model), on the mount, in [that fix](wider-struct-check-kills-and-delays-valid-clients.md). After a failed `DROP SCHEMA`,
a checkpoint stored a committed `{'amount': 7}` as `{'amount': NULL}`.

**Cause.** Any failed commit of 2.0.0 leaves a stored row group open for appends. The check listed the signs of such a failure, but a catalog conflict
writes nothing. The resulting checkpoint equals one in which 2.0.1 empties the struct on purpose, so only the client's release distinguishes them.

**Fix.** The mount searches the client's program and DuckDB libraries, through `/proc`, for the source id of 2.0.1. Any other client is assumed to append to
stored row groups, as after an `ALTER`. That also detects a value that becomes that of a deleted row.

**Rejected.** Probing for every client kills 2.0.1 for valid commits again. The main header names only the release that created the file. 2.0.1 makes more
`readlink` calls, but FUSE shows those as lookups, which an application also makes. A text such as `v2.0.1` can be the version of another dependency.

**Cost.** One read of those files for each process, at the first check that needs it; not measured. An unrecognized client has its structs probed at each
checkpoint with a nested insert. It is killed if a commit by checkpoint, while row groups are merged, empties a probed value or changes one behind deleted
rows. That includes later releases, a build with another source id, and a library that was replaced while it ran or is on a FUSE file system.

A tester (a model) has reproduced the second kill with 2.0.0. The check stays, since the loss is worse; `tests/known_issues/test_mount_recovery.py` has the case.

**Tests.** `test_checkpoint_that_loses_struct_fields_after_a_catalog_conflict_is_refused` and
`test_valid_checkpoint_of_a_struct_by_duckdb_2_0_0_is_accepted` in `tests/reports/test_mount_replays.py`.
