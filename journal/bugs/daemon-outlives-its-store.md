# A writers' daemon ran for 50 minutes after its store had ended

**Found by** a developer (a model), once, after ending a benchmark of 1,000 writers with SIGTERM. The daemon used 1.5 cores, and was still running 5 s after its own SIGTERM.

**Wrong guess.** That its client had ended too, and that a close waited without a timeout. With the store and the client killed together, the daemon exits after 25 s with 150 writers, and after 42 s with 1,000.
That also holds after 20 s of an outage, and after throttling. Those 25 s are the timeouts of the last maintenance, the last restore point and the lease's release, and explain the 5 s.

**Cause,** as far as it was reproduced. The benchmark's worker is a process of its own, which gets no signal, and exits at the end of its input. Its exit
[closed the writers one after another](writers-close-one-after-another.md), and each waited for the store. With ten writers, the worker and the daemon were both running after 100 s.
The cores were the retries of the volumes that were still open.

**Fix and test.** Those of the serial close. With a `--sync-timeout` of 20 s, both processes now exit after 25 s. Before, both were running after 100 s.
