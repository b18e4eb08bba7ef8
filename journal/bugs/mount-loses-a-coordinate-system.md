# A stock writer's coordinate system was lost below format v1.5.0

**Found by** an independent tester (a model), on the mount. The client had `GEOMETRY('OGC:CRS84')`, and every reader `GEOMETRY`.

**Cause.** Those formats cannot hold it, and the WAL is byte for byte that of a plain `GEOMETRY`.

**Fix.** The verification refuses a change that raises the number of `GEOMETRY` columns in such a format. No narrower rule can tell the two types apart.

**Cost.** A plain `GEOMETRY` column is refused too, and a commit by checkpoint that adds one kills its client. Stock DuckDB stores an upgraded format only at a checkpoint that has a change.

**Second fix.** `CREATE OR REPLACE TABLE` kept that number in an imported database. The columns of a table that the commit drops no longer count as old ones. So replacing
a table that has a plain `GEOMETRY` is refused too, like dropping and then creating it.

**Still open.** A replacement that commits by a checkpoint, whose catalog equals the old one, and a transaction that drops one such column and adds another, which equals a rename.

**Tests.** `test_new_geometry_column_needs_a_format_with_coordinate_systems` and `test_imported_geometry_table_is_changed_but_not_replaced` in
`tests/reports/test_mount_verification.py`.
