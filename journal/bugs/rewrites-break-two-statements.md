# Two rewrites make valid statements fail

**Found by** an independent tester (a model), on the fixes of the optimizer's faults.

**Symptoms.** `list_unique` of a subquery's intervals fails in an outer join's condition, with "Cannot copy BoundSubqueryExpression".
`json_serialize_plan` reports an error for an optimized `ASOF RIGHT JOIN`.

**Causes,** by reading. `UnifyArguments` copies a subquery that is not planned yet. `LogicalSerialAsOfJoin` has no serialization.

**Still open.** No fix was attempted. Both rewrites stay, because they prevent wrong rows.

**Tests.** `test_join_condition_can_count_the_unique_intervals_of_a_subquery` and `test_plan_of_an_outer_asof_join_can_be_serialized` in
`tests/known_issues/test_statements.py`.
