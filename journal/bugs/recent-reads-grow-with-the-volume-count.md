# Each attached volume kept up to 1 MiB outside `memory_limit`

**Found by** a model that read the code.

**Symptom.** One instance had 200 attachments of a volume with a WAL of 0.8 MB. It had 353 MiB allocated from `malloc`, against 197 MiB in `c98c3b9c`. DuckDB counted 301 MiB in both.

**Cause.** Each snapshot keeps [its last MiB of WAL reads](../daemon-cpu.md), until it is released. Nothing limited their sum.

**Fix.** The snapshots of a process share 16 MiB. A read that does not fit is not kept. The same instance now has 214 MiB.

**Cost.** While other snapshots hold those 16 MiB, a reader requests a commit from its daemon up to four times, as `c98c3b9c` always does.
One list for the process would keep the newest reads instead, but a forked child would inherit its lock.

**Test.** `snapshots_share_one_limit_until_they_are_dropped`.
