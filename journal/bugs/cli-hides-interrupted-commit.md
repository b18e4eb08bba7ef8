# The CLI hid the outcome of an interrupted commit

Found by an independent tester (a model), in DuckDB's CLI. After Ctrl-C during a blocked commit, DuckDB's CLI printed
nothing.

**Cause.** It discards the error of an interrupted statement.

**Fix.** If an interrupt ends the writer inside a commit, and standard error is a terminal, the extension prints the
outcome there.

**Cost.** Other clients on a terminal show it twice.

**Test.** `test_terminal_shows_the_outcome_of_an_interrupted_commit` in `tests/extension/test_writer_waits.py`, on a
pseudo-terminal. `tests/clients/test_cli_interrupts.py` runs the CLI itself.
