# `import` accepted a database with the name of a WAL

**Found by** an independent tester (a model), on the commands.

**Symptom.** `import x.wal` exited with 0, and a reader then reported that the volume had no database.

**Cause.** The choice of a volume's only database skips the names of WALs. A writer refuses to create such a database, but `import` did not.

**Fix.** `import` refuses it before any request, and asks for a rename. The check is not a part of opening the files, which `export` also
does to apply the WAL of an existing database.

**Cost.** Such a file needs another name.

**Test.** `test_import_refuses_a_database_with_the_name_of_a_wal`.
