# A panic of a sync blocked its commits, and a failed automatic checkpoint left no trace

**Finder:** a reviewer (a model), by reading. No input that triggers the panic is known.

**Causes:** a panic ended the sync thread without an outcome for its group. An automatic checkpoint must not fail the commit before it, so its
error was dropped, also if it had not ended the writer.

**Fix:** the panic ends the writer, and the group's outcome is unknown. The checkpoint's error goes to DuckDB's log as a warning, and the
status is updated as for a postponed checkpoint.

**Test:** `panic_of_a_sync_ends_the_writer_and_the_wait_of_its_members` in `crates/pailfs-duckdb/src/writer/commit/simulation/threads.rs`,
and `test_failed_automatic_checkpoint_is_logged` in `tests/extension/test_background_checkpoints.py`.
