# A copied trigger named the sequence of its source

**Finder:** a lead, reproduced by the author (a model).

**Symptom:** after `COPY FROM DATABASE` or `IMPORT DATABASE`, a trigger with `nextval('db.ids')` still named the source, and failed
without it.

**Cause:** the copy replaced the alias in names of tables and functions, but a sequence's name is a string.

**Fix:** it also replaces it in a string literal that `nextval`, `currval` or `setval` gets. No attempt failed.

**Cost:** none known. A computed name, or one inside a macro, keeps the alias.

**Test:** `test_copied_trigger_uses_the_sequence_of_the_target`.
