# `branch publish` refused a parent without a new commit

Found by an independent tester (a model). The parent's last sync was the checkpoint of a close, and 17 writers had opened it since without a commit. The publish failed with "the parent has changed".

**Cause.** It accepts that checkpoint only from the writer of the sync, which it looked up among the 16 previous writers.

**Fix.** The takeover that drops that writer from the list stores it in the optional field `sync_author`, which holds for any number of writers. A failback compares its kept commit by the same field.
Searching the 240 older writers was rejected, since it only moves the limit.

**Cost.** Up to 23 bytes in the manifest. An earlier release's writer drops the field, and the refusal then returns.

**Test.** `test_publish_accepts_a_parent_after_many_writers_without_a_commit` and `author_of_the_last_sync_is_known_after_any_number_of_writers`.
