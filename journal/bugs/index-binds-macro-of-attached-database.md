# An index used the macro of a database that had its column's name

**Finder:** a lead, reproduced by the author (a model).

**Symptom:** an index had the key `other.f(other)` on the column `other`. A writer that opened beside a database `other` with a macro
`f` admitted a duplicate, and a `DELETE` ended it. A schema of that name gave only an error, and `CREATE INDEX` already refused another
database's macro.

**Cause:** DuckDB takes a function's qualifier for a database first, and all sessions share the attached databases.

**Fix:** the index session checks the lookups of a stored index first. A reader skips it, and a writer's `ATTACH` fails with the remedy.
No attempt failed.

**Cost:** each expression index is bound twice. The refused `ATTACH` can already have fenced the previous writer.

**Test:** `test_index_never_uses_a_database_that_has_the_name_of_its_column`.

**Open:** beside a database of that name without the macro, `ATTACH` succeeds, and each write of the table fails without a remedy. The
volume's own alias needed [another fix](alias-changes-method-call-of-index.md).
