# A hung writer program was healthy

**Trigger.** The writer's program hangs while its daemon runs. No standby takes over, and `/health` returned 200.

**Cause.** A hung program looks like an idle one, and only an operator knows how often it should commit.

**Fix.** A writer reports `last_commit_age_seconds` too. Above `--max-commit-age`, the state is `overdue`, and `/health` fails. A takeover
resets the age, and a waiting standby ignores the option, so a supervisor restarts only the hung writer.

**Cost.** One lock for each snapshot. Unmeasured.

**Test.** `test_health_fails_while_a_commit_is_overdue` in `tests/e2e/test_metrics.py`.
