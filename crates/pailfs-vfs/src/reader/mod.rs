//! A reader's snapshots: which one is the latest, and how long older ones are retained.
//!
//! Invariants:
//!
//! - The latest version never decreases.
//! - A confirmation counts only in the series of the latest snapshot, and not between a follower's
//!   takeover and its first sync.
//! - A snapshot's files never change. A manifest that only moves chunks gets no snapshot of its
//!   own; the latest snapshot is rebased on it, which lets the lease advance.
//! - A snapshot whose lease has ended cannot be opened, except in an [outage] and shortly after it.
//!   Only the latest one gets a new lease, if a poll under that lease confirms it.

mod directory;
mod follower_watch;
mod outage;
mod reopen;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

pub use directory::SnapshotDirectory;
pub use follower_watch::FollowerOutage;
use follower_watch::FollowerWatch;
use pailfs_engine::format::Manifest;
use pailfs_engine::{OutageEvidence, Reader, Snapshot, Version, VersionSelector, Volume};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::outage::OutageState;
use crate::prefetch::Prefetcher;
use crate::{Error, Result};

/// How long an unused snapshot outlives its last use. No file is open between a client's
/// `readlink` and its first `open`, or between DuckDB's two opens of the database.
const RELEASE_GRACE_PERIOD: Duration = Duration::from_secs(10);
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// The mount's share of the 15 s freshness bound.
const MAX_STALENESS: Duration = Duration::from_secs(10);

/// How current each retained snapshot is.
#[derive(Debug, Serialize)]
pub struct Freshness {
    /// The latest version.
    pub version: Version,
    /// Whether the store answers requests.
    pub reachable: bool,
    /// Each snapshot includes every sync that completed more than this many seconds ago.
    pub staleness_seconds: BTreeMap<Version, f64>,
    /// The time until the lease of the latest snapshot ends, unless it is renewed. At 0, only
    /// cached chunks are certain to be readable. `None` if no limit applies.
    pub lease_remaining_seconds: Option<f64>,
}

/// A snapshot in which a client has an open file.
#[derive(Debug, Clone, Copy)]
pub struct OpenSnapshot {
    /// The version of its sync.
    pub version: Version,
    /// The time since it was last confirmed to be the newest.
    pub age: Duration,
    /// The time until it is released although it is in use. `None` for the latest snapshot.
    pub time_until_release: Option<Duration>,
}

/// The snapshots that one reader process retains.
pub struct SnapshotSet {
    volume: Arc<Volume>,
    reader: Reader,
    /// Never empty. The last entry is the latest snapshot.
    retained: Mutex<BTreeMap<Version, Retained>>,
    /// Held while a snapshot is reopened, so that each gets one lease.
    reopening: tokio::sync::Mutex<()>,
    prefetcher: Arc<Prefetcher>,
    outage: OutageState,
    follower_watch: Arc<FollowerWatch>,
    shutdown: DropGuard,
}

struct Retained {
    /// Each open file holds a further reference.
    directory: Arc<SnapshotDirectory>,
    adopted_at: Duration,
    confirmed_at: Duration,
    superseded_at: Option<Duration>,
    last_used_at: Option<Duration>,
    /// When a client first got the snapshot.
    handed_out_at: Option<Duration>,
    /// Whether the reader was idle at `adopted_at`, and so prefetched nothing.
    is_adopted_idle: bool,
    /// Whether it is kept only for an outage, without the lease.
    is_detached: bool,
}

impl Retained {
    fn is_open(&self) -> bool {
        Arc::strong_count(&self.directory) > 1
    }

    /// A stored version never becomes stale, so it awaits nothing.
    fn is_awaiting_first_copy(&self) -> bool {
        self.confirmed_at < Duration::MAX
            && self.directory.matches_manifest(Manifest::is_awaiting_first_copy)
    }
}

impl SnapshotSet {
    /// Follows the volume's newest version.
    pub async fn open(volume: &Arc<Volume>) -> Result<Arc<Self>> {
        let prefetcher = Prefetcher::new(volume);
        let reader =
            Reader::open_if(volume, |manifest| prefetcher.prefetch_first_manifest(manifest))
                .await?;
        Self::start(volume, reader, prefetcher).await
    }

