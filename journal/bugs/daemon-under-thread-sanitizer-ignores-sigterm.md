# A daemon ignored SIGTERM under ThreadSanitizer

This was a fault of `scripts/test-sanitizers`, and not of the product.

**Found by** `scripts/test-sanitizers thread`.

**Symptom.** The three tests `test_sigterm_of_a_starting_daemon_*` failed, because the daemon kept running. Two other tests had been excluded for the same symptom, with no known cause.

**Cause.** The daemon inherited `LD_PRELOAD`. The sanitizer's runtime replaces each signal handler with one that only records an asynchronous signal, and calls the program's handler when that
thread next calls an intercepted function. The kernel gives the signal to the main thread, which waits for tokio in a raw `futex` call. That call restarts, so the handler never runs.

strace of the main thread shows it. Without the runtime, SIGTERM is followed by tokio's `sendto`, and the daemon exits. With it, there are only `rt_sigreturn` and the same `futex` call.
A C program that waits in `syscall(SYS_futex, ...)` behaves alike.

**Fix.** The thread run's `pailfs` is a wrapper that removes the runtime from `LD_PRELOAD`. The daemon has no instrumented code, so no race goes undetected for it.

**Test.** All five tests now pass in the sanitizer's run, and none is excluded.
