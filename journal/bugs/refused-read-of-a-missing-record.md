# A refused read of a missing record blocked a volume

**Found by** an independent tester (a model), on the operator's commands, through a proxy that answers 403 for a missing key.

**Symptom.** No writer opened, and `gc`, `history`, `restore` and `--at` failed, on a volume that `b5c6ab1` could use.

**Cause.** Reads of `owner`, `history-summary` and one probe expected a 404.

**Fix.** After a refusal of those reads, a listing of the key decides whether it is missing.

**Cost.** On such a store, one listing for each of those reads. As before, no volume or named snapshot can be created there.

**Test.** `test_refused_read_of_a_missing_record_blocks_nothing`.
