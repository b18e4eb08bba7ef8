# A checkpoint changed the sign of a NaN

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** `signbit` of a committed `-nan` was false after a checkpoint.

**Cause:** all NaNs compare equal, so a segment of them has constant statistics, and DuckDB stores only those.

**Fix:** `segment_flushes.cpp` widens the statistics while DuckDB decides that, and restores them. Stored wide bounds would give
stock DuckDB a wrong `min`. The optimizer also takes such statistics for a positive constant, so `WHERE signbit(x)` found no row:
`wrong_statistics.cpp` hides them, and keeps filters that print a number or take its sign out of the scan.

**Cost:** such a segment takes the space of its compressed values; unmeasured. The format is unchanged.

**Test:** `test_nans_keep_their_signs_under_every_compression` in `tests/extension/test_written_rows.py`.

## On a mount: the bytes do not contain the signs

Stock DuckDB 2.0.1 loaded 200,000 NaNs into a local file by a commit by checkpoint, so there was no WAL. One row had `-nan`.

| Trial | Observation |
|---|---|
| Read the file again | No row has the sign, as on a mount |
| The `-nan` in row 1, 2 or 5,000 | The three files are equal after their headers and the block's checksum |
| No `-nan` | One byte of the row group's metadata differs from those |
| `force_compression` is `uncompressed` or `alp` | The sign is still lost |
| `disabled_compression_methods = 'constant'` | DuckDB refuses the setting |

Three different tables give a mount the same bytes, so no mount can store the right one. The guess that no byte shows the loss was wrong.
But that byte could only support a refusal of the checkpoint, which was not built. It would refuse a valid load, and after a commit through
the WAL every later checkpoint. The extension remains the remedy.
