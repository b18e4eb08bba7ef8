# `Reader.close` blocked behind a wait that was starting

**Finder:** an independent tester (a model). Ctrl-C of `examples/live_totals.py` just after a change took 30 s.

**Symptom:** a `close` within about a millisecond of the start of `wait_for_change` returned only after that wait's timeout.

**Cause:** `close` expects DuckDB to refuse a connection that is in use, and then interrupts it. The stacks showed it blocked inside DuckDB's `close` instead.
The likely reason is that the statement starts after DuckDB's check, and then holds the connection's lock for the whole wait.

**Fix:** the instance knows the connections of its waits, and interrupts those until they have ended before it closes them. The thread that
executes the statement registers it, so a signal handler can still close the reader while the main thread waits.

**Second fix:** that omitted a cursor whose own SQL calls `pailfs_wait_for_change`, and any other long statement. Every call of a cursor or a writer now registers itself.
`close` ignores the calls of its own thread, inside which a signal handler runs. With random delays of up to 1 ms, 5 of 60 closes had blocked, and none did afterwards.
A relation's fetch is not registered, and blocked none of 60 closes before or after.

**Third fix:** another independent tester (a model) found two gaps. A cursor's `fetchall` was not registered, and DuckDB's `close` waited for it while it converted rows. It is registered now.
And Ctrl-C could arrive in the `suppress` before a call's removal, so a later `close` failed after 30 s. The removal is now the first call of its `finally` block, and Python runs no handler before that.
`tests/extension/test_running_calls.py` has both. It raises `KeyboardInterrupt` at each call and return in turn.

**Test:** `test_close_interrupts_a_wait_before_closing_its_connection` in `tests/extension/test_change_waits.py`. A test of the race itself, with 80 delays,
failed in only 2 of 8 runs without the fix. A loop with random delays blocked in both of its runs before the fix, and in none of 222 closes after it.
