//! Ends a blocked call whose query has exceeded `max_execution_time`.
//!
//! That applies to every wait of a reader. A cancelled change would end a writer, so there it
//! applies only to the calls in [`run_with_timeout`], and not during a commit or a checkpoint.

use std::cell::Cell;
use std::time::{Duration, Instant};

use pailfs_client::{Error, ErrorKind, Result};

use crate::bridge::ffi;
use crate::interrupts::check_interrupt;

/// A shorter wait is left to DuckDB's own check of `max_execution_time`.
const MIN_TIMED_OUT_WAIT: Duration = Duration::from_millis(100);

thread_local! {
    static HAS_TIMEOUT: Cell<bool> = const { Cell::new(false) };
    static READER_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lets `max_execution_time` end a writer's waits in `call`, which must change no file.
pub(crate) fn run_with_timeout<T>(call: impl FnOnce() -> T) -> T {
    let had_timeout = HAS_TIMEOUT.replace(true);
    let result = call();
    HAS_TIMEOUT.set(had_timeout);
    result
}

/// Ends a reader's waits in `call` after `timeout` in total.
pub(crate) fn run_with_reader_timeout<T>(timeout: Duration, call: impl FnOnce() -> T) -> T {
    let outer_deadline = READER_DEADLINE.replace(Some(Instant::now() + timeout));
    let result = call();
    READER_DEADLINE.set(outer_deadline);
    result
}

pub(crate) fn check_reader_wait(blocked_for: Duration) -> Result<()> {
    check_interrupt(blocked_for)?;
    if READER_DEADLINE.get().is_some_and(|deadline| Instant::now() >= deadline) {
        return Err(Error::new(ErrorKind::Interrupted, "the wait has reached its deadline"));
    }
    if blocked_for >= MIN_TIMED_OUT_WAIT && ffi::IsQueryTimedOut(blocked_for.as_millis() as u64) {
        let message =
            format!("the query exceeded max_execution_time after waiting for {blocked_for:.1?}");
        return Err(Error::new(ErrorKind::Interrupted, message));
    }
    Ok(())
}

pub(crate) fn check_writer_wait(blocked_for: Duration) -> Result<()> {
    if HAS_TIMEOUT.get() { check_reader_wait(blocked_for) } else { check_interrupt(blocked_for) }
}
