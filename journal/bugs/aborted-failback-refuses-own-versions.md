# A volume refused its own versions after an aborted failback

Found by an independent tester (a model). The follower was killed before its first copy, and the target was promoted again. It had its old files, and refused each of their versions as `min_version`.

**Cause.** The takeover moves the volume to a later series, and only the first copy recorded the earlier one.

**Fix.** A promotion without a copied sync records it. If the files were unrelated to the source, it records no earlier version at all, since the source's lost commits can have the same numbers.

**Cost.** The first version of that earlier series is not kept, so the volume also accepts the lower numbers of that series.

**Test.** `test_volume_meets_its_own_versions_after_an_aborted_way_back`.
