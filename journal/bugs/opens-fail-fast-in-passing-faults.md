# Opens failed fast in a passing fault

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** An outage of seconds ended a starting standby, or a transaction whose daemon was killed. A rotation of keys ended a
standby at its takeover.

**Cause.** Every request of an open used the policy that reports a wrong setting after 4 to 6 s.

**Fix.** An open is repeated for up to `--sync-timeout`. A first start does that for outages once the store has answered. A standby
always does, and also for refusals after an answer. A restart, and the reopen of a snapshot, do for both. Changing the store's default
policy was not built: a close would then wait minutes to delete its lease.

**Cost.** A standby with a wrong endpoint, or without the right to write, reports that after `--sync-timeout`. A request whose daemon
has died in an outage waits, where it failed.

**Test.** `test_open_waits_through_a_fault` in `tests/extension/test_takeover_faults.py`, and `test_restart_waits_for_the_store` in
`tests/extension/test_daemon_restarts.py`.

**What failed.** The first fix let new requests wait for a restart as long as transactions do. The second failed them after 30 s, so two requests of a run with 60 daemons
failed in a store pause of 40 s. Now only those with `max_staleness` fail after 30 s. It also
retried a waiting standby's refusals forever; one that cannot ask a live writer for heartbeats again fails at once.
