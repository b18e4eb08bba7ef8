# A forked child uses its parent's freed wait queue

**Found by** an independent tester (a model).

**Symptom.** A child of a process with idle readers, as under gunicorn's `--preload`, got SIGSEGV in about 1 of 150 forks, and in most with `MALLOC_PERTURB_`.

**Cause.** `parking_lot` links every waiting thread into one table for the process. A child inherits the entries of its parent's threads, whose memory glibc frees. `quick_cache` had a second copy of that crate.

**Fix.** The crates in the extension use `pailfs-sync`, whose locks wait on a futex and have no other state. The standard library's locks lack the timeouts and the reentrancy that those crates use,
and `parking_lot` has no way to reset its table.

**Cost.** The mutex has no eventual fairness.

**Test.** `test_extension_has_no_lock_with_a_process_wide_wait_queue` in `tests/extension/test_source_layout.py` checks the dependencies, because the crash depends on addresses.
The tester's program ran 41 children without a crash.
