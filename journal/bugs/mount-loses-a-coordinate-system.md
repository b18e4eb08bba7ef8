# A stock writer's coordinate system was lost below format v1.5.0

**Found by** an independent tester (a model), on the mount. The client had `GEOMETRY('OGC:CRS84')`, and every reader `GEOMETRY`.

**Cause.** Those formats cannot hold it, and the WAL is byte for byte that of a plain `GEOMETRY`.

**Fix.** The verification refuses a change that raises the number of `GEOMETRY` columns in such a format. No narrower rule can tell the two types apart.

**Cost.** A plain `GEOMETRY` column is refused too, and a commit by checkpoint that adds one kills its client. Stock DuckDB stores an upgraded format only at a checkpoint that has a change.

**Still open.** A column that replaces one of an imported database. Refusing each new name would refuse renames, and still miss `CREATE OR REPLACE`.

**Test.** `test_new_geometry_column_needs_a_format_with_coordinate_systems` in `tests/reports/test_mount_verification.py`.
