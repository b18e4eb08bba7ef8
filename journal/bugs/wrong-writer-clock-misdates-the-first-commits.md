# A wrong clock misdated a writer's first commits

**Found by** an independent tester (a model).

**Symptom.** A job whose clock was 10 minutes behind committed before it had read the store's clock. `restore --at` an earlier time then published that commit.

**Cause.** The reading ran in the background.

**Fix.** The first manifest waits for it, for at most 10 s after the open.

**Cost.** A commit in the first round trip after the open waits for the rest of it. If that listing fails or takes 10 s, the wall clock still dates the commits until the first round of maintenance.
Failing them instead would stop a writer whose credentials allow no such listing. `test_time_ignores_the_clock_of_a_writer_whose_first_listing_fails` is the expected failure.

**Test.** `first_commit_of_a_writer_with_a_wrong_clock_has_the_time_of_the_store`.
