# Overlapping polls saturated a slow link

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** With commits of 780 KB every 5 s and a link of 250 KB/s, a reader's lag grew without bound.

**Cause.** Such a commit is inside the manifest. A further poll started every 1 to 2 s, and downloaded it again.

**Fix.** No poll starts while one has received a part of its body in the last 4 s.

**Cost.** A connection that dies inside a manifest delays the next poll by up to 4 s, instead of 2.

**Test.** `test_reader_receives_a_large_manifest_once` in `tests/e2e/test_slow_link.py`.

**What failed.** With the first fix, one slow connection blocked all polls. A download of 5 s now gets one duplicate, and ends once a
later poll has succeeded: `test_slow_manifest_download_does_not_block_polls`.
