# The cache took the disk space of spills, and uncounted memory on tmpfs

**Trigger.** The cache fills all but the reserve of a small disk, and a query spills more than that. Or the directory is on tmpfs.

**Cause.** The caches restore the reserve once a second, and a spill consumes it in milliseconds. The default size ignored the file system's type.

**Fix.**

- A spill's write that gets `ENOSPC` is repeated until no write of its instance has found space for 5 s. Each second the caches free a tenth
  of the disk. This needs no message, so it also works with the caches of other volumes and releases.
- On a mount, each write of a spill file is repeated for up to 5 s.
- DuckDB fixes its default `max_temp_directory_size` at 90% of the free space at the first spill. The first write adds 90% of the caches' size.
  The retry alone passed a test whose first spill had an empty cache, and failed one whose first spill had a full cache.
- On tmpfs the default size is at most a sixteenth of the memory. In a container it is subtracted from `--memory-limit`, up to half of that.
  An explicit `--cache-size` is kept.

**Rejected without measurements.** A larger reserve only moves the limit. Shrinking under memory pressure is slower than an allocation.

**Cost.** On a disk that stays full, a spill fails 5 s later, and cannot be interrupted meanwhile.

**Tests.** `test_cache_yields_to_a_spill` and `test_cache_yields_to_a_spill_on_a_mount` in `tests/e2e/test_cache_space.py`, and `test_cache_on_tmpfs_gets_a_part_of_the_limit` in
`tests/extension/test_memory_limit.py`.
