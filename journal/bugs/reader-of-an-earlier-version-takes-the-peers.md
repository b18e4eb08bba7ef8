# A reader of an earlier version takes the peers from the newest one (open)

**Found by** an independent tester (a model).

**Symptom.** A daemon opened an earlier version of a volume, and then the newest. The second reader had no peers, and its query failed in an outage although a peer had every block.

**Cause.** `PeerNode::insert_group` admits one membership for each prefix, and `SharedCache::join_once` gives the peers only to the open that has obtained it.

**Fix.** No fix was attempted.

**Test.** `test_reader_has_peers_beside_a_reader_of_an_earlier_version` is the expected failure.
