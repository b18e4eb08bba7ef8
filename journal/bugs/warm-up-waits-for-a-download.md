# A slow download in a warm-up stopped a reader

**Symptom.** The store did not answer the GETs of some old blocks, which no query needed. After a checkpoint the reader kept its previous version. Once that was too stale, every request waited too,
for more than four minutes in one run.

**Cause.** A new replica's warm-up [compares rewritten columns](../partial-slices.md) with the previous replica, and so reads data blocks. It checked its limit of 4 s, and whether a request waits,
only between two columns. A read that waited for a download had no limit.

**Fix.** The same check now cancels every call to the daemon that the warm-up waits for, also a read of metadata. With those GETs paused, the version arrived after 3.9 s.

**Test.** `test_comparison_that_waits_for_a_download_does_not_block_the_next_version` in `tests/extension/test_partial_slices.py`.
