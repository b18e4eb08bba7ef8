# DuckDB 1.4 stayed on an old snapshot, or mixed two

**Found by** independent testers (models), on the mount. `ATTACH OR REPLACE` of `latest` returned the old rows forever. Outside the
mount's PID namespace, a count went backward.

**Cause.** That release does not resolve links. It keeps a database whose path is unchanged, with no request, and follows `latest`
again for the WAL. The check against the latter needs a thread id.

**Fix.** The first `ATTACH` is refused. An `open` through the link makes exactly two lookups after the `readlink`, and a `realpath`
makes more. DuckDB's four-byte read of such a handle fails, so `cp` is unaffected. All threads outside the namespace have the id 0, so
there two opens in a row must match, which DuckDB's probe of the file type provides.

**Rejected.** Refusing every 1.x reader outside the namespace would end 1.5's, which are correct. Waiting for the WAL's lookup misses
a link to the file itself. A link with a unique name for each resolution would need no thread id, but changes the
target of `latest` for every client outside the namespace; it was not built.

**Second fix.** With `TYPE duckdb`, the first `ATTACH` makes one open, and passed outside the namespace. The second match is now the lookup of the WAL through the link.

**Failed attempt.** That alone refused valid clients. Of 8,000 attachments by four concurrent clients of DuckDB 1.5 or 2.0.1 outside the namespace, 13 failed instead of 2.
A single open now counts only if no other request lies between it and that lookup. Of 32,000 attachments, 27 then failed, and 22 without the second fix. None of
them was one of DuckDB 2.0.1 without `TYPE duckdb`.

**Not built.** An exact rule needs no thread id: give each `readlink` a target with a new directory, which `realpath` looks up twice and an `open` once. That needs a second
inode for each file, and changes `latest` and the working directory for every client of a sidecar.

**Cost.** A 1.4 reader must attach the resolved path, even if it detaches first. Outside the namespace, another client's concurrent lookups can hide one `ATTACH`, and
can get a valid one refused.

**Test.** `test_duckdb_1_4_reads_only_by_a_resolved_path` in `tests/reports/test_mount_releases.py`.
