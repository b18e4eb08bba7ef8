# An idle reader's cursor waits in an outage, although its version is cached

**Found by** an independent tester (a model), on the fixes of the reader.

**Symptom.** Cursors held six versions of a reader that had been idle for 60 s. The oldest one's query was blocked throughout an outage.

**Cause.** That cursor's replica has been reused. Its wait wakes the background thread, which first opens the newest version, and blocks on that
version's uncached WAL.

**Still open.** No fix was attempted. Opening held versions first would help only until any request starts that advance. A fix must cancel the
advance, and today only its reads of a large WAL can be cancelled.

**Test.** `test_cached_cursor_of_an_idle_reader_answers_in_an_outage` in `tests/known_issues/test_availability.py`.
