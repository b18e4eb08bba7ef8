//! The failure detector: for how long a writer has sent neither a heartbeat nor a commit.
//!
//! Time counts only in polls that the store has answered. A standby that is paused or cut off
//! therefore learns nothing, and after an outage the writer has the whole timeout to reappear.

use std::mem::take;
use std::time::Duration;

use crate::format::Heartbeat;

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
/// longest gap. A pause of its process does not count.
const GAP_FACTOR: u32 = 3;
/// The longest gap loses half of its weight in 20 heartbeats.
const GAP_DECAY: f64 = 0.966;

#[derive(Default)]
pub(super) struct FailureDetector {
    total: Duration,
    /// The part of `total` since the last poll with a fault.
    undisturbed: Duration,
    /// The longest `undisturbed` after which the writer was still alive: since its last heartbeat,
    /// between its last two, and recently before those.
    longest_gaps: [Duration; 3],
    last_heartbeat: Heartbeat,
    /// The longest poll interval that the writer has announced during this silence.
    dormant_interval: Duration,
    /// The part of the silence that `dormant_interval` explains.
    dormant_silence: Duration,
}

impl FailureDetector {
    pub fn get_total(&self) -> Duration {
        self.total
    }

    /// Records a poll that has found a new heartbeat or manifest.
    pub fn record_activity(&mut self) {
        self.longest_gaps = self.longest_gaps.map(|gap| gap.mul_f64(GAP_DECAY));
        self.longest_gaps[0] = self.longest_gaps[0].max(self.undisturbed);
        (self.total, self.undisturbed) = Default::default();
        (self.dormant_interval, self.dormant_silence) = Default::default();
    }

    /// Extends the current timeout by `interval`, the poll interval of a dormant writer. The silence so
    /// far is then no gap between heartbeats.
    pub fn record_dormancy(&mut self, interval: Duration) {
        if interval > self.dormant_interval {
            self.dormant_interval = interval;
            self.dormant_silence += take(&mut self.total);
            self.undisturbed = Duration::ZERO;
        }
    }

    /// Deducts the new pauses that `heartbeat` reports from the gaps that can contain them. The
    /// heartbeat that was in flight during a pause ends its gap, and only the next one reports it.
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let previous = std::mem::replace(&mut self.last_heartbeat, heartbeat.clone());
        if previous.nonce == heartbeat.nonce {
            return;
        }
        let paused_duration = Duration::from_millis(
            heartbeat.paused_milliseconds.saturating_sub(previous.paused_milliseconds),
        );
        let [last_gap, previous_gap, older_gap] = self.longest_gaps;
        let previous_gap = previous_gap.saturating_sub(paused_duration.saturating_sub(last_gap));
        self.longest_gaps =
            [Duration::ZERO, last_gap.saturating_sub(paused_duration), previous_gap.max(older_gap)];
    }

    /// Records a poll that has found nothing new, `duration` after the previous successful one.
    /// `has_faults` tells whether a request has failed or was throttled since then.
    pub fn record_silent_poll(&mut self, duration: Duration, has_faults: bool) {
        let increment = duration.min(MAX_SILENCE_PER_POLL);
        if self.dormant_silence < self.dormant_interval {
            self.dormant_silence += increment;
            return;
        }
        self.total += increment;
        self.undisturbed += increment;
        if has_faults || duration > MAX_POLL_DURATION {
            self.undisturbed = Duration::ZERO;
        }
    }

    pub fn has_timed_out(&self) -> bool {
        let longest_gap = self.longest_gaps.into_iter().max().unwrap_or_default();
        self.undisturbed >= MIN_TIMEOUT.max(longest_gap * GAP_FACTOR) || self.total >= MAX_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLL_DURATION: Duration = Duration::from_millis(500);

    /// Each of `heartbeats` has the number of silent polls before it, and its total of pauses.
    fn count_polls_until_timeout(heartbeats: &[(usize, u64)]) -> usize {
        let mut detector = FailureDetector::default();
        for (nonce, &(poll_count, paused_milliseconds)) in (1..).zip(heartbeats) {
            let heartbeat = Heartbeat { nonce, paused_milliseconds, ..Heartbeat::default() };
            (0..poll_count).for_each(|_| detector.record_silent_poll(POLL_DURATION, false));
            detector.record_activity();
            // Later polls read the same heartbeat.
            (0..2).for_each(|_| detector.record_heartbeat(&heartbeat));
        }
        let is_timed_out = |_: &usize| {
            detector.record_silent_poll(POLL_DURATION, false);
            detector.has_timed_out()
        };
        (1..100).find(is_timed_out).unwrap()
    }

    #[test]
    fn deducts_a_pause_that_either_of_the_next_two_heartbeats_reports() {
        assert_eq!(count_polls_until_timeout(&[(9, 0)]), 27);
        assert_eq!(count_polls_until_timeout(&[(9, 4000)]), 12);
        assert_eq!(count_polls_until_timeout(&[(9, 0), (0, 4000)]), 12);
    }

    #[test]
    fn the_poll_interval_of_a_dormant_writer_extends_one_timeout_and_is_no_gap() {
        let count_polls = |detector: &mut FailureDetector, max_count| {
            (1..=max_count).find(|_| {
                detector.record_silent_poll(POLL_DURATION, false);
                detector.has_timed_out()
            })
        };
        let [mut dead, mut woken] = [(); 2].map(|()| FailureDetector::default());
        assert_eq!(count_polls(&mut dead, 3), None);
        dead.record_dormancy(Duration::from_secs(20));
        assert_eq!(count_polls(&mut dead, 100), Some(49));
        woken.record_dormancy(Duration::from_secs(20));
        assert_eq!(count_polls(&mut woken, 40), None);
        woken.record_activity();
        woken.record_heartbeat(&Heartbeat { nonce: 2, ..Heartbeat::default() });
        assert_eq!(count_polls(&mut woken, 100), Some(12));
    }

    #[test]
    fn a_pause_does_not_shorten_an_earlier_gap() {
        let expected = count_polls_until_timeout(&[(9, 0), (1, 0)]);
        assert_eq!(count_polls_until_timeout(&[(9, 0), (8, 3500)]), expected);
        let expected = count_polls_until_timeout(&[(9, 0), (1, 0), (1, 0)]);
        assert_eq!(count_polls_until_timeout(&[(9, 0), (1, 0), (0, 3500)]), expected);
    }
}
