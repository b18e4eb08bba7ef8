# Stalled volumes starved a healthy volume's scan

**Found by** an independent tester (a model). It was a regression of 6affb322, and never released.

**Symptom.** A daemon with `--memory-limit=64MiB` served 24 throttled volumes, each with one scan. A scan of 64 MB in a healthy volume took 26 to over 40 s instead of 2.5 s.

**Cause.** From the source: 6affb322 let the volumes that held nothing of a full download budget share about four requests. A request stopped counting after a second, but a throttled one
returns its bytes for each backoff, and so started again. A request that takes under a second never stopped counting. The shared budget for replies was a queue of the same kind.

**Fix.** Both shared limits are removed, so a volume's first request and its replies wait for no other volume. The healthy scan takes 2.4 s beside throttled volumes, 2.4 s beside black-holed ones (4.3 s before), and 2.1 s beside ones
with a further latency of 700 ms (over 15 s before).

**Other options.** Removing only the limit on replies was measured: the scan still took over 15 s. Exempting retries was not built, because slow volumes would still hold the shared requests.

**Cost.** 100 concurrent scans take about 165 MiB instead of 80, and more of them [exceed the memory bound](daemon-exceeds-its-memory-bound.md) again.

**Tests.** `a_large_first_request_waits_for_no_other_account` in `crates/pailfs-engine/src/fair_budget.rs`, and `a_reply_waits_for_no_other_volume` in `crates/pailfs-socket/src/server/reply_budget.rs`.
