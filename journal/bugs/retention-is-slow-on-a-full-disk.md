# `retention 0s` took two minutes on a full disk, and failed

**Found by** an independent tester (a model), on a tmpfs of 40 MiB.

**Symptom.** Beside a reader, the command failed after 125 s. A `gc` directly afterwards freed 31 MiB.

**Cause.** A full disk counts as an outage, so each of three probes was retried for 30 to 45 s. The reader could not advance its lease, which protected nearly all objects in the command's only round of collection.
That round freed enough for the lease, and not for the probe of conditional writes.

**Fix.** The probes of a change of the retention, and of a standalone round, end once writes have lacked space for 2 s. The command collects again after each attempt that lacks space. It then succeeded after 10 s and after 27 s.

**Cost.** Up to 30 s of further rounds before the command fails. A `gc` on a disk that is full for only 2 s expires no lease. Its other writes still wait, so it took 38 s instead of 67 s.

**Test.** `test_lower_retention_collects_again_once_a_lease_has_ended` and `test_lower_retention_does_not_wait_for_probes_on_a_full_disk`.
