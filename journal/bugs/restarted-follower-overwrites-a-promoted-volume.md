# A restarted follower overwrote a promoted volume

Found by an independent tester (a model). A supervisor kept restarting the follower of a failback, with `--replace`. When a later drill promoted the second region,
the next restart made the production volume a replica of the drill, and discarded its newest commits.

**Cause.** A source that had followed the target since the target's promotion waived `--undo-promotion`, and `--replace` alone then discarded the commits.

**Fix.** Commits of a promoted volume that the source lacks need `--discard-version` with the volume's version, or `--undo-promotion` with its promotion. A later promotion starts another series, so neither matches again.

**Cost.** The second and later failbacks need one more option if they lose commits.
A promoted volume that has no such commit and no running writer needed [a further fix](forgotten-follower-takes-over-an-idle-volume.md).

**Test.** `test_restarted_follower_keeps_the_commits_of_a_promoted_volume`.
