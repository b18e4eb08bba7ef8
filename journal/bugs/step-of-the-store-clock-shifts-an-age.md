# A step of the store's clock shifts an age

**Found by** an independent tester (a model). **Open.**

**Symptom.** After the store's clock had stepped 10 minutes forward, `restore --at AGE` published a commit from after that age.

**Cause.** The age is subtracted from the store's present time, and compared with commit times from before the step.

**Why it stays.** A command on another machine sees the same objects and the same two clocks in two cases: the store's clock has stepped forward by 10 minutes, or
10 minutes have passed and the command's own clock is behind by as much. They need different commits, so no selection is right in both. Refusing both would break
the promise that clocks need not agree. Only on the writer's machine could the monotonic times in `history-summary` decide. That was not attempted.

**Test.** `test_age_ignores_a_step_of_the_clock_of_the_store` is the expected failure.
