//! The locks of the code that runs in a user's process, with the interface of `parking_lot`.
//!
//! That crate links all waiting threads of a process in one table. In a forked child, the table
//! still refers to the parent's threads, whose memory glibc frees. These locks wait in the kernel.
//! Unlike the standard library's, they have timeouts and no poisoning.

#![expect(unsafe_code, reason = "the traits of lock_api are unsafe to implement")]

use std::num::NonZeroUsize;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::{PoisonError, RwLockReadGuard, RwLockWriteGuard};
use std::time::{Duration, Instant};

use rustix::thread::futex::{self, Flags, Timespec};

const UNLOCKED: u32 = 0;
const LOCKED: u32 = 1;
/// Locked, and a thread may be waiting in the kernel.
const CONTENDED: u32 = 2;
/// Most critical sections are shorter than a system call.
const SPIN_COUNT: usize = 100;

/// A mutex.
pub type Mutex<T> = lock_api::Mutex<RawMutex, T>;
/// Unlocks its [`Mutex`] when it is dropped.
pub type MutexGuard<'a, T> = lock_api::MutexGuard<'a, RawMutex, T>;
/// A mutex that its holder can lock again.
pub type ReentrantMutex<T> = lock_api::ReentrantMutex<RawMutex, ThreadId, T>;

/// Waits for a wake-up, unless `word` differs from `value`. It can return early. Returns false,
/// without a wait, once `deadline` has passed.
fn wait_for_wakeup(word: &AtomicU32, value: u32, deadline: Option<Instant>) -> bool {
    let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
    if timeout.is_some_and(|timeout| timeout.is_zero()) {
        return false;
    }
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    // Each error is a reason to check `word` again.
    futex::wait(word, Flags::PRIVATE, value, timeout.as_ref()).unwrap_or(());
    true
}

fn wake_threads(word: &AtomicU32, thread_count: u32) {
    futex::wake(word, Flags::PRIVATE, thread_count).expect("the address of a reference is valid");
}

/// The state of a [`Mutex`].
pub struct RawMutex(AtomicU32);

impl RawMutex {
    #[cold]
    fn lock_contended(&self, deadline: Option<Instant>) -> bool {
        for _ in 0..SPIN_COUNT {
            match self.0.load(Relaxed) {
                UNLOCKED if lock_api::RawMutex::try_lock(self) => return true,
                CONTENDED => break,
                _ => std::hint::spin_loop(),
            }
        }
        // The swap follows each wait, so a thread that times out leaves the next wake-up to the holder.
        while self.0.swap(CONTENDED, Acquire) != UNLOCKED {
            if !wait_for_wakeup(&self.0, CONTENDED, deadline) {
                return false;
            }
        }
        true
    }
}

// SAFETY: Only a thread that changes the word from `UNLOCKED` holds the lock.
unsafe impl lock_api::RawMutex for RawMutex {
    const INIT: Self = Self(AtomicU32::new(UNLOCKED));
    type GuardMarker = lock_api::GuardNoSend;

    #[inline]
    fn lock(&self) {
        if !self.try_lock() {
            self.lock_contended(None);
        }
    }

    #[inline]
    fn try_lock(&self) -> bool {
        self.0.compare_exchange(UNLOCKED, LOCKED, Acquire, Relaxed).is_ok()
    }

    #[inline]
    unsafe fn unlock(&self) {
        if self.0.swap(UNLOCKED, Release) == CONTENDED {
            wake_threads(&self.0, 1);
        }
    }
}

// SAFETY: As above.
unsafe impl lock_api::RawMutexTimed for RawMutex {
    type Duration = Duration;
    type Instant = Instant;

    fn try_lock_for(&self, timeout: Duration) -> bool {
        lock_api::RawMutex::try_lock(self)
            || self.lock_contended(Instant::now().checked_add(timeout))
    }

    fn try_lock_until(&self, deadline: Instant) -> bool {
        lock_api::RawMutex::try_lock(self) || self.lock_contended(Some(deadline))
    }
}

/// Identifies the holder of a [`ReentrantMutex`].
pub struct ThreadId;

// SAFETY: Running threads have their variables at different addresses.
unsafe impl lock_api::GetThreadId for ThreadId {
    const INIT: Self = Self;

    fn nonzero_thread_id(&self) -> NonZeroUsize {
        thread_local!(static MARKER: u8 = const { 0 });
        MARKER.with(|marker| std::ptr::NonNull::from(marker).addr())
    }
}

/// A condition variable. A wait ends only after a notification or its timeout, but `notify_one` can
/// end several.
#[derive(Default)]
pub struct Condvar {
    notification_count: AtomicU32,
    waiter_count: AtomicU32,
}

