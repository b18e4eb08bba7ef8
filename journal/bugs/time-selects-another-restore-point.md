# A listed time selected another restore point

**Found by** the simulation of damage, once a further request had changed its timing.

**Symptom.** A `restore` to the time of an intact restore point opened an older one.

**Cause.** Points that the store lists with one time got distinct times only if their versions were adjacent. After a backward step of the
store's clock, or the rewrite of an object, they need not be.

**Fix.** The offset counts all earlier points with that time.

**Cost.** None.

**Test.** `restore_points_with_one_listed_time_get_distinct_times` in `history/tests.rs`.
