# DuckDB's CLI crashed if it exited during a reader's advance

**Finder:** `scripts/check-release`, once, in `test_cli_advances`. 40 repetitions passed.

**Symptom:** exit code 139 after the last statement. The kernel's log had a fault of the thread `pailfs-reader` in `ShellState`.

**Cause:** closing the instance, or `exit`, fails the running advance. The thread logged that as a warning, and the CLI's log storage prints
through a shell that no longer existed.

**Fix:** a reader that is stopped, or whose host has closed the instance, logs no failure.

**Open:** a warning with another cause can still race the CLI's exit. That was not seen.

**Tests:** `test_cli_exits_normally_during_an_advance` holds the advance, and crashed in 3 of 3 runs. It needs the static build, so
`test_close_during_a_blocked_replay_unlocks_local_files` checks the log in the gate.
