# A truncated snapshot record counted as deleted

**Found by** an independent tester (a model).

**Symptom.** `gc` deleted the objects of a named snapshot whose record was truncated to 37 bytes.

**Cause.** The listing took every object of that size for a tombstone.

**Fix.** Tombstones are decoded like the other records, and are cached by their ETags in the same summary.

**Failed attempt.** The first version also stopped at the tombstone of a name that the store lists differently, which no GET finds. Only there the size still decides.

**Cost.** A new process downloads up to 32 tombstones, in one round trip, or else the summary. Format 1 has no summary, so it downloads all.

**Test.** `snapshot_with_the_size_of_a_tombstone_stops_collection`.
