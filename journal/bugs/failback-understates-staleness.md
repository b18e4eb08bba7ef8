# A failback understated the staleness of a running reader

Found by an independent tester (a model). During the first copy of a failback, a reader of the old region met `max_staleness=14` without a commit of the source that was 20 s old.

**Cause.** The daemon and the client only ever raised a version's confirmation time, so the last poll of the ordinary volume still counted after it had become a replica.

**Fix.** No confirmation counts between a takeover and the first copy, or in an earlier series. See [the identity of a series](../version-series-identity.md).

**Cost.** After a promotion, a request waits for the reader to open the promoted version, and an older transaction reports an unknown staleness.

**Test.** `test_staleness_refers_to_the_source_from_the_takeover_on`.
