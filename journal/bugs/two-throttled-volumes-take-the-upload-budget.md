# Two throttled volumes take the whole budget for uploads

**Found by** an independent tester (a model).

**Symptom.** While the store refused the PUTs of two bulk loads, a third volume of that daemon uploaded one chunk for each round trip. Its loads took about 30 times as long.

**Cause.** `BudgetAccount::try_acquire_bytes` let the first volume take the whole capacity, and the second the further quarter. A third got only the one request of a volume that
holds nothing.

**Fix.** The overdraft is half the capacity, and a volume must leave as much of it as it holds. Beside one stalled volume, another still gets a quarter of the capacity. Each further
stalled volume halves that: with the default memory limit, to 48, 24 and 12 MiB. The budgets for downloads follow the same rule.

**Rejected, by reasoning.** A whole log object for each volume has no bound with a thousand volumes. Limiting only a volume that has stalled comes too late, since a load fills the buffer in a second or two.

**Cost.** With several stalled volumes, a buffer holds up to 1.5 times its capacity instead of 1.25 times. Beside six stalled bulk loads, a volume again has only 3 MiB in flight, and beside ten one chunk.

**Test.** `test_two_blocked_loads_leave_upload_memory_to_a_third_volume`, and `an_account_that_holds_the_whole_budget_blocks_no_other`.

The first test counted the third volume's log objects, which depends on the order of uploads and writes: 11 to 21, and once 28 under AddressSanitizer, against a limit of 24 and 67 without the fix.
It now blocks that volume's uploads too, and waits until it holds 2 MiB. Without the fix it holds one chunk.
