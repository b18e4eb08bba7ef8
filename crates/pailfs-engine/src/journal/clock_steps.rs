//! Steps of the store's clock, which shift every age that reaches back beyond them.
//!
//! Only the machine of the previous commit can detect one: both of its clocks then disagree with the store
//! about the time since that commit. One alone proves nothing, since a wall clock can be set, and a monotonic
//! one omits the pause of a virtual machine.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use pailfs_store::Platform;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{CommitJournal, HostClocks, convert_commit_time};
use crate::{Error, Result, TimeSelector, Volume};

/// A smaller difference can be the error of two readings of the store's clock.
const MIN_STEP_SECONDS: u64 = 10;
/// The rates of two clocks differ by less than one part in this many.
const CLOCK_RATE_DIVISOR: u64 = 1000;

/// Reads [`HostClocks`] without reading the boot id again.
pub(super) struct HostClockReader {
    platform: Arc<dyn Platform>,
    boot_hash: Option<u64>,
}

impl HostClockReader {
    pub fn new(volume: &Volume) -> Self {
        let platform = volume.store.get_platform().clone();
        let boot_id = platform.read_host_time().boot_id;
        Self { platform, boot_hash: (!boot_id.is_empty()).then(|| xxh3_64(boot_id.as_bytes())) }
    }

    /// Returns the clocks at `instant`, an earlier [`Volume::get_time`], or `None` without a boot id.
    pub fn read_clocks(&self, instant: Duration) -> Option<HostClocks> {
        let elapsed = self.platform.get_time().saturating_sub(instant);
        Some(HostClocks {
            boot_hash: self.boot_hash?,
            monotonic_seconds: instant.as_secs(),
            wall_seconds: self.platform.read_wall_clock().saturating_sub(elapsed).as_secs(),
        })
    }
}

impl CommitJournal {
    /// Returns the time since the newest commit, if `clocks` show that the store's clock has stepped since.
    /// It showed `store_time` at the same instant.
    pub(super) fn detect_step(
        &self,
        clocks: Option<HostClocks>,
        store_time: SystemTime,
    ) -> Option<Duration> {
        let (last, clocks) =
            self.host_clocks.zip(clocks).filter(|(a, b)| a.boot_hash == b.boot_hash)?;
        let subtract = |later: u64, earlier: u64| i128::from(later) - i128::from(earlier);
        let store_seconds = store_time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs();
        let store_elapsed = subtract(store_seconds, self.commit_microseconds? / 1_000_000);
        let elapsed = clocks.monotonic_seconds.saturating_sub(last.monotonic_seconds);
        let tolerance = u128::from(MIN_STEP_SECONDS + elapsed / CLOCK_RATE_DIVISOR);
        [elapsed.into(), subtract(clocks.wall_seconds, last.wall_seconds)]
            .iter()
            .all(|host_elapsed| store_elapsed.abs_diff(*host_elapsed) > tolerance)
            .then_some(Duration::from_secs(elapsed.saturating_sub(1)))
    }

    /// Fails if `age` reaches back beyond a known step of the store's clock, unless no commit lies in between.
    /// That clock showed `store_time` at the [`Volume::get_time`] `instant`.
    pub(super) fn check_age(
        &self,
        volume: &Volume,
        age: Duration,
        store_time: SystemTime,
        instant: Duration,
    ) -> Result<()> {
        let elapsed =
            self.detect_step(HostClockReader::new(volume).read_clocks(instant), store_time);
        let min_time =
            if elapsed.is_some() { self.commit_microseconds } else { self.step_microseconds };
        if elapsed.is_none_or(|elapsed| elapsed >= age)
            && store_time.checked_sub(age) >= min_time.and_then(convert_commit_time)
        {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "cannot select {}: the store's clock has stepped, which shifts that age; pass a version or a \
             time that `pailfs history URL --commits` prints",
            TimeSelector::Age(age)
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_both_clocks_of_the_same_machine_show_a_step() {
        let last = HostClocks { boot_hash: 1, monotonic_seconds: 0, wall_seconds: 0 };
        let journal = CommitJournal {
            commit_microseconds: Some(0),
            host_clocks: Some(last),
            ..Default::default()
        };
        for (boot_hash, monotonic_seconds, wall_seconds, store_seconds, expected) in [
            (1, 60, 60, 660, true),
            (1, 60, 60, 0, true),
            (1, 60, 60, 65, false),
            (2, 60, 60, 660, false),
            (1, 60, 660, 660, false),
            (1, 660, 60, 660, false),
            (1, 1_000_000, 1_000_000, 1_000_100, false),
        ] {
            let clocks = HostClocks { boot_hash, monotonic_seconds, wall_seconds };
            let store_time = SystemTime::UNIX_EPOCH + Duration::from_secs(store_seconds);
            assert_eq!(
                journal.detect_step(Some(clocks), store_time).is_some(),
                expected,
                "{clocks:?}"
            );
        }
    }
}
