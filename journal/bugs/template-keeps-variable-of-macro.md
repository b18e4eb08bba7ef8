# A plan template kept the value that a macro read as `$name`

After `CREATE MACRO f() AS (SELECT $n)`, a query with `f()` returned the value of an earlier `SET VARIABLE n`, or of another connection's.

**Cause.** Only views and generated columns were searched for parameters. DuckDB refuses a parameter in a macro, but not inside its subqueries.

**Fix.** Macros are searched too.

**Test.** `test_parameter_in_a_subquery_of_a_macro_has_the_current_value`.
