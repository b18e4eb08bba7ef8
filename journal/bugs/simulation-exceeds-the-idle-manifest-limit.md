# A simulation seed exceeds the limit on an idle manifest

**Found by** the simulation: seed 7928, the only failure among the first 8,000 after
[a change of timing](writer-applies-rolled-back-settings.md).

**Symptom.** "convergence: the manifest has 33065 bytes besides its inline objects", against a limit of 32,768.

**Cause.** The liveness index has 988 records, and the checker finds each of them needed. Its layers have 1,582, 490 and 104 entries, in tables
of 4. They passed twice the number of records only with the last flush. `MergePlan` merges all layers at the next one, which an idle writer never
makes. With the default table size, those layers need at most three references.

**Still open.** No fix was attempted. The merge could count the records that its own flush removes, but must still let an idle writer come to
an end.

**Test.** `pailfs-simulation --trace 7928`, until the timing changes.
