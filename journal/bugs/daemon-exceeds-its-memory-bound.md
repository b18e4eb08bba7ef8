# A daemon exceeds its memory bound (open)

**Found by** an independent tester (a model).

**Symptom.** With `--memory-limit=64MiB`, a daemon exceeded its documented 224 MiB while 100 volumes were scanned at once. It also did so at the attach of a database whose last
checkpoint had written 30,000 blocks.

**Cause.** From the source, not profiled: each budget admits any request of a volume that holds nothing, and each volume has a whole `ReplyBudget`. At an attach,
`Snapshot::find_chunks` runs one future of about 25 KB for each hint, which no budget counts.

**Fix.** No fix was attempted.

**Test.** None. Each case needs a load of about 500 MB, and its peak depends on how many requests overlap, so an expected failure could pass by chance.
