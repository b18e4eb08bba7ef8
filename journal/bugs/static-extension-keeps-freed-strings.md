# The static extension kept freed strings of an update

**Found by** the differential test, on the static extension.

**Symptom.** After an `UPDATE` of a `BIGNUM` column, the writer's checksum differed from a local file's.

**Cause.** The fix of omitted updates creates a column's update segment in the extension. DuckDB copies updated strings only if the
segment's statistics function has the address of its own, and the static extension has another copy. No release has this bug.

**Fix.** Such a segment gets a statistics function that copies the strings itself.

**Cost.** Unmeasured; each string is still copied once.

**Test.** Seed 4 of `test_readers_and_new_writers_return_the_writers_answers`, with the static extension.
