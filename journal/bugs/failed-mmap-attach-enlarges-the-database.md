# A failed `ATTACH` with `IO_MODE 'MMAP'` leaves a database of 256 GiB

**Found by** an independent tester (a model), on the mount. The rows are intact, the added range is a hole, and the next checkpoint restores the size.

**Cause.** DuckDB extends the file before its shared `mmap` fails.

**Still open.** The mount could refuse a truncation that enlarges an open database; not built.

**Test.** `test_failed_attach_with_mmap_keeps_the_file_size` in `tests/known_issues/test_mount_clients.py`.
