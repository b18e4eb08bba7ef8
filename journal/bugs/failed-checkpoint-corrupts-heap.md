# A checkpoint that ran out of memory crashed the writer's process

**Finder:** a seeded checker of values, with a `memory_limit` of 27 MB. A local file does the same.

**Symptom:** SIGSEGV or an abort in `free`, in some runs; with `MALLOC_PERTURB_`, in three of three.

**Cause:** the tasks of a checkpoint share partial blocks, which refer to segments. A failing task destroys its columns, and another
task then flushes such a block. By reading, any error of one task can do that, such as a failed read.

**Fix:** `retained_columns.cpp` keeps each new column until the checkpoint has succeeded, or the database is closed.

The failed checkpoint still ends the writer, which loses no commit. DuckDB has changed its tables by then, and lifting `memory_limit`
for a checkpoint would risk the whole process in a container. `tests/known_issues/test_statements.py` shows it.

**Cost:** one pointer for each written column of a row group.

**Test:** `tests/extension/test_failed_checkpoints.py`.
