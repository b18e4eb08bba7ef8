# The test of short plans timed out now and then

**Finder:** the full test run.

**Symptom:** `test_plan_for_few_rows_is_right_for_many` waited 60 s for a short plan.

**Cause:** a statement is short once its measured work is at most 5 ms, and only planning counts a short plan.
With templates, the query was planned as short just 3 times in 100 executions, and then came from its template. Without them, it was 98 times.
So a stall in the first executions leaves no planning to count. The stall itself was not reproduced.

**Wrong guess:** that no execution in 60 s took less than 5 ms. The median is under 1 ms.

**Fix:** the test turns templates off, so every execution is planned. Its queries and assertion are unchanged.

**The product:** a template that was made after slow executions did keep the long plan. It is [now replaced](../request-cpu-time.md#templates), which
`test_template_that_was_planned_for_a_long_statement_is_replaced` shows.
