# A repeated ADBC query ran only its last statement

**Finder:** an independent tester (a model), on the extension. A local file does the same.

**Symptom:** a cursor ran `INSERT INTO orders FROM staged; DELETE FROM staged` in a loop. From the second call on, it deleted the staged
rows without inserting them, and returned.

**Cause:** DuckDB's driver runs all but the last statement when it gets the query, and Python's cursor does not set a repeated query
again.

**Fix:** the second execution of that last statement fails with the remedy, unless each earlier one is the `SET` of an option, a `PRAGMA`, `LOAD`, `ATTACH`,
`PREPARE`, transaction statement, or a `CREATE` other than that of a table without `IF NOT EXISTS`.

**Failed attempt:** the first version listed the statements that change rows. A tester (a model) showed that it missed a writing CTE and
`EXPLAIN ANALYZE`, and that it refused the second `EXECUTE` of a `PREPARE` that ends a script. Another one showed that the second version missed
a last statement that also occurs earlier, a last `EXECUTE`, and an earlier `SET VARIABLE`.

**Cost:** a client that repeats only the last statement on purpose must set it as a query of its own. Harmless scripts, such as
`SET VARIABLE x = 5; SELECT ...`, are refused too. The check needs
[the redirection](adbc-ingested-parameters.md) of the driver's calls.

**Second design:** the first one recognized the `EXECUTE` of the last statement. A `PIVOT` or `PRAGMA` has none, and `executemany` has one
for each row, so neither they nor parameters were checked. The redirected `PreparedStatement::Submit` now compares the connection's
execution number. A client that empties a table and then binds one row after another is refused at its second execution, since it makes
the same calls as Python's repetition. The accepted earlier statements are still omitted.

**Tests:** `test_repeated_script_does_not_omit_its_changes`, `test_repetition_that_omits_no_change_is_accepted`, and
`test_repeated_script_is_refused_for_each_kind_of_last_statement`.
