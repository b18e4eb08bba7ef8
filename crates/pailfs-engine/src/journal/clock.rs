//! The clock of commit times.
//!
//! S3 shows only whole seconds, and a commit cannot wait for it. So a process uses its wall clock, moved
//! by the least amount that makes it agree with the store's last reading. Commit times select versions,
//! and never decide what is deleted.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::Volume;

/// A time of the store can be this much earlier than the event that it dates.
const STORE_RESOLUTION: Duration = Duration::from_secs(1);

/// An estimate of the store's clock, which advances with the monotonic one.
pub(crate) struct StoreClock {
    /// A [`Volume::get_time`], and the estimate for that instant.
    reference: Mutex<(Duration, SystemTime)>,
}

fn read_wall_clock(volume: &Volume) -> (Duration, SystemTime) {
    let wall = volume.store.get_platform().read_host_time().wall;
    (volume.get_time(), SystemTime::UNIX_EPOCH + wall)
}

impl StoreClock {
    /// Returns a clock that equals the wall clock.
    pub fn new(volume: &Volume) -> Self {
        Self { reference: Mutex::new(read_wall_clock(volume)) }
    }

    /// Applies `store_time`, which the store's clock has shown since the [`Volume::get_time`] `started_at`.
    pub fn record_reading(&self, volume: &Volume, store_time: SystemTime, started_at: Duration) {
        let (now, wall_time) = read_wall_clock(volume);
        let latest_time = store_time + STORE_RESOLUTION + now.saturating_sub(started_at);
        *self.reference.lock() = (now, wall_time.clamp(store_time, latest_time));
    }

    /// Returns the estimate for the [`Volume::get_time`] `instant`.
    pub fn estimate_time(&self, instant: Duration) -> SystemTime {
        let (reference_instant, reference_time) = *self.reference.lock();
        reference_time + instant - reference_instant
    }
}
