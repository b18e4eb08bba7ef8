# Two readers of a mount overwrote each other's spill files

**Found by** an independent tester (a model), on the mount. Two DuckDB 1.5 processes read one snapshot and exceeded `memory_limit`,
and one returned a wrong sum.

**Cause.** Both spill into `x.duckdb.tmp`, and before 2.0 the file names do not have the process id.

**Fix.** In `spill.rs`, a file named `duckdb_temp_*` exists only for the process that has created it, and is deleted at the next spill
after that process's exit. The directory stays shared, and cannot be removed while another live process has used it. A private
directory was rejected, because other programs fill one from several processes.

**Cost.** `ls` and `du` no longer show another process's spill files. The mount cannot tell clients outside its PID namespace apart,
so the second of those gets `EBUSY` for a name that is in use, and needs its own `temp_directory`.

**Test.** `test_readers_do_not_share_spill_files` in `tests/reports/test_mount_sharing.py`.
