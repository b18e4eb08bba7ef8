//! Intervals that end at the same time on all machines whose wall clocks agree.
//!
//! Only the request rate depends on that. With other clocks, each daemon acts alone.

use std::mem::take;
use std::time::Duration;

use tokio::time::Instant;

const ROUND_SECONDS: u64 = 5;
const PERIOD_SECONDS: u64 = 30;
/// A round is throttled if its throttled fraction exceeds this one...
const TOLERATED_FRACTION: f64 = 0.36;
/// ...by this many standard deviations.
const MIN_DEVIATION_COUNT: f64 = 3.5;
/// One call that always gets 503 has fewer attempts in a round.
const MIN_THROTTLED_COUNT: f64 = 24.0;

pub(super) struct Rounds {
    /// A time, and the wall clock's time at it.
    origin: (Instant, Duration),
    /// The end of the current round, in seconds on the wall clock.
    end_seconds: u64,
    reply_count: f64,
    throttled_count: f64,
}

impl Rounds {
    pub fn new(wall_time: Duration) -> Self {
        let origin = (Instant::now(), wall_time);
        Self { origin, end_seconds: 0, reply_count: 0.0, throttled_count: 0.0 }
    }

    fn get_seconds(&self) -> u64 {
        (self.origin.1 + self.origin.0.elapsed()).as_secs()
    }

    fn to_instant(&self, seconds: u64) -> Instant {
        self.origin.0 + Duration::from_secs(seconds).saturating_sub(self.origin.1)
    }

    pub fn record_reply(&mut self, is_throttled: bool) {
        self.reply_count += 1.0;
        self.throttled_count += f64::from(is_throttled);
    }

    /// Returns whether a throttled round has ended in the last second.
    pub fn end_round_if_due(&mut self) -> bool {
        let (seconds, end_seconds) = (self.get_seconds(), self.end_seconds);
        if seconds < end_seconds {
            return false;
        }
        self.end_seconds = (seconds + 1).next_multiple_of(ROUND_SECONDS);
        let (reply_count, throttled_count) =
            (take(&mut self.reply_count), take(&mut self.throttled_count));
        let mean = TOLERATED_FRACTION * reply_count;
        let limit = mean + MIN_DEVIATION_COUNT * (mean * (1.0 - TOLERATED_FRACTION)).sqrt();
        seconds == end_seconds && throttled_count > limit.max(MIN_THROTTLED_COUNT)
    }

    /// Returns when a limit that has not helped may converge again: at the end of the period if all
    /// daemons have tried theirs, and otherwise at the end of the round.
    pub fn find_retry_time(&self, was_joint: bool) -> Instant {
        let interval = if was_joint { PERIOD_SECONDS } else { ROUND_SECONDS };
        self.to_instant((self.get_seconds() + 1).next_multiple_of(interval))
    }
}