    /// Follows the newest version, or shows one named snapshot or restore point and nothing else,
    /// even if that is deleted afterwards.
    pub async fn open_version(
        volume: &Arc<Volume>,
        selector: &VersionSelector,
    ) -> Result<Arc<Self>> {
        if *selector == VersionSelector::Latest {
            return Self::open(volume).await;
        }
        Self::start(volume, Reader::open_version(volume, selector).await?, Prefetcher::new(volume))
            .await
    }

    async fn start(
        volume: &Arc<Volume>,
        reader: Reader,
        prefetcher: Prefetcher,
    ) -> Result<Arc<Self>> {
        let (head, shutdown) = (reader.get_head(), CancellationToken::new());
        let follower_watch =
            FollowerWatch::new(volume, reader.create_write_probe(), shutdown.clone());
        let set = Arc::new(Self {
            volume: volume.clone(),
            reader,
            retained: Mutex::default(),
            reopening: tokio::sync::Mutex::default(),
            prefetcher: Arc::new(prefetcher),
            outage: OutageState::default(),
            follower_watch,
            shutdown: shutdown.drop_guard(),
        });
        if let Err(error) = set.adopt_snapshot(head.snapshot, head.confirmed_at) {
            set.close().await;
            return Err(error);
        }
        volume.spawn_task(set.shutdown.token(), Self::follow_head(Arc::downgrade(&set)));
        Ok(set)
    }

    /// Returns the engine's reader.
    pub fn get_reader(&self) -> &Reader {
        &self.reader
    }

    async fn follow_head(set: Weak<Self>) {
        let Some(mut heads) = set.upgrade().map(|set| set.reader.subscribe()) else {
            return;
        };
        while let Some(set) = set.upgrade() {
            let head = heads.borrow_and_update().clone();
            set.follower_watch.follow_head(&head);
            let outcome = set.adopt_snapshot(head.snapshot, head.confirmed_at);
            set.volume.record_outcome("advance", &outcome);
            set.release_unused_snapshots();
            // In an outage, a used version needs the index tables of the manifest of its rebase.
            if let Ok(latest) = outcome
                && (!set.reader.is_idle() || set.is_handed_out(latest.version))
            {
                latest.start_prefetch();
            }
            if set.retained.lock().values().any(Retained::is_open) {
                set.volume.record_use();
            }
            set.reader.enter_dormancy_if_due();
            let volume = set.volume.clone();
            drop(set);
            drop(timeout(RELEASE_INTERVAL, heads.changed()).await);
            volume.wait_while_dormant(Duration::MAX).await;
        }
    }

    /// Makes `snapshot` the latest unless a newer one is known, and returns the latest.
    fn adopt_snapshot(
        &self,
        snapshot: Snapshot,
        confirmed_at: Duration,
    ) -> Result<Arc<SnapshotDirectory>> {
        let mut retained = self.retained.lock();
        let version = snapshot.get_manifest().get_visible_version();
        let confirmed_at =
            self.follower_watch.limit_confirmation(snapshot.get_manifest(), confirmed_at);
        let latest = retained.values_mut().next_back();
        match latest {
            Some(latest) if latest.directory.version >= version => {
                if latest.directory.is_in_series_of(snapshot.get_manifest()) {
                    latest.confirmed_at = latest.confirmed_at.max(confirmed_at);
                }
                latest.directory.rebase(snapshot);
                Ok(latest.directory.clone())
            }
            _ => {
                let directory =
                    Arc::new(SnapshotDirectory::new(snapshot, self.prefetcher.clone())?);
                if let Some(superseded) = latest {
                    superseded.superseded_at = Some(self.volume.get_time());
                }
                let entry = Retained {
                    directory: directory.clone(),
                    adopted_at: self.volume.get_time(),
                    confirmed_at,
                    superseded_at: None,
                    last_used_at: None,
                    handed_out_at: None,
                    is_adopted_idle: self.reader.is_idle(),
                    is_detached: false,
                };
                retained.insert(version, entry);
                Ok(directory)
            }
        }
    }

    /// Returns the time until `entry` is released even if it is in use, or `None` if it is the
    /// latest. Under a lease, a file that is never closed must not grow the bucket without bound.
    fn get_time_until_release(&self, entry: &Retained) -> Option<Duration> {
        let (options, superseded_at) = (self.volume.get_options(), entry.superseded_at?);
        if !options.has_reader_lease {
            return entry.directory.get_lease_remaining();
        }
        Some((superseded_at + options.get_lease_validity()).saturating_sub(self.volume.get_time()))
    }

