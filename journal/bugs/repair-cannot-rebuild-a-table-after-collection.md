# `repair` cannot rebuild a table after a collection

**Found by** an independent tester (a model). **Open.**

**Symptom.** A table of the chunk index is lost, every log object that the version needs is intact, and `repair` fails.

**Cause.** A rebuilt table is accepted only with its recorded hash. The table also had superseded entries of a log object that has been collected.

**Why it stays.** Without the hash, the entries are a guess: a log object does not record the holes and truncations that followed it, so a wrong guess would
publish old bytes as current. The live bytes in the liveness records could check a guess, but not prove it. No fix was attempted.

**Test.** `test_repair_rebuilds_a_table_that_names_a_collected_object` is the expected failure.
