# A bulk load's transaction read, and saved, wrong bytes for long strings

**Finder:** an independent tester (a model), on the extension's writer. A local file does the same.

**Symptom:** with `BLOCK_SIZE 16384`, a bulk `INSERT` and a `DELETE` in one transaction committed a corrupt string of 16 KiB, or
ended the writer. With encryption, the read failed.

**Cause:** a compressed segment waits in a temporary buffer until its shared block is full. DuckDB reads its overflow blocks with
that buffer's default block size and header size. A `DELETE` makes the commit read and append the rows again.

**Fix:** if those sizes differ from the database's, `segment_flushes.cpp` gives a segment with overflow blocks its own block, which
DuckDB writes at once. A flush before each scan would need a hook for every reader of uncommitted rows.

**Cost:** up to one block for each such segment, with encryption or another block size; unmeasured.

**Test:** `test_transaction_reads_the_long_strings_of_its_bulk_load` in `tests/extension/test_written_rows.py`.
