# A repeated aggregate failed or slowed down where DuckDB's plan did not

**Symptoms.** Each began with a query's second execution, the first that uses [partial aggregates](../partial-aggregates.md). No answer was wrong.

| Query | First execution | Before the fix | After it |
|---|---|---|---|
| 60,000 groups of 1,280 bytes, `memory_limit` 200 MB | Spills, and succeeds | Out of memory, in every later execution | Succeeds |
| 2,000 groups in each of 300 row groups, no spill space | Succeeds | Out of memory | Succeeds |
| 50,000 groups of 20 million rows | 0.09-0.17 s | 1.06 s, and 400 MB more RSS | 0.52 s, and 70 MB more |
| 5 million groups of 20 million rows | 0.25-0.48 s | 2.4 s | 0.91 s |
| A join whose build side has 3.6 million rows and a small estimate | 0.12-0.24 s | 0.43-0.55 s, in every later execution | 0.43-0.50 s once, then DuckDB's plan |

The times are single runs with `threads=8` on 12 shared cores, at a load average near 70.

**Causes.**

- The first stage was a sink. It stored all partials above its budget, whose size grows with the table and not with the result. One thread then fed them to the upper aggregate.
- Its hash table cannot spill, and only its number of groups was limited. A failed execution does not make a query back off.
- Only the estimate of a build side was limited. Each execution copies and digests those rows, and one thread returns them.

**Fix.** The first stage is an operator that passes the excess on at once, and then a source for the other rows, as an outer join is. Its hash tables together take at most
a sixteenth of `memory_limit`, plus one chunk each. A query backs off once a build side has four times the rows that its estimate may have.

**Left.** The execution that finds out still takes two to four times as long as DuckDB's plan, and it recurs after each backoff of 128 to 2,048 plans.

**Tests.** `test_partials_above_the_budget_need_no_spill_file`, `test_long_groups_of_one_row_group_can_exceed_the_memory_limit` and
`test_join_with_an_underestimated_build_side_returns_to_the_stock_plan` in `tests/extension/test_partial_aggregates.py`.
