# A released result of a recursive query crashed the reader

**Found by** an independent tester (a model), on the extension.

**Symptom.** After `fetchone()` of a recursive query and a checkpoint of the writer, the connection's next call crashed.

**Cause.** The extension ended the result's transaction after it had destroyed the pipelines. But a recursive CTE keeps its table
scans in the plan, and their block handles later called the block manager of the closed replica.

**Fix.** Every operator's state is destroyed too, with the CTE's pool of executors. What remains is a plan that never ran.

**Rejected.** Keeping the replica alive until the query ends would let each idle connection of a pool hold one, beyond `max_replicas`.

**Cost.** None.

**Test.** `test_plan_of_a_recursive_query_outlives_its_replica` in `tests/extension/test_idle_results.py`.
