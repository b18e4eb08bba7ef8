# `command_line.sh` missed a database without a usual name

**Found by** an independent tester (a model).

**Symptom.** The example added a second database to a volume whose database was named `shipments`, `a.DuckDB` or `.hidden.duckdb`.

**Cause.** [Its earlier fix](examples-do-not-recover.md) looked for three file extensions, whereas pailfs recognizes a database by its header.

**Fix.** The example reads the header of each file, also of hidden ones.

**Test.** `test_command_line_finds_a_database_of_any_name`.
