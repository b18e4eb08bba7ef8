# Two updates committed a generated value that cannot be computed

With `total TINYINT AS (a.abs() + b)`, overlapping updates of `a` and of `b` to 100 both committed. Every later query of `total` then failed.

[Two stored columns of one generated column conflict](../column-conflicts.md), and their list came from DuckDB's `GetListOfDependencies`.
That lists column references only, and the parser stores the `a` of `a.abs()` as the function's schema. The writer now adds every qualifier
that names a column. If a schema has a column's name, the cost is a needless conflict.

Test: the `chained` cases of `tests/extension/test_column_conflicts.py`.
