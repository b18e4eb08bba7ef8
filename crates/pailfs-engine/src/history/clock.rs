//! Ages that no steps of the store's clock can increase.
//!
//! The **confirmed age** of an entry is at most the time for which collectors have listed it, on their
//! own clocks. Unless that is one monotonic clock, it can be wrong too, and the store's clock must
//! tolerate a step by itself: the entries divide the time since an event into intervals, of which the
//! longest does not count. Time marks keep them short while no restore point is stored.

use std::time::{Duration, SystemTime};

use super::Entry;

/// For a retention up to this the longest interval counts too, so that one `pailfs gc` applies it.
pub(super) const MAX_UNCONFIRMED_LIMIT: Duration = Duration::from_secs(60);

pub(super) struct HistoryClock {
    /// The times of the entries before `now`, and `now`, in ascending order.
    times: Vec<SystemTime>,
    now: SystemTime,
}

impl HistoryClock {
    pub fn new(entry_times: impl Iterator<Item = SystemTime>, now: SystemTime) -> Self {
        let mut times: Vec<_> = entry_times.filter(|time| *time < now).chain([now]).collect();
        times.sort();
        Self { times, now }
    }

    /// Whether `time` is less than `interval` before or after the present.
    pub fn is_near(&self, time: SystemTime, interval: Duration) -> bool {
        self.now.duration_since(time).unwrap_or_else(|error| error.duration()) < interval
    }

    /// Whether the entry with `time` was stored before the round read the store's time.
    pub fn is_past(&self, time: SystemTime) -> bool {
        time <= self.now
    }

    fn get_plain_age(&self, time: SystemTime) -> Duration {
        self.now.duration_since(time).unwrap_or_default()
    }

    /// Returns the confirmed age of `entry`.
    pub fn get_confirmed_age(&self, entry: &Entry) -> Duration {
        let Entry { time, listed_age, .. } = *entry;
        let later_times = &self.times[self.times.partition_point(|other| *other < time)..];
        let intervals =
            later_times.windows(2).filter_map(|pair| pair[1].duration_since(pair[0]).ok());
        listed_age.duration.min(match listed_age.is_monotonic {
            // The store's clock may have stepped backward.
            true if !self.is_past(time) => Duration::MAX,
            true => self.get_plain_age(time),
            false => self.get_plain_age(time).saturating_sub(intervals.max().unwrap_or_default()),
        })
    }

    /// Returns how much longer `entry` must be listed, if it has reached a short retention `limit` on the
    /// store's clock.
    pub fn find_expiry_delay(&self, entry: &Entry, limit: Duration) -> Option<Duration> {
        let is_due = limit <= MAX_UNCONFIRMED_LIMIT.min(self.get_plain_age(entry.time));
        is_due.then(|| limit.saturating_sub(entry.listed_age.duration))
    }

    /// Whether `entry` has reached the retention `limit`.
    pub fn has_reached_age(&self, entry: &Entry, limit: Duration) -> bool {
        self.get_confirmed_age(entry) >= limit
            || self.find_expiry_delay(entry, limit) == Some(Duration::ZERO)
    }
}

/// Returns the index of the interval of length `width`, counted from 1970, that contains `time`.
pub(super) fn get_interval_index(time: SystemTime, width: Duration) -> u128 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos()
        / width.as_nanos().max(1)
}
