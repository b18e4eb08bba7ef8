//! The failure detector: for how long a writer has sent neither a heartbeat nor a commit.
//!
//! Time counts only in polls that the store has answered. A standby that is paused or cut off
//! therefore learns nothing, and after an outage the writer has the whole timeout to reappear.

use std::time::Duration;

/// A writer is dead after this silence, if the store has served the standby without a fault.
const MIN_TIMEOUT: Duration = Duration::from_secs(6);
/// A writer is dead after this silence even if the store has had faults. Reaching it takes 40
/// successful polls.
const MAX_TIMEOUT: Duration = Duration::from_secs(30);
/// One poll adds at most this much silence, so that a slow store lengthens the timeouts.
const MAX_SILENCE_PER_POLL: Duration = Duration::from_millis(750);
/// A poll that ends later than this after the previous one has met an outage or a pause.
const MAX_POLL_DURATION: Duration = Duration::from_secs(2);
/// If throttling or a full link delays a writer's heartbeats, its timeout is this multiple of its
/// longest gap.
const GAP_FACTOR: u32 = 3;
/// The longest gap loses half of its weight in 20 heartbeats.
const GAP_DECAY: f64 = 0.966;

#[derive(Default)]
pub(super) struct FailureDetector {
    total: Duration,
    /// The part of `total` since the last poll with a fault.
    undisturbed: Duration,
    /// The longest recent `undisturbed` after which the writer was still alive.
    longest_gap: Duration,
}

impl FailureDetector {
    pub fn get_total(&self) -> Duration {
        self.total
    }

    /// Records a poll that has found a new heartbeat or manifest.
    pub fn record_activity(&mut self) {
        let longest_gap = self.undisturbed.max(self.longest_gap.mul_f64(GAP_DECAY));
        *self = Self { longest_gap, ..Self::default() };
    }

    /// Records a poll that has found nothing new, `duration` after the previous successful one.
    /// `has_faults` tells whether a request has failed or was throttled since then.
    pub fn record_silent_poll(&mut self, duration: Duration, has_faults: bool) {
        let increment = duration.min(MAX_SILENCE_PER_POLL);
        self.total += increment;
        self.undisturbed += increment;
        if has_faults || duration > MAX_POLL_DURATION {
            self.undisturbed = Duration::ZERO;
        }
    }

    pub fn has_timed_out(&self) -> bool {
        self.undisturbed >= MIN_TIMEOUT.max(self.longest_gap * GAP_FACTOR)
            || self.total >= MAX_TIMEOUT
    }
}
