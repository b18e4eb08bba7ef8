# A reader mount that ended during an `ATTACH` hid the WAL

**Found by** an independent tester (a model), on the mount. With 2,000 tables, a client's `count(*)` went back to the last checkpoint, with no error, if the
mount got SIGTERM or was killed and replaced while DuckDB loaded the catalog.

**Cause.** DuckDB then opens the WAL by its path, and takes `ENOENT` for its absence. The empty mountpoint gave that, and so did the next mount.

**Fix.** An ending reader mount stays attached while a thread has opened a database but not its WALs, whose opens then fail. Each mount answers `EIO` for the
snapshots of another one. A tester (a model) found that the first version omitted writer mounts.

**Rejected.** Leaving a dead mount whenever a file is open would cover slower clients, but each ordinary SIGTERM would then need an unmount.

**Cost.** SIGTERM takes up to 5 s longer while a program has only the database open.

**Second fix.** The open could still reach the empty mountpoint: after those 5 s, or between the detach of a dead mount and the next mount. While an `ATTACH` has yet
to open its WAL, the mount now keeps an empty file in the directory that it hides, with the name of its directory of snapshots. The open then fails with `ENOTDIR`,
whoever has detached the mount. The next mount accepts and removes that file. With `strace` delaying DuckDB 2.0.1's open of the WAL across a kill and an unmount, the
count was 1 instead of 2 before, and the `ATTACH` fails now.

**Rejected.** A marker for the mount's whole life would leave each killed mount's directory non-empty. Mounting over the dead mount fails in `fusermount3`, which needs its `stat`.

**Cost.** `ATTACH` and `DETACH` of a tiny database with a WAL took 1.36 to 1.49 ms instead of 1.15 to 1.27 ms (medians of three alternating runs on a loaded machine).
A mount that ends during an `ATTACH` leaves the file, so `rmdir` fails, and an earlier release refuses that mountpoint. Outside the PID namespace the mount cannot tell whose
WAL has been opened, so there the file exists while any client has a database with a WAL open.

**Third fix.** The next mount removed the file, so an `ATTACH` that was paused until that mount had ended too found no WAL. The guess that a mount cannot see the dead one's
descriptors was wrong: their links in `/proc` still have the directory's name. A mount now removes an old marker, at its start and at its end, only if no link has that name.

**Cost.** Two searches of `/proc` for each old marker. The marker stays while any such descriptor is open, also one of a finished `ATTACH`, and a later mount removes it.

**Still open.** A mountpoint that the mount cannot write, as on a read-only file system. It has only the 5 s. Also an `ATTACH` that is paused until the next mount, which
removes the file, has ended too, if that mount cannot inspect the client: one outside its PID namespace, or another user's. Not built: the dead mount's entry in `/sys/class/bdi`
would cover those, but any mount namespace with a copy of that mount also keeps it.

**Tests.** `test_wal_is_not_reported_as_absent_after_the_next_reader_mount`,
`test_wal_of_a_dead_reader_mount_is_not_reported_as_absent`, `test_wal_of_a_detached_reader_mount_is_not_reported_as_absent` and
`test_wal_of_an_ending_reader_mount_is_not_reported_as_absent` in `tests/reports/test_mount_clients.py`.

`test_wal_is_not_reported_as_absent_below_a_read_only_mountpoint` is the expected failure. Refusing such a mountpoint would end each mount on a container's read-only root.