    fn release_unused_snapshots(&self) {
        let (is_outage, now) = (self.detect_outage(), self.volume.get_time());
        let mut retained = self.retained.lock();
        let confirmed_at = retained.values().next_back().map(|latest| latest.confirmed_at);
        let newest_used = retained.values().rfind(|entry| entry.handed_out_at.is_some());
        if let Some((entry, confirmed_at)) = newest_used.zip(confirmed_at) {
            self.discard_replaced_fallback(entry, confirmed_at);
        }
        let newest_used_version = newest_used.map(|entry| entry.directory.version);
        retained.retain(|&version, entry| {
            entry.directory.release_unused_manifests();
            if entry.is_open() {
                entry.last_used_at = Some(now);
            }
            let is_used = entry
                .last_used_at
                .is_some_and(|time| now.saturating_sub(time) < RELEASE_GRACE_PERIOD);
            let is_leased = entry.directory.get_lease_remaining() != Some(Duration::ZERO);
            if (self.get_time_until_release(entry))
                .is_none_or(|remaining| is_used && is_leased && !remaining.is_zero())
            {
                return true;
            }
            if entry.handed_out_at.is_some() && (is_outage || is_used && self.is_outage_recent()) {
                if !std::mem::replace(&mut entry.is_detached, true) {
                    entry.directory.detach_from_lease();
                }
                return true;
            }
            if Some(version) == newest_used_version {
                self.keep_fallback(entry);
            }
            entry.directory.release();
            false
        });
    }

    /// Returns the latest snapshot, without checking how current it is.
    pub fn get_latest(&self) -> Arc<SnapshotDirectory> {
        let mut retained = self.retained.lock();
        let latest =
            retained.values_mut().next_back().expect("the latest snapshot is never released");
        latest.last_used_at = Some(self.volume.get_time());
        latest.directory.clone()
    }

    /// Returns the engine's snapshot behind the latest directory.
    pub fn get_latest_snapshot(&self) -> Snapshot {
        let retained = self.retained.lock();
        let latest =
            retained.values().next_back().and_then(|entry| entry.directory.get_snapshot().ok());
        latest.expect("the latest snapshot is never released")
    }

    /// Returns a snapshot that is within the freshness bound and has the whole lease duration,
    /// waiting for a poll if necessary. In an outage, returns an old one.
    pub async fn wait_for_latest(&self) -> Result<Arc<SnapshotDirectory>> {
        self.wait_for_latest_from(Version(0)).await
    }

    /// Like [`SnapshotSet::wait_for_latest`], for a client that knows of `min_version`.
    pub async fn wait_for_latest_from(
        &self,
        min_version: Version,
    ) -> Result<Arc<SnapshotDirectory>> {
        let was_idle = self.reader.record_activity() || self.is_latest_unloaded();
        let poll_interval = self.volume.get_options().poll_interval;
        let max_staleness = if was_idle { poll_interval } else { MAX_STALENESS };
        self.wait_for_link_target(max_staleness, MAX_STALENESS, min_version).await
    }

    /// Like [`SnapshotSet::wait_for_latest`], with the bound `max_staleness`.
    pub async fn wait_for_snapshot(
        &self,
        max_staleness: Duration,
    ) -> Result<Arc<SnapshotDirectory>> {
        self.wait_for_snapshot_or_outage(max_staleness, OutageEvidence::LaterPoll).await
    }

    /// Like [`SnapshotSet::wait_for_snapshot`], but returns the old snapshot on `evidence`.
    pub async fn wait_for_snapshot_or_outage(
        &self,
        max_staleness: Duration,
        evidence: OutageEvidence,
    ) -> Result<Arc<SnapshotDirectory>> {
        // A client that accepts such evidence checks the staleness itself, and asks again. It also
        // asks for a fresh poll where it has no such bound, which must not wait for a follower.
        let max_lag = match evidence {
            OutageEvidence::RecentPolls => max_staleness.max(MAX_STALENESS),
            OutageEvidence::LaterPoll => max_staleness,
        };
        self.wait_for_bounds(max_staleness, max_lag, evidence).await
    }

