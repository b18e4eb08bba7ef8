# The probe throttled its own races

**Finder:** an independent tester (a model). A regression of [the conclusive probe](inconclusive-probe-accepts-a-store.md), in no release.

**Symptom:** on an atomic store that admits one or two writes a second in total, a writer's attach failed after 328 s with "no race of conditional writes was conclusive".

**Cause:** each round started four spaced races at once, beside the delete of the previous round's objects. The limit then refused a racer of nearly each race.

**Fix:** after a throttled round, the probe runs the missing races one at a time, with one write in each interval, and repeats that while it gains evidence. It deletes all objects at its end. The rule for a conclusive race is unchanged.

**Rejected:** abandoning the simultaneous races at the first throttling. That is faster, but can discard a race with two winners while another race counts as conclusive.

**Cost:** such a store needs up to ten more writes than with the probe that accepted it untested: at two writes a second, an attach takes 28 s instead of 11 s.

**Test:** `a_probe_is_conclusive_at_one_write_a_second_for_the_whole_store` in `crates/pailfs-store/src/probe_tests.rs`.
