# A step of the wall clock counted all earlier steps again

**Found by** an independent tester (a model), as a regression of [this fix](restored-machine-answers-with-old-data.md).

**Symptom.** Long after a step of an hour, a step of 1 s in an outage raised the staleness by 3,601 s, and `max_staleness=300` failed each query.

**Cause.** `pailfs-clock` kept only the sum of all steps, and the time of the last.

**Fix.** It keeps the last 255 steps, and adds only those that it has detected since the confirmation. Threads that detect one step at the same time no longer count it twice.

**Limit.** A confirmation that precedes all of those steps gets the whole sum.

**Test.** `step_before_the_start_does_not_count_again` and `step_that_two_threads_detect_counts_once`.
