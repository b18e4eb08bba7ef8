# `restore --at` dropped commits from before its time

**Trigger.** Ten commits follow the newest restore point, and precede the time. `restore` exited with 0, and they were gone.

**Cause.** `--at` selects the newest restore point at or before the time, and did not say what that omits.

**Fix.** `restore` refuses before it fences anyone, unless the time is the point's own, or the manifest has no later sync and is neither lost nor
rolled back. `--allow-earlier` and `now` accept the gap. Readers of `--at` destroy nothing, so they only warn.

**Rejected.** These would accept an idle period that a later commit has ended, but none is a lower bound of that commit's time:

| Evidence | Why it is unsound |
|---|---|
| A later restore point or time mark with the same sync | It is stored off the commit path, so any number of commits can precede its time |
| The time of the next log object | A small commit returns before its log is stored, and the log can have been collected |
| The owner record, or the writer's lease | Each is overwritten |

Such a restore is therefore refused, with the command that selects the point by its own time. Accepting it needs a stored time for each commit.

**Cost.** No request: the selection had read the manifest already.

**Test.** `tests/e2e/test_history_gaps.py`. The simulation of damage checks that a listed time has no gap.

**Second trigger.** The time is still in the future, the volume is idle at the selection, and its writer commits before the takeover. `restore`
dropped that commit without a warning. The takeover's own check of the manifest now repeats the test, so a refusal still fences no one.
`test_commit_just_before_the_takeover_is_a_gap` covers it.

**Third trigger.** A typed whole second equaled the time of a restore point, so it counted as that point's name. The point's upload had been
delayed, and `restore` dropped a commit from 4 s earlier. A point's time is now 100 µs after the store's, so no rounded time equals it. The store's
time still selects that point, because earlier releases print it, but it has a gap. An offset of 1 ns was rejected, because Python's `datetime` drops it.
`test_rounded_time_is_not_the_time_of_a_point` covers it.

**Fourth trigger.** The time is the one that `history` prints for a point whose upload was slow. `restore` took it for the point's name, and dropped the commits from during that upload.
It now refuses if the journal has a commit that the point lacks, from over 4 s before the point's time, and prints the `--at-version` that selects the point. That costs a read of the manifest and two listings in a `restore` by time.
`restore_point_whose_upload_was_slow_has_a_gap_at_its_own_time` covers it.

**Still open.** The last 4 s, any point beyond the commit window, and the commands that only read. `test_restore_point_has_the_commits_from_before_its_time` is the expected failure.

| Option | Why not |
|---|---|
| A refusal for any commit before the point's time | That time is rounded up to the next second, so under ingest each point has such a commit. No time that `history` prints could be restored |
| Selecting the last commit before that time | The user has chosen a listed version. The later commit can be the mistake, and the same command would select other files after an hour |
| Listing the time of the point's last commit | Only a journal has it, and earlier releases would select the previous point by it |
