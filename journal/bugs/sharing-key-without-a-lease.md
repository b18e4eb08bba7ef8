# Readers without a lease got different versions for one `sharing_key`

**Found by** a developer (a model), as the limit of [the first fix](sharing-key-selects-two-versions.md).

**Symptom.** Two daemons opened `at=now` with one key and `lease=false`, before and after a commit. They answered from different versions, without an error.

**Cause.** Only leases record a key's version, and such a reader may write nothing.

**Fix.** The attach is refused if it has a key, a relative `at` and no lease, which includes a full store. A name and an absolute time select one version: a reader without a lease fails once its snapshot
is deleted. The keys that Python generates are exempt, since only forked children share them.

**Cost.** A pool on one machine worked with these options, and must now pass an absolute time. No reader can know that its daemon is the only one.

**Wrong guess.** That a dormant reader releases the lease with its key. Neither the extension nor the daemon lets a reader of a stored version become dormant.

**Test.** `test_key_without_a_lease_is_refused_only_for_an_age`.
