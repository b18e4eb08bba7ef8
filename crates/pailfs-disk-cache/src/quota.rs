//! How much disk space one cache may occupy.
//!
//! Invariants:
//! - A cache grows only within its claim. It writes a larger claim *before* it reads those of its
//!   neighbors, and then reduces it to what is available. Of two concurrent claims, at least one
//!   therefore sees the other, without a lock that a paused process could hold.
//! - All caches of a directory together claim at most the largest of their limits, and nothing of
//!   the file system's reserve.
//! - Idle caches give up their space first. Running ones divide the rest by max-min fairness.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::fs::fstatvfs;

use crate::FIXED_OVERHEAD_BYTES;
use crate::claim::Claim;
use crate::directory::LockedDirectory;
use crate::neighbors::{scan_neighbors, truncate_idle_caches};

/// The reserve is a tenth of the file system, up to this size.
const MAX_RESERVE_BYTES: u64 = 10 << 30;
/// A claim grows by a 64th of the directory's space, within these bounds.
const MIN_STEP_BYTES: u64 = 512 << 10;
const MAX_STEP_BYTES: u64 = 64 << 20;

pub(crate) struct Quota {
    /// Stays locked until the last I/O operation on any slab has finished.
    pub(crate) directory: LockedDirectory,
    limit_bytes: u64,
    /// The size that the cache may grow to, or must shrink to.
    target_bytes: AtomicU64,
    /// Held during I/O, so only the threads of the pools lock it.
    state: Mutex<QuotaState>,
}

#[derive(Default)]
struct QuotaState {
    used_bytes: u64,
    peak_used_bytes: u64,
    claimed_bytes: u64,
    step_bytes: u64,
    /// A larger claim was refused. None is attempted until the next `refresh_target`.
    is_exhausted: bool,
    /// The size of the reserve, if it is what keeps the cache below `limit_bytes`.
    limiting_reserve_bytes: Option<u64>,
    /// Other files have left the disk no room for `peak_used_bytes`.
    is_displaced: bool,
}

impl Quota {
    pub(crate) fn new(directory: LockedDirectory, limit_bytes: u64) -> Self {
        let state = QuotaState { used_bytes: FIXED_OVERHEAD_BYTES, ..QuotaState::default() };
        Self { directory, limit_bytes, target_bytes: limit_bytes.into(), state: state.into() }
    }

    pub(crate) fn get_target_bytes(&self) -> u64 {
        self.target_bytes.load(Relaxed)
    }

    /// Accounts for `byte_count` bytes that the cache occupied before it was opened.
    pub(crate) fn add_existing_bytes(&self, byte_count: u64) {
        self.state.lock().used_bytes += byte_count;
    }

    /// Returns whether the cache may grow by `byte_count`, and accounts for it if so.
    pub(crate) fn try_allocate_bytes(&self, byte_count: u64) -> io::Result<bool> {
        let mut state = self.state.lock();
        let required_bytes = state.used_bytes + byte_count;
        if required_bytes > state.claimed_bytes && !state.is_exhausted {
            let growth_bytes = state.step_bytes.max(byte_count);
            self.update_claim(&mut state, growth_bytes)?;
            state.is_exhausted = required_bytes > state.claimed_bytes;
        }
        if required_bytes > state.claimed_bytes {
            return Ok(false);
        }
        state.used_bytes = required_bytes;
        state.peak_used_bytes = state.peak_used_bytes.max(required_bytes);
        Ok(true)
    }

    pub(crate) fn release_bytes(&self, byte_count: u64) {
        self.state.lock().used_bytes -= byte_count;
    }

    /// Gives up the unused part of the claim, and adapts the target to the free space and to the
    /// neighbors.
    pub(crate) fn refresh_target(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.is_exhausted = false;
        self.update_claim(&mut state, 0)
    }

    /// Fails if the file system is too full for the cache to reach its limit.
    pub(crate) fn check_free_space(&self) -> io::Result<()> {
        let Some(reserve_bytes) = self.state.lock().limiting_reserve_bytes else { return Ok(()) };
        let message = format!(
            "No space left on device outside the reserve of {reserve_bytes} bytes; the cache is \
             limited to {} of {} bytes",
            self.get_target_bytes(),
            self.limit_bytes
        );
        Err(io::Error::new(ErrorKind::StorageFull, message))
    }

