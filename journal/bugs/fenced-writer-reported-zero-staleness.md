# A fenced writer reported a staleness of 0

**Found by** an independent tester (a model), on the extension.

**Symptom.** 20 s after a takeover, the cut-off old writer still answered `pailfs_version` and `pailfs_staleness` as if it
were current.

**Cause.** Only lookups in the writer's catalog waited for the confirmation of the epoch, and these functions make none.

**Fix.** Both confirm the epoch. `pailfs_status` still answers at once, for diagnosis.

**Cost.** In an outage, they and `Writer.version` wait as any other statement does.

**Test.** `test_writer_without_a_confirmation_answers_nothing_until_it_has_one` in
`tests/extension/test_writer_ownership.py`.
