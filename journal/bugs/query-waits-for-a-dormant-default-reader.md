# A query on another volume waited for a dormant default reader

**Found by** a developer (a model), while fixing [the lookup of names](outdated-reader-is-skipped-in-search-path.md).

**Symptom.** With the default reader dormant and its store paused, a query on a healthy volume blocked.

**Cause.** A lookup skips the default reader only if a replica shows that it lacks the name, and a dormant reader has none.

**Fix.** Closing the last replica saves its schemas' names, and at most 32 entries of each type. The statement wakes the reader and waits 2 s, as for an idle one, and then uses those names.
If the poll has found a later version, it still waits for the reader: the saved names can be of any age.

**Cost.** While its store fails or is throttled, a dormant reader's new macro with a built-in name is missed, as an idle reader's is.

**Not changed.** Such queries keep the default reader from dormancy. It must poll to know its names, and `USE` ends that.

**Tests.** `test_statement_passes_a_blocked_dormant_reader`, and the two that follow it in `tests/extension/test_default_reader.py`.
