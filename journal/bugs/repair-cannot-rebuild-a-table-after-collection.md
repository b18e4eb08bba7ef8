# `repair` could not rebuild a table after a collection

**Found by** an independent tester (a model).

**Symptom.** A table of the chunk index was lost, every log object that the version needs was intact, and `repair` failed.

**Cause.** A rebuilt table is accepted only with its recorded hash. The table also had superseded entries of a log object that had been collected.

**Fix.** `repair` derives the live entries instead of the table, and publishes them in a reset commit. A liveness record has the exact live bytes of its object. If the object's entries with an unknown key
add up to its unexplained bytes, all of them are live, and their keys leave the other objects' candidates. That repeats until every object is explained, and the number of chunks must then equal the manifest's.

**Wrong guess.** That the live bytes can check a guess, but not prove it. Equal sums prove nothing about two arbitrary sets, since incompressible chunks have one length. They do about a set and its subset.

**Limit.** `repair` still refuses if the entries have two solutions: a part of a file has become a hole, or one log object has a key twice. Older versions that share the table stay damaged.

**Test.** `test_repair_derives_a_table_that_names_a_collected_object`, and the unit tests in `recovery/hidden_entries.rs`.
