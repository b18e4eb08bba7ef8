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

**Cost.** A 1.4 reader must attach the resolved path, even if it detaches first. Outside the namespace, another client's concurrent lookups
can hide one `ATTACH`, and so can `TYPE duckdb` the first one.

**Test.** `test_duckdb_1_4_reads_only_by_a_resolved_path` in `tests/reports/test_mount_releases.py`.
