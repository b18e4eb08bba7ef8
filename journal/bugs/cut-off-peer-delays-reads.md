# A peer without the store delayed every checkpoint

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** The first read of each checkpoint took 1 s more, where a failed peer may cost 300 ms.

**Cause.** It waited for all owners' preloads, and the peer still answered probes.

**Fix.** An owner whose preload was late is asked, but not waited for, until it replies in time. The first checkpoint after its failure
still takes the 1 s: a healthy preload needs three round trips.

**Cost.** After a slow period of the store, readers can download one checkpoint's blocks themselves.

**Test.** `tests/e2e/test_peer_preloads.py`.
