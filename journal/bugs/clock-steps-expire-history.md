# Steps of the store's clock expired the history

**Found by** the developer (a model) of [the fix for leases](clock-steps-delete-data-in-use.md), as its limit.

**Symptom.** Two forward steps, each followed by `gc`, ended the retention and the minimum age. After a backward step, `--at now` found no
restore point, or an older one.

**Cause.** Ages came from the listing alone, and only the longest interval was left out.

**Fix.** `history-summary` records a collector's own clocks at the first listing of each entry. No age exceeds the time since then. On one
boot of one machine that clock is monotonic: no interval is left out, and a backward step delays nothing. `--at now` selects the newest
point. The simulation's clock now steps repeatedly, in both directions, and excuses no early delete.

**Rejected.** Clocks in the time marks: thinning needs an age for each restore point, so a command would read about 90 objects.

**Limit.** Between machines, the second clock is the wall clock. If it and the store's clock both step twice, history expires early. So it
does under a collector of `b5c6ab1`, which reads only the listing, and takes all its times from the store. Only a required feature could stop
that collector, and it would also refuse that release's writers during a rolling update. `tests/known_issues/test_commands.py` shows it.

**Cost.** An age starts up to one round later, and again if the summary is lost. With a retention of at most 60 s, `gc` can wait that long.

**Test.** `test_history_survives_steps_of_the_clock_and_expires_in_real_time`, and `history/tests.rs`.

## Why this release cannot protect against an earlier collector

This is an argument from that collector's code; [two options were tried later](../earlier-releases.md). It takes the present time and every age from the store, and no
process of this release need run between its rounds. So its inputs after two steps of 30 days equal its inputs after 60 real days, whatever
this release has stored before. Any record that keeps the history in the first case keeps it forever in the second.

| Option | Effect on the earlier release |
|---|---|
| A required feature for collectors | Its writers refuse the volume too, which ends a rolling update |
| An undecodable record under `snapshots/` | `217cbbd` collects nothing at all, and `b5c6ab1` still expires the history |
| An unlimited retention, with the real one in a new field | Its writer drops that field, and the history then never expires |
| A named snapshot for each restore point | It still deletes the points, lists the snapshots as the user's, and never frees them |
