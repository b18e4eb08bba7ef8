# Time without requests counted as an outage

**Finder:** an independent tester (a model).

**Symptom:** four failed requests gave a dormant reader data of any age, without an error. An idle reader and a reader of a lagging replica did the same after 2 to 3 s of failures.
A mount's `refresh` link lacked a commit after one failed poll.

**Cause:** the daemon measured an outage from the store's last reply, and the extension from the last confirmation. Both include dormancy, the 10 s between idle polls, and a follower's lag.

**Fix and cost:** see [the definition of an outage](../outage-definition.md).

**Tests:** `test_dormancy_is_no_outage` and `test_refresh_link_waits_through_a_short_failure` in `tests/e2e/test_outage_evidence.py`, the tests of `crates/pailfs-store/src/outage.rs`, and `tools/simulation/tests/outage.rs`.
