# DuckDB's CLI crashed if it exited during a reader's advance

**Finder:** `scripts/check-release`, once, in `test_cli_advances`. 40 repetitions passed.

**Symptom:** exit code 139 after the last statement. The kernel's log had a fault of the thread `pailfs-reader` in `ShellState`.

**Cause:** closing the instance, or `exit`, fails the running advance. The thread logged that as a warning, and the CLI's log storage prints
through a shell that no longer existed.

**Fix:** a reader that is stopped, or whose host has closed the instance, logs no failure.

**Second cause,** from the code: the shell's close cancels a running replay, whose `ROLLBACK` calls the CLI's planner hook, which reads the shell. A guard
refused that statement only once `exit` had begun, and the shell is destroyed before that.

**Second fix:** in the CLI, a reader's replay always rolls back without the planner. Two warnings about indexes now have the check of the first fix.
`tests/clients/test_cli_replays.py` shows that no `ROLLBACK` is planned. The crash itself was never reproduced, and those two warnings have no test.

**Open:** a warning that passes that check just before the shell's close can still race with it. That was not seen, and no test can force that order.

**Tests:** `test_cli_exits_normally_during_an_advance` holds the advance, and crashed in 3 of 3 runs. It needs the static build, so
`test_close_during_a_blocked_replay_unlocks_local_files` checks the log in the gate.
