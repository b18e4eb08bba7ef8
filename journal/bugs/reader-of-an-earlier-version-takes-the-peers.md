# A reader of an earlier version took the peers from the newest one

**Found by** an independent tester (a model).

**Symptom.** A daemon opened an earlier version of a volume, and then the newest. The second reader had no peers, and its query failed in an outage although a peer had every block.
In the other order, the earlier version had none.

**Cause.** `PeerNode::insert_group` admits one membership for each prefix, and `SharedCache::join_once` gave the peers only to the open that had obtained it.

**Fix.** A further open uses the first one's membership, and joins by itself once that has ended. If it follows the newest version, it also keeps its share, which the membership serves.
An earlier version that is opened second keeps none, since that would download a whole share for a short look at old data.

**Limit.** The membership's tasks belong to its first open. After that one's close, the others are without peers until they have joined, which takes about a second and needs the store.

**Test.** `test_earlier_and_newest_version_share_a_membership` in `tests/e2e/test_peer_volumes.py`.
