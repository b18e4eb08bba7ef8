# Connections to peers exhaust a daemon's descriptors

**Found by** an independent tester (a model). **Open.** Release `c98c3b9c` has it too.

**Symptom.** With five healthy peers and a limit of 80 descriptors, a scan waited for over 60 s. The daemon logged `cannot accept a connection: Too many open files`.

**Cause.** A daemon keeps up to 8 connections to each peer, and accepts 8 from it. No budget counts them, and idle ones stay open. By that count, 60 machines need about 940 descriptors. That size was not run.

**No fix was attempted.** The budget of [the store's connections](first-requests-and-polls-exhaust-the-daemons-descriptors.md) could count them too, but its last change caused two regressions, and a larger hard limit avoids the fault.

**Test.** None.
