# An unreadable segment blocked a restore

**Found by** an independent tester (a model).

**Symptom.** With 403, 500 or 503 for a segment, `restore --at --allow-earlier`, `--at-version` and `history --commits` failed beside intact restore points.

**Cause.** Only a damaged segment led to the restore points. A reader then got one with only a warning, although its time was in the window.

**Fix.** Every failure of a segment has one outcome. `--at-version` uses a stored version that has the same files. `restore` offers the restore point, and names the segment. A reader gets the segment's error. `history --commits` omits it with a warning.

**Cost.** A reader whose time is in a damaged or missing segment now fails, unless the volume has had no commit since the restore point.

**Test.** `unreadable_segment_selects_a_restore_point_only_on_request`.
