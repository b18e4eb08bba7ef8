# Refused segments dropped commits from the window

**Found by** an independent tester (a model).

**Symptom.** While the store refused PUTs under `commits/`, versions that were seconds old could not be restored.

**Cause.** The manifest dropped its oldest entries beyond 4 MiB.

**Fix.** It keeps them until they expire.

**Rejected.** Failing the writer: a missing permission would have stopped the ingest.

**Cost.** Under that fault the manifest grows beyond 4 MiB, and commits get slower, which limits the growth. With entries of 300 bytes, uploads of 50 MB/s and the default window, it levels off near 9 MB (computed).

**Test.** `window_keeps_every_commit_while_no_segment_is_stored`.
