# `json_serialize_plan` reports an error for four scans of one table

**Finder:** an independent tester (a model), on the optimizer. It is a regression of the fix for the merge of self-joins.

**Symptom:** the function returns an error message instead of the plan.

**Cause:** `PreventMergesOfSelfJoins` marks such scans as not serializable, which keeps DuckDB from merging them.

**Open:** no fix was attempted. The function runs no optimizer by default, so the mark would have to be set in a `pre_optimize_function`,
with which DuckDB pushes no filter into a lateral join. The mark stays, since it prevents wrong rows.

**Test:** the expected failure `test_plan_with_four_scans_can_be_serialized`.
