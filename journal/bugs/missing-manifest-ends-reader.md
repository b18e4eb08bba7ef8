# One missing manifest ended a reader

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** After a single 404, or a `repair`, an open reader never advanced again.

**Cause.** The poller stopped, and the daemon closed its socket.

**Fix.** Only a manifest that does not continue from the head stops the polls. Meanwhile the daemon takes no new client, and keeps its
sessions.

**Cost.** The reader of a deleted volume keeps polling until it is closed.

**Test.** `test_reader_follows_a_manifest_that_was_missing` in `tests/extension/test_daemon_restarts.py`.
