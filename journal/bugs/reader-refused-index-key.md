# `index_key` failed on a reader

**Found by** an independent tester (a model), on the extension's reader.

**Symptom.** It refused the index type `PAILFS_DELTA`.

**Cause.** A reader's index has that type until its first lookup builds the stored index.

**Fix.** After that refusal, the function's binding builds the index, and is repeated.

**Cost.** A large index on an ordered key, which the reader would replace by statistics, then serves lookups; unmeasured.

**Test.** `test_reader_computes_the_key_of_an_index_that_it_has_not_loaded` in `tests/extension/test_catalog_functions.py`.
