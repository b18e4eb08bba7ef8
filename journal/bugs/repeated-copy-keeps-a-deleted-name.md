# A repeated copy kept the name of a deleted database

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** The source's only database changed from `sales2026.duckdb` to `sales2027.duckdb`. A repeated `copy` stored the new one under the
old name, and a writer that failed over with the new name got an empty database.

**Cause.** Every copy kept the name of the target's only database, which is meant for the running readers of a `--replace`.

**Fix.** The record of a copy says whether the target has the source's names. If so, a repeat without `--replace` takes them again. A name that
`--replace` has kept stays, as does one under the record of an earlier release.

**Cost.** An optional field, tag 4, in that record. The target's readers lose the old name, as the source's do.

**Test.** `test_repeat_keeps_only_a_name_that_a_replacement_has_kept`.
