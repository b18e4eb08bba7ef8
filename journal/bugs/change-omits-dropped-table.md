# `wait_for_change` omitted dropped and renamed tables

**Finder:** an independent tester (a model).

**Symptom:** a client resumed its wait on a new reader, after a killed writer, a restore or a publish. `tables` lacked a dropped table, and
the old name of a renamed one.

**Cause:** the log answered an unknown change with every name that the reader had seen. Those need not include the names of `after_version`.

**Fix:** `tables` is `None` if `after_version` lies inside a gap of the log, or if the names at an end of the gap were not listed. Across a
whole gap, such as a checkpoint of an encrypted database, it still lists every table. No attempt failed.

**Cost:** a program must handle `None`. A reader that opens after `after_version` returns it unless the current writer has checkpointed.

**Tests:** `test_reader_names_no_table_after_a_version_inside_a_gap`, and `changes/tests.rs`.