    /// Fails while other files occupy space that the cache once used, even if its current content fits.
    pub(crate) fn check_displacement(&self) -> io::Result<()> {
        let is_displaced = self.state.lock().is_displaced;
        if is_displaced { self.check_free_space() } else { Ok(()) }
    }

    fn update_claim(&self, state: &mut QuotaState, growth_bytes: u64) -> io::Result<()> {
        state.claimed_bytes = state.used_bytes;
        // A full disk can fail this write. The cache then cannot grow, but must still shrink.
        let announcement = self.write_claim(state.used_bytes + growth_bytes);
        let neighbors = scan_neighbors(&self.directory.path)?;
        let running_neighbors = neighbors.iter().filter(|other| other.idle_duration.is_none());
        let running_claims: Vec<u64> = running_neighbors.map(|other| other.used_bytes).collect();

        let (available_bytes, reserve_bytes) = self.measure_free_space()?;
        let neighbor_bytes: u64 = neighbors.iter().map(|other| other.used_bytes).sum();
        let disk_bytes = available_bytes
            .saturating_add(state.used_bytes + neighbor_bytes)
            .saturating_sub(reserve_bytes);
        let limits = neighbors.iter().map(|other| other.limit_bytes);
        let directory_limit_bytes = limits.fold(self.limit_bytes, u64::max);
        let total_bytes = directory_limit_bytes.min(disk_bytes);

        // Each running neighbor is assumed to need one more step, so that it can always grow.
        state.step_bytes = (total_bytes / 64).clamp(MIN_STEP_BYTES, MAX_STEP_BYTES);
        let demands = running_claims.iter().map(|claimed_bytes| claimed_bytes + state.step_bytes);
        let target_bytes = compute_fair_share(total_bytes, demands.collect()).min(self.limit_bytes);
        self.target_bytes.store(target_bytes, Relaxed);
        let is_disk_limiting =
            disk_bytes < directory_limit_bytes && target_bytes < self.limit_bytes;
        state.limiting_reserve_bytes = is_disk_limiting.then_some(reserve_bytes);
        state.is_displaced = disk_bytes < state.peak_used_bytes;

        let unclaimed_bytes = total_bytes.saturating_sub(running_claims.iter().sum());
        let granted_bytes =
            (state.used_bytes + growth_bytes).min(target_bytes).min(unclaimed_bytes);
        let claimed_bytes = granted_bytes.max(state.used_bytes);
        truncate_idle_caches(&neighbors, unclaimed_bytes.saturating_sub(claimed_bytes))?;
        announcement.and_then(|()| self.write_claim(claimed_bytes))?;
        state.claimed_bytes = claimed_bytes;
        Ok(())
    }

    fn write_claim(&self, claimed_bytes: u64) -> io::Result<()> {
        Claim { limit_bytes: self.limit_bytes, claimed_bytes }.write_to(&self.directory)
    }

    /// Returns the bytes that are available to an unprivileged user, and the size of the reserve.
    fn measure_free_space(&self) -> io::Result<(u64, u64)> {
        let status = fstatvfs(&self.directory.lock)?;
        // A file system without a size limit, such as ramfs, reports 0 blocks.
        if status.f_blocks == 0 {
            return Ok((u64::MAX, 0));
        }
        let to_bytes = |block_count: u64| block_count.saturating_mul(status.f_frsize);
        Ok((to_bytes(status.f_bavail), (to_bytes(status.f_blocks) / 10).min(MAX_RESERVE_BYTES)))
    }
}

/// Returns the max-min fair share of `total_bytes` for an unlimited demand beside `other_demands`.
fn compute_fair_share(total_bytes: u64, mut other_demands: Vec<u64>) -> u64 {
    other_demands.sort_unstable();
    let party_counts = (2..=other_demands.len() as u64 + 1).rev();
    party_counts.zip(other_demands).fold(total_bytes, |remaining_bytes, (party_count, demand)| {
        remaining_bytes - demand.min(remaining_bytes / party_count)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fair_share_includes_what_smaller_demands_leave() {
        assert_eq!(compute_fair_share(90, vec![]), 90);
        assert_eq!(compute_fair_share(90, vec![1000, 1000]), 30);
        assert_eq!(compute_fair_share(90, vec![1000, 10]), 40);
        assert_eq!(compute_fair_share(90, vec![20, 10]), 60);
    }
}