/// How a wait with a timeout has ended.
pub struct WaitTimeoutResult(bool);

impl WaitTimeoutResult {
    /// Whether the timeout has ended the wait.
    pub fn timed_out(&self) -> bool {
        self.0
    }
}

impl Condvar {
    /// Returns a variable without waiters.
    pub const fn new() -> Self {
        Self { notification_count: AtomicU32::new(0), waiter_count: AtomicU32::new(0) }
    }

    /// Ends at least one wait, if there is any.
    pub fn notify_one(&self) {
        self.notify_waiters(1);
    }

    /// Ends all waits.
    pub fn notify_all(&self) {
        self.notify_waiters(i32::MAX.unsigned_abs());
    }

    fn notify_waiters(&self, waiter_count: u32) {
        if self.waiter_count.load(SeqCst) > 0 {
            self.notification_count.fetch_add(1, SeqCst);
            wake_threads(&self.notification_count, waiter_count);
        }
    }

    /// Unlocks `guard` until a notification or `timeout`.
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<T>, timeout: Duration) -> WaitTimeoutResult {
        self.wait_for_notification(guard, Instant::now().checked_add(timeout))
    }

    /// Unlocks `guard` until a notification or `deadline`.
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<T>, deadline: Instant) -> WaitTimeoutResult {
        self.wait_for_notification(guard, Some(deadline))
    }

    /// Waits while `condition` holds, for at most `timeout`.
    pub fn wait_while_for<T>(
        &self,
        guard: &mut MutexGuard<T>,
        mut condition: impl FnMut(&mut T) -> bool,
        timeout: Duration,
    ) {
        let deadline = Instant::now().checked_add(timeout);
        while condition(guard) && !self.wait_for_notification(guard, deadline).timed_out() {}
    }

    fn wait_for_notification<T>(
        &self,
        guard: &mut MutexGuard<T>,
        deadline: Option<Instant>,
    ) -> WaitTimeoutResult {
        let seen_count = self.notification_count.load(SeqCst);
        let is_notified = || self.notification_count.load(SeqCst) != seen_count;
        self.waiter_count.fetch_add(1, SeqCst);
        MutexGuard::unlocked(guard, || {
            while !is_notified() && wait_for_wakeup(&self.notification_count, seen_count, deadline)
            {
            }
        });
        self.waiter_count.fetch_sub(1, SeqCst);
        WaitTimeoutResult(!is_notified())
    }
}

/// The standard library's read-write lock, without poisoning.
#[derive(Default)]
pub struct RwLock<T>(std::sync::RwLock<T>);

impl<T> RwLock<T> {
    /// Waits for shared access.
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// Waits for exclusive access.
    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    const SHORT_TIMEOUT: Duration = Duration::from_micros(20);

    #[test]
    fn timed_and_untimed_locks_exclude_each_other() {
        let counter = Mutex::new(0);
        thread::scope(|scope| {
            for is_timed in [false, true].repeat(4) {
                let counter = &counter;
                scope.spawn(move || {
                    for _ in 0..500 {
                        let mut guard = match is_timed {
                            true => std::iter::repeat_with(|| counter.try_lock_for(SHORT_TIMEOUT))
                                .find_map(|guard| guard)
                                .expect("the iterator has no end"),
                            false => counter.lock(),
                        };
                        let value = *guard;
                        thread::yield_now();
                        *guard = value + 1;
                    }
                });
            }
        });
        assert_eq!(counter.into_inner(), 8 * 500);
    }

    #[test]
    fn waits_end_at_their_timeout() {
        let (mutex, timeout) = (Mutex::new(()), Duration::from_millis(20));
        let (mut guard, started_at) = (mutex.lock(), Instant::now());
        assert!(mutex.try_lock_for(timeout).is_none());
        assert!(Condvar::new().wait_for(&mut guard, timeout).timed_out());
        assert!(started_at.elapsed() >= 2 * timeout);
    }

    #[test]
    fn no_notification_is_lost() {
        let (turn, turn_changed) = (Mutex::new(0), Condvar::new());
        thread::scope(|scope| {
            for parity in 0..2 {
                let (turn, turn_changed) = (&turn, &turn_changed);
                scope.spawn(move || {
                    for _ in 0..1000 {
                        let mut guard = turn.lock();
                        turn_changed.wait_while_for(
                            &mut guard,
                            |n| *n % 2 != parity,
                            Duration::MAX,
                        );
                        *guard += 1;
                        drop(guard);
                        turn_changed.notify_one();
                    }
                });
            }
        });
        assert_eq!(turn.into_inner(), 2000);
    }
}
