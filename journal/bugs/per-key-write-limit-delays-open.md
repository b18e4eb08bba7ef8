# A limit of one write a second for each key delayed a writer's open

**Trigger.** The store answers 429 to a second write of a key within a second, as R2 documents.

**Cause.** The probe needed a definite answer for 16 PUTs to each of its keys, so the open took 17.9 s. Each 429 also lowered the limits of all other keys.

**Fix.** A throttled racer stops once another has got 412: its retry would be in no race. On a store that ignores conditions no racer loses, so all of them still
complete. Each race has its own key. Control requests no longer affect the limit of data requests.

**Failed attempt.** With two races on each key, the open took 5.2 s. It now takes 4.1 s, and sends three more PUTs on every store.

**Test.** `test_probe_does_not_repeat_every_write_under_a_limit_for_each_key` in `tests/e2e/test_store_limits.py`.

**Since then.** The original reproduction's proxy counts a request after its body, so [the probe refuses it](inconclusive-probe-accepts-a-store.md). With `PAILFS_ASSUME_ATOMIC_CONDITIONS=true`,
the open took 5.5 s in one run on a loaded machine. The spaced races, which can still find two winners, need 3.3 s of that.
