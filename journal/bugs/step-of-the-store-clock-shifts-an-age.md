# A step of the store's clock shifts an age

**Found by** an independent tester (a model). **Open in part.**

**Symptom.** After the store's clock had stepped 10 minutes forward, `restore --at AGE` published a commit from after that age.

**Cause.** The age is subtracted from the store's present time, and compared with commit times from before the step.

**Fix.** The journal has the writer's boot id, monotonic time and wall time of the last commit. If both clocks of that machine disagree with the store's by over 10 s about the time since then, the store's clock has stepped.
A command on that machine then refuses an age that reaches back beyond the commit. The writer's next commit records the step, after which every machine refuses an age that reaches back beyond it.

**Rejected.** Correcting the age: the monotonic clock omits the pause of a virtual machine, so only a refusal is always safe. The times in `history-summary`: a short writer stores none, and they date a listing, which can be any time after the commit.

**Cost.** About 25 bytes in each manifest, in two optional fields that earlier releases drop.

**What stays.** Before that next commit, a command on another machine sees the same objects and the same two clocks in two cases: the store's clock has stepped forward by 10 minutes, or
10 minutes have passed and the command's own clock is behind by as much. They need different commits, so no selection is right in both. Refusing both would break
the promise that clocks need not agree. A step is also missed if the next commit comes from another machine, if the writer's wall clock has stepped alike, or without a commit window.

**Test.** `test_age_beyond_a_step_of_the_clock_is_refused`. `test_age_ignores_a_step_of_the_clock_of_the_store` is the expected failure.
