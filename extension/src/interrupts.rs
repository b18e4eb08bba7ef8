//! Ends a blocked call whose query has been cancelled.

#![expect(unsafe_code, reason = "chaining a signal handler has no safe interface")]

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use libc::c_int;
use pailfs_client::{Error, ErrorKind, Result, read_clock};

use crate::bridge::ffi::IsQueryInterrupted;

/// A call that ends sooner is left to DuckDB's own cancellation, which keeps a writer usable.
const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(1);

static PREVIOUS_HANDLER: AtomicUsize = AtomicUsize::new(0);
/// The [`read_clock`] time of the last SIGINT.
static SIGINT_MILLISECONDS: AtomicU64 = AtomicU64::new(0);
static SIGINT_COUNT: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_sigints() -> u64 {
    SIGINT_COUNT.load(SeqCst)
}

pub(crate) fn check_interrupt(blocked_for: Duration) -> Result<()> {
    if blocked_for < MIN_BLOCKED_DURATION {
        return Ok(());
    }
    // SAFETY: Neither call has a precondition.
    let is_main_thread = unsafe { libc::gettid() == libc::getpid() };
    let sigint_at = Duration::from_millis(SIGINT_MILLISECONDS.load(SeqCst));
    if IsQueryInterrupted() || (is_main_thread && sigint_at + blocked_for >= read_clock()) {
        let message = format!("the query was cancelled after waiting for {blocked_for:.1?}");
        return Err(Error::new(ErrorKind::Interrupted, message));
    }
    Ok(())
}

extern "C" fn record_sigint(signal: c_int) {
    SIGINT_COUNT.fetch_add(1, SeqCst);
    SIGINT_MILLISECONDS.store(read_clock().as_millis() as u64, SeqCst);
    // SAFETY: `observe_sigint` stores a one-argument handler before it installs this one.
    unsafe {
        std::mem::transmute::<usize, extern "C" fn(c_int)>(PREVIOUS_HANDLER.load(SeqCst))(signal)
    }
}

/// Python handles a signal only on its main thread and between calls, so it cannot cancel a query
/// that blocks that thread. This puts an observer in front of its handler, with the same flags.
pub(crate) fn observe_sigint() {
    let own_handler = record_sigint as extern "C" fn(c_int) as usize;
    // SAFETY: All zeros is a valid `sigaction`, and both pointers are valid for the calls.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGINT, std::ptr::null(), &mut action);
        let has_plain_handler = action.sa_flags & libc::SA_SIGINFO == 0
            && ![libc::SIG_DFL, libc::SIG_IGN, own_handler].contains(&action.sa_sigaction);
        if has_plain_handler {
            PREVIOUS_HANDLER.store(action.sa_sigaction, SeqCst);
            action.sa_sigaction = own_handler;
            libc::sigaction(libc::SIGINT, &action, std::ptr::null_mut());
        }
    }
}
