//! The reader's clock and its timed waits. Tests replace both with simulated ones.

use std::time::Duration;

#[cfg(not(test))]
pub(super) use pailfs_client::read_clock;
use parking_lot::{Condvar, MutexGuard};

#[cfg(test)]
pub(super) use super::tests::{read_clock, wait_for_notification};

/// Releases `guard` until `condvar` is notified, or for `timeout`.
#[cfg(not(test))]
pub(super) fn wait_for_notification<T>(
    condvar: &Condvar,
    guard: &mut MutexGuard<T>,
    timeout: Duration,
) {
    condvar.wait_for(guard, timeout);
}

/// Waits while `condition` holds. Returns whether it still does after `timeout`.
pub(super) fn wait_while<T>(
    condvar: &Condvar,
    guard: &mut MutexGuard<T>,
    condition: impl Fn(&mut T) -> bool,
    timeout: Duration,
) -> bool {
    let deadline = read_clock() + timeout;
    while condition(guard) {
        match deadline.saturating_sub(read_clock()) {
            Duration::ZERO => return true,
            remaining => wait_for_notification(condvar, guard, remaining),
        }
    }
    false
}
