# A fenced writer reported success for `ALTER TABLE IF EXISTS`

**Finder:** an independent tester (a model), on the core.

**Symptom:** 17 s after a takeover, a cut-off writer skipped the migration of a table that only its successor had.

**Cause:** a lookup that found nothing did not confirm the epoch, and that statement makes no other call of the catalog.

**Fix:** a missing table, view or sequence confirms it too. No attempt failed.

**Cost:** on an unconfirmed writer, a query of a file or a data frame by its name waits too.

**Test:** `test_writer_without_a_confirmation_answers_nothing_until_it_has_one`.
