# `repair` and `restore` ignored the commit window

**Found by** an independent tester (a model).

**Symptom.** The command that `repair` printed dropped ten intact commits. A `restore` of an intact commit left the volume damaged, although the window had a copy of each lost block.

**Cause.** Both searched only restore points and named snapshots.

**Fix.** `repair` also walks the window, for copies of lost chunks and for the newest intact commit. It looks up the known damage in each manifest without a lease, and opens only a version that passes. If the manifest is lost or rolled back, the newest segment takes its role, also for `--at-version`, `--at now` and `history --commits`.

**Limit.** The commits after the newest segment, about 30, are only in the manifest. The advice names a commit only if its last manifest is intact.

**Cost.** A repair that finds a loss reads every segment, and can verify one more version. A restore from a segment copies every chunk, since a paused collector can rely on the lost manifest's later start.

**Test.** `repair_names_the_newest_intact_commit`, `repair_names_the_newest_segment_of_a_lost_or_older_manifest` and `repair_uses_a_copy_that_only_the_window_has`.
