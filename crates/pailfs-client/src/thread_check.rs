//! Cancels the blocked calls of one thread, also those that it makes through DuckDB's code.

use std::cell::Cell;
use std::time::{Duration, Instant};

use crate::Result;
use crate::connection::{CHECK_INTERVAL, Connection};

const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(1);

/// Gets the time for which a call has waited. Its error ends that call.
type WaitCheck = Box<dyn Fn(Duration) -> Result<()>>;

thread_local! {
    static WAIT_CHECK: Cell<Option<WaitCheck>> = const { Cell::new(None) };
}

/// Runs `action`, and calls `check_wait` periodically while this thread waits for a daemon's reply.
pub fn run_with_wait_check<T>(check_wait: WaitCheck, action: impl FnOnce() -> T) -> T {
    let outer_check = WAIT_CHECK.replace(Some(check_wait));
    let result = action();
    WAIT_CHECK.set(outer_check);
    result
}

/// Runs this thread's check, which does not apply to its own calls.
pub(crate) fn check_thread_wait(blocked_for: Duration) -> Result<()> {
    // An exit handler runs after the thread's variables have been destroyed.
    let Ok(Some(check_wait)) = WAIT_CHECK.try_with(Cell::take) else { return Ok(()) };
    let result = check_wait(blocked_for);
    WAIT_CHECK.set(Some(check_wait));
    result
}

/// If this thread has a check, runs it at growing intervals during the first [`CHECK_INTERVAL`] of a
/// wait for `connection`. A short query would otherwise wait that long for a read that it cancels.
pub(crate) fn check_start_of_wait(connection: &Connection) -> Result<()> {
    let has_check = WAIT_CHECK.try_with(|cell| {
        let check_wait = cell.take();
        let has_check = check_wait.is_some();
        cell.set(check_wait);
        has_check
    });
    let started_at = Instant::now();
    while has_check == Ok(true)
        && started_at.elapsed() < CHECK_INTERVAL
        && !connection.wait_until_readable((started_at.elapsed() / 2).max(MIN_CHECK_INTERVAL))
    {
        check_thread_wait(started_at.elapsed())?;
    }
    Ok(())
}
