# An inconclusive probe accepted a store

**Finder:** the fault suite in its mode for Google Cloud Storage. An independent reviewer (a model) noted that the guarantee had been weakened instead.

**Symptom:** a writer opened behind a proxy whose conditions were not atomic, if throttling or failures left only one racer of each race. A store that checked only `If-Match` at the headers passed too.

**Cause:** the probe failed only if two writes won. It did not ask whether any two had overlapped, and the nested race omitted `If-Match`.

**Fix:** each condition needs a race in which one write won and an overlapping one got 412 or 409. The probe repeats its races until then, with a growing interval against jitter. After throttling, it runs
[one race at a time](probe-throttles-its-own-races.md). If four rounds show that the store throttles one of any two overlapping writes, the writer refuses before its fence. Other faults end the open after a minute, with a
transient error. R2, Google's own endpoints, and a store with `PAILFS_ASSUME_ATOMIC_CONDITIONS=true` need no conclusive race, but are still refused if two writes win.

**Cost:** a correct store that limits each key's writes and counts them after their body now needs that variable, as does one behind a buffering gateway. The nested race for `If-Match` adds a second to a probe that is throttled.

**Tests:** `a_store_whose_limit_hides_each_race_needs_a_guarantee` and `a_probe_is_repeated_until_a_fault_no_longer_hides_its_races` in `crates/pailfs-store/src/probe_tests.rs`, and
`test_user_can_vouch_for_a_store_whose_limit_hides_each_race` in `tests/e2e/test_store_limits.py`.
