# Throttled reads delay a failover (open)

**Found by** an independent tester (a model), on the core. No fix has been built.

**Symptom.** With 50 reader daemons on a store that allows 40 reads a second, a standby opened 107 s after its writer was killed, and after 8 s
without that limit.

**Cause.** A standby's poll counts as at most 750 ms of silence, however long its throttled reads take. Its timeout of 30 s after faults is
therefore 40 polls. The open then reads every lease.

**Test.** `test_slow_polls_do_not_lengthen_the_timeout`, an expected failure.
