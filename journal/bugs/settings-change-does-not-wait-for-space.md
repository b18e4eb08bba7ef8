# `retention --commit-window` failed after 2 s on a full disk

**Found by** an independent tester (a model), as a regression of [the faster `retention 0s`](retention-is-slow-on-a-full-disk.md).

**Symptom.** The store answered each PUT with 507 for 10 s. `pailfs retention --commit-window` and `--min-age` failed after 2 to 4 s, and advised deleting the history. Earlier, they had waited and succeeded.

**Cause.** `change_settings` ended its probe after 2 s without space for every caller, although only a change of the retention goes on to make room. `upgrade`, and a collector or writer that restores lost settings, call it too.

**Fix.** Only a change of the retention ends its probe early, through `change_settings_unless_full`.

**Cost.** On a disk that stays full, the other callers fail only after the probe's own timeout, as they did before.

**Test.** `test_change_of_the_commit_window_waits_for_space_on_a_full_disk`.
