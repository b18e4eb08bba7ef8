# Two throttled volumes take the whole budget for uploads (open)

**Found by** an independent tester (a model).

**Symptom.** While the store refused the PUTs of two bulk loads, a third volume of that daemon uploaded one chunk for each round trip. Its loads took about 30 times as long.

**Cause.** `BudgetAccount::try_acquire_bytes` lets the first volume take the whole capacity, and the second the further quarter. A third gets only the one request of a volume that
holds nothing.

**Fix.** No fix was attempted.

**Test.** `test_two_blocked_loads_leave_upload_memory_to_a_third_volume` is the expected failure.
