//! The time at which requests are signed.
//!
//! S3 refuses a signature whose time is more than 15 minutes from its own. This clock is the
//! machine's wall clock until the first such refusal, and from then on the refusal's `Date` header
//! plus the monotonic time since. Leases and garbage collection never read it.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::{Platform, SystemPlatform};

#[derive(Default)]
pub(super) struct SigningClock {
    platform: SystemPlatform,
    /// A time on the store's clock, and the monotonic time at which it was received.
    reference: Mutex<Option<(SystemTime, Duration)>>,
}

impl SigningClock {
    pub fn get_time(&self) -> SystemTime {
        match *self.reference.lock() {
            Some((store_time, received_at)) => {
                store_time + (self.platform.get_time() - received_at)
            }
            None => SystemTime::now(),
        }
    }

    pub fn set_time(&self, store_time: SystemTime) {
        *self.reference.lock() = Some((store_time, self.platform.get_time()));
    }
}