    /// In a replica, `max_staleness` applies to its own commits, and `max_lag` to its source's.
    async fn wait_for_bounds(
        &self,
        max_staleness: Duration,
        max_lag: Duration,
        evidence: OutageEvidence,
    ) -> Result<Arc<SnapshotDirectory>> {
        let required_at = self.volume.get_time().saturating_sub(max_lag);
        let head = self.reader.wait_for_head_or_outage(max_staleness, evidence).await?;
        let head = self
            .follower_watch
            .wait_for_confirmation(&self.reader, head, required_at, evidence)
            .await?;
        if head.snapshot.check_lease().is_err() {
            self.detect_outage();
        }
        self.adopt_snapshot(head.snapshot, head.confirmed_at)?;
        let latest = self.get_latest();
        // A dormant volume would not notice that `latest` is now open.
        self.volume.record_use();
        latest.start_prefetch();
        Ok(latest)
    }

    /// Returns the snapshot `version`, and starts its grace period again.
    pub fn get_snapshot(&self, version: Version) -> Result<Arc<SnapshotDirectory>> {
        self.volume.record_use();
        let mut retained = self.retained.lock();
        if retained.range(version..).next().is_none() {
            return Err(Error::NotFound);
        }
        let entry = retained.get_mut(&version).ok_or(Error::SnapshotReleased(version))?;
        let (snapshot, now) = (entry.directory.get_snapshot()?, self.volume.get_time());
        match snapshot.check_lease() {
            Err(_) if self.is_outage_recent() || !self.reader.is_store_reachable() => {
                snapshot.check_access()?;
            }
            result => result?,
        }
        entry.last_used_at = Some(now);
        entry.handed_out_at.get_or_insert(now);
        Ok(entry.directory.clone())
    }

    /// Returns once the downloads of hints and of the resident set have ended.
    pub async fn wait_for_preloads(&self) {
        self.prefetcher.wait_for_preloads().await;
    }

    /// Returns why the follower of a replica counts as an unreachable store, if it does.
    pub fn find_follower_outage(&self) -> Option<FollowerOutage> {
        self.follower_watch.find_outage(&self.reader.get_head())
    }

    /// Whether a follower has taken the volume over, and the latest snapshot is none of its syncs.
    pub fn is_awaiting_first_copy(&self) -> bool {
        self.retained.lock().values().next_back().is_some_and(Retained::is_awaiting_first_copy)
    }

    /// Returns how current each retained snapshot is. Never waits.
    pub fn get_freshness(&self) -> Freshness {
        let retained = self.retained.lock();
        let now = self.volume.get_time();
        let latest = retained.values().next_back().filter(|entry| !entry.is_awaiting_first_copy());
        let series_id = latest.map(|entry| entry.directory.series_id);
        let get_staleness = |entry: &Retained| {
            let is_confirmed = series_id == Some(entry.directory.series_id);
            let confirmed_at = if is_confirmed { entry.confirmed_at } else { Duration::ZERO };
            self.volume.measure_age(confirmed_at, now).as_secs_f64()
        };
        Freshness {
            version: retained.keys().next_back().copied().unwrap_or_default(),
            reachable: self.reader.is_store_reachable() && self.find_follower_outage().is_none(),
            staleness_seconds: retained
                .iter()
                .map(|(&version, entry)| (version, get_staleness(entry)))
                .collect(),
            lease_remaining_seconds: retained
                .values()
                .next_back()
                .and_then(|latest| latest.directory.get_lease_remaining())
                .map(|remaining| remaining.as_secs_f64()),
        }
    }

    /// Returns the time since this process first saw the latest version.
    pub fn get_latest_age(&self) -> Duration {
        let adopted_at = self.retained.lock().values().next_back().map(|latest| latest.adopted_at);
        self.volume.get_time().saturating_sub(adopted_at.unwrap_or_default())
    }

    /// Returns the oldest snapshot that has an open file. Never waits.
    pub fn find_oldest_open_snapshot(&self) -> Option<OpenSnapshot> {
        let retained = self.retained.lock();
        let now = self.volume.get_time();
        let entry = retained.values().find(|entry| entry.is_open())?;
        Some(OpenSnapshot {
            version: entry.directory.version,
            age: now.saturating_sub(entry.confirmed_at),
            time_until_release: self.get_time_until_release(entry),
        })
    }

    /// Stops following the volume, and releases the lease.
    pub async fn close(&self) {
        self.shutdown.token().cancel();
        self.reader.close().await;
    }
}
