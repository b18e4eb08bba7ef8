# A failback's follower took over an idle production volume

**Finder:** the developer (a model) of [the fix for a volume with later commits](restarted-follower-overwrites-a-promoted-volume.md), as its limit.

**Symptom:** a supervisor kept restarting the follower of a completed failback. When a drill promoted the second region, that follower made the production volume a replica of the drill.

**Cause:** both manifests then equal those of the failback's last step, which must work without options.

**Wrong guess:** that nothing could tell the two apart. The manifests cannot, but the starts can: only a follower that was left running is also started while its source is its target's replica.

**Fix:** a follower that is refused in that state notes the target's promotion in the target's `follower` object. Undoing that promotion then needs `--replace --undo-promotion`.

**Cost:** the first follower needs that option in the last step of a failback, if it was also started before the promotion.

**Limit:** a follower of an earlier release notes nothing. Neither does one that was never started between the failback and the drill, and that start equals the documented one in every respect.
`test_follower_of_a_failback_that_first_restarts_in_a_drill_is_refused` is the expected failure.

**Test:** `test_follower_of_a_completed_failback_does_not_take_over_an_idle_volume` in `tests/e2e/test_promotion.py`.

**No refusal can close that limit.** The two volumes' objects in the drill are those of the failback's last step, with the regions' names exchanged. So a follower that refuses one start refuses the other.
Requiring `--undo-promotion` for every promoted target would do that, and end each failback with a replica that silently stays behind, because the first follower's supervisor restarts it without options.
The takeover loses no commit, and a `promote` ends it.
