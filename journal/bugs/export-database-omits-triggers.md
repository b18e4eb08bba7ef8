# `EXPORT DATABASE` and `COPY FROM DATABASE` omitted triggers

**Finder:** an independent tester (a model). A local file does the same. `pailfs export` and `pailfs copy` copy the stored catalog.

**Cause:** DuckDB's list of entries to export has no triggers.

**Fix:** `copied_triggers.cpp` writes a volume's triggers to `triggers.sql`, and names that file in a comment of `schema.sql`. With the
extension, `IMPORT DATABASE` runs it last. In `schema.sql`, the triggers would fire for the loaded rows, and `load.sql` may have only
`COPY`.

A `COPY FROM DATABASE` from or to a volume creates the triggers with the schema, without binding them, as DuckDB copies views. Its
second step runs no copied trigger, since the rows include their effects. It is refused if a table also has an `INSERT` trigger of its
own. A tester showed that a copy must be recognized by its definition, and not by its name.

**Failed attempt:** appending `CREATE TRIGGER` to the copy failed it, since DuckDB binds a trigger's body in the session's default
database.

**Fault of the first fix,** which a tester found: an import under another alias failed as a whole if a trigger's body named the old one.
An import and a copy now replace it in the names of tables and functions. That also renamed the table in `orders.name.upper()` under the
alias `orders`, as a tester found, so the second of three or more parts must be a schema.

A copied trigger that names its database ran again if the source had another alias for `(DATA)` than for `(SCHEMA)`. The comparison of
definitions now ignores one former alias. It does not cover a change of both aliases between the steps.

**Cost:** an import still fails for the old alias in a type, a column reference or a string, until `triggers.sql` is edited. A copy to
a format before v2.0.0, which cannot store a trigger, is refused.

**Tests:** `test_exported_database_keeps_its_triggers` and the seven tests of copies in `tests/extension/test_schema_statements.py`.
