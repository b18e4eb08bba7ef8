//! Dormancy: a volume that no client has used for [`Options::dormancy_timeout`] stops or slows its
//! periodic requests.
//!
//! Invariants:
//!
//! - To the protocol, a dormant process is a paused one. Its confirmations and its lease age as
//!   usual, so a request that finds them too old renews them before it is answered.
//! - A request records its use before it checks a lease. A lease is ended only in
//!   [`Volume::run_if_dormant`], which excludes that.
//!
//! [`Options::dormancy_timeout`]: crate::Options::dormancy_timeout

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Volume;

pub(super) struct Dormancy {
    /// Locked for each change of `is_dormant`.
    last_used_at: Mutex<Duration>,
    is_dormant: watch::Sender<bool>,
}

impl Dormancy {
    pub fn new(now: Duration) -> Self {
        Self { last_used_at: Mutex::new(now), is_dormant: watch::Sender::new(false) }
    }
}

impl Volume {
    /// Wakes the volume, and restarts its dormancy timeout.
    pub fn record_use(&self) {
        let mut last_used_at = self.dormancy.last_used_at.lock();
        *last_used_at = self.get_time();
        self.dormancy.is_dormant.send_if_modified(std::mem::take);
    }

    /// Whether the volume is dormant.
    pub fn is_dormant(&self) -> bool {
        *self.dormancy.is_dormant.borrow()
    }

    /// Whether the dormancy timeout has passed since the last use.
    pub(crate) fn is_dormancy_due(&self) -> bool {
        self.has_timed_out(*self.dormancy.last_used_at.lock())
    }

    fn has_timed_out(&self, last_used_at: Duration) -> bool {
        self.get_time().saturating_sub(last_used_at) > self.options.dormancy_timeout
    }

    /// Makes the volume dormant, if that is still due.
    pub(crate) fn enter_dormancy(&self) {
        let last_used_at = self.dormancy.last_used_at.lock();
        if self.has_timed_out(*last_used_at) {
            self.dormancy.is_dormant.send_replace(true);
        }
    }

    /// Runs `action` if the volume is dormant. No use is recorded meanwhile.
    pub(crate) fn run_if_dormant<T>(&self, action: impl FnOnce() -> T) -> Option<T> {
        let _guard = self.dormancy.last_used_at.lock();
        self.is_dormant().then(action)
    }

    /// Returns once the volume is not dormant, or after `max_duration`.
    pub async fn wait_while_dormant(&self, max_duration: Duration) {
        if self.is_dormant() {
            let mut states = self.dormancy.is_dormant.subscribe();
            drop(timeout(max_duration, states.wait_for(|is_dormant| !is_dormant)).await);
        }
    }

    /// Sleeps for `interval`. A dormant volume then sleeps until its next use, for
    /// `dormant_interval` in total at most.
    pub async fn sleep_interval(&self, interval: Duration, dormant_interval: Duration) {
        sleep(interval).await;
        self.wait_while_dormant(dormant_interval.saturating_sub(interval)).await;
    }
}
