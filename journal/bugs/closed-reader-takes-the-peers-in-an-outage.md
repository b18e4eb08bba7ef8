# A reader loses its peers when another one closes in an outage

**Found by** an independent tester (a model). **Open.**

**Symptom.** A daemon with `--peer-address` has opened an earlier version of a volume, and then the newest. The first reader closes during an outage.
The second reader's uncached queries, which a peer has answered until then, wait for `--sync-timeout` and fail, until the outage ends. If the first reader stays open, they succeed.

**Cause.** [The opens share one membership](reader-of-an-earlier-version-takes-the-peers.md), whose tasks belong to the first. `SharedCache::leave_group` ends it although another open uses it.
The membership that `join_once` then creates starts without members, and finds them only in the store.

**Fix.** None was attempted. The membership would have to belong to all of its opens, or pass its members to its successor.

**Test.** The expected failure `test_reader_keeps_its_peers_when_another_open_closes_in_an_outage` in `tests/known_issues/test_peers.py`.
