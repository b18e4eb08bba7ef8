//! Chooses the target of a reader's links, so that concurrent clients share one local recovery.
//! See journal/bugs/reader-mount-recoveries-queue-up.md.
//!
//! Invariants:
//!
//! - A link waits for the recoveries that precede it, so their queue does not grow with the clients.
//! - Its target is never older than a version that the mount has shown.

use std::collections::BTreeSet;
use std::time::Duration;

use pailfs_engine::Version;
use pailfs_vfs::SnapshotSet;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// DuckDB resolves `latest` several times in one open, so that keeps a recovered version this long.
const REUSE_PERIOD: Duration = Duration::from_secs(1);
/// The mount's share of the 15 s freshness bound.
const MAX_STALENESS_SECONDS: f64 = 10.0;
/// A blocked recovery must not hide the volume's other files for longer.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
/// A client can still open its first target after this many later ones.
const RETAINED_VERSION_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct SnapshotLinks {
    recovery_lock: tokio::sync::Mutex<()>,
    /// The newest [`RETAINED_VERSION_COUNT`] versions that a link or a lookup has shown. The
    /// versions in control files are recorded separately, since monitoring must not evict these.
    shown_versions: Mutex<BTreeSet<Version>>,
    last_recovery: Mutex<Option<(Version, Instant)>>,
}

impl SnapshotLinks {
    pub fn record_shown_version(&self, version: Version) {
        let mut versions = self.shown_versions.lock();
        versions.insert(version);
        if versions.len() > RETAINED_VERSION_COUNT {
            versions.pop_first();
        }
    }

    /// Returns the target of `latest`, or with `is_refresh` that of `refresh`.
    pub async fn choose_target(
        &self,
        snapshots: &SnapshotSet,
        is_refresh: bool,
    ) -> pailfs_vfs::Result<Version> {
        drop(timeout(QUEUE_TIMEOUT, self.recovery_lock.lock()).await);
        let min_version = self.shown_versions.lock().last().copied().unwrap_or_default();
        let version = if is_refresh {
            snapshots
                .wait_for_link_target(Duration::ZERO, Duration::ZERO, min_version)
                .await?
                .version
        } else if let Some(version) = self.find_reusable_version(snapshots) {
            version
        } else {
            snapshots.wait_for_latest_from(min_version).await?.version
        };
        self.record_shown_version(version);
        Ok(version)
    }

    fn find_reusable_version(&self, snapshots: &SnapshotSet) -> Option<Version> {
        let (version, ended_at) = (*self.last_recovery.lock())?;
        // An older version has less than the lease duration left.
        let lease_slack = snapshots.get_latest_snapshot().get_lease_slack();
        let max_staleness = MAX_STALENESS_SECONDS.min(lease_slack.as_secs_f64());
        let is_reusable = ended_at.elapsed() < REUSE_PERIOD
            && *snapshots.get_freshness().staleness_seconds.get(&version)? < max_staleness
            && snapshots.get_snapshot(version).is_ok()
            && self.shown_versions.lock().last() == Some(&version)
            && snapshots.get_reported_version() <= version;
        is_reusable.then_some(version)
    }

    /// Runs `recovery` for `version`, and meanwhile retains the versions whose clients wait for it.
    pub async fn run_recovery<T>(
        &self,
        snapshots: &SnapshotSet,
        version: Version,
        recovery: impl Future<Output = T>,
    ) -> T {
        let _guard = self.recovery_lock.lock().await;
        let versions = self.shown_versions.lock().clone();
        let _retained: Vec<_> =
            versions.into_iter().map(|own| snapshots.get_snapshot(own)).collect();
        let result = recovery.await;
        *self.last_recovery.lock() = Some((version, Instant::now()));
        result
    }
}
