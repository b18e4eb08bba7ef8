//! Ages on the store's clock that one forward step of that clock cannot increase.
//!
//! The entries of the history divide the time since an event into intervals. A step lengthens only
//! one of them, so the **confirmed age** is their sum without the longest. Time marks keep the
//! intervals short while no restore point is stored.

use std::time::{Duration, SystemTime};

/// A retention up to this is compared with the plain age, so that one `pailfs gc` applies it.
const MAX_UNCONFIRMED_LIMIT: Duration = Duration::from_secs(60);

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

    /// Returns the confirmed age of the entry that was stored at `time`.
    pub fn get_confirmed_age(&self, time: SystemTime) -> Duration {
        let later_times = &self.times[self.times.partition_point(|other| *other < time)..];
        let intervals =
            later_times.windows(2).filter_map(|pair| pair[1].duration_since(pair[0]).ok());
        self.get_plain_age(time).saturating_sub(intervals.max().unwrap_or_default())
    }

    /// Whether the entry that was stored at `time` has reached the retention `limit`.
    pub fn has_reached_age(&self, time: SystemTime, limit: Duration) -> bool {
        match limit <= MAX_UNCONFIRMED_LIMIT {
            true => self.get_plain_age(time) >= limit,
            false => self.get_confirmed_age(time) >= limit,
        }
    }
}

/// Returns the index of the interval of length `width`, counted from 1970, that contains `time`.
pub(super) fn get_interval_index(time: SystemTime, width: Duration) -> u128 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos()
        / width.as_nanos().max(1)
}
