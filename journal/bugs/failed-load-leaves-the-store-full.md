# A failed load left the store full

**Found by** an independent tester (a model), on MinIO.

**Symptom.** A bulk load exceeded the quota. Its 64 MiB stayed beside 326 bytes of live data, `retention URL 0s` and `gc` deleted none of it, and no writer could open.

**Cause.** A collector deletes an unpublished object only after a takeover, which is a PUT.

**Fix.** A writer whose store has ever refused a write for lack of space deletes its own unpublished log objects when it closes. It keeps those of each edit that it has submitted without learning the outcome, because that manifest can still land.

**Rejected.** Letting `gc` delete them. Without a PUT it cannot fence the writer, whose commit would succeed as soon as those deletes had made room.

**What stays.** The uploads of a writer that was killed, and those of a commit for which only the manifest did not fit.

So do the objects that confirmed commits have overwritten since the last round of maintenance. `gc` could count that no chunk refers to them. But until a manifest has retired an object, a blocked writer's next commit can refer to its
other chunks, and so can a reset commit, beside a paused collector. The writer itself could delete them only if no history kept them, and by default the commit window does.
`test_overwritten_data_is_collected_in_a_full_store_before_its_retirement` is the expected failure.

**Cost.** One listing of that writer's log objects, in such a close.

**Test.** `ended_writer_deletes_only_the_uploads_that_no_manifest_can_name`. `test_uploads_of_a_killed_writer_are_collected_in_a_full_store` is the expected failure.
