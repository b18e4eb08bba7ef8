//! The state of a mount, for `pailfs status` and `status.json`.

mod display;
mod readers;
mod replica;
mod volume;

use std::collections::BTreeMap;
use std::time::Duration;

use pailfs_client::protocol::ReaderReport;
use pailfs_engine::{CacheMetrics, Epoch, Error, LeaseSummary, TaskError, Volume};
use pailfs_store::StoreMetrics;
use pailfs_vfs::{OpenSnapshot, PeerStatus, Role, SharedCache};
use serde::{Deserialize, Serialize};

pub use self::display::write_row;
pub use self::volume::{BucketStatus, VolumeStatus};
use crate::metrics::Latencies;

/// The promised bound on a reader's staleness.
const MAX_STALENESS_SECONDS: f64 = 15.0;
/// A shorter outage does not change the state of a writer.
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(15);
/// An open snapshot is reported from this fraction of the lease duration before its release.
const RELEASE_WARNING_DIVISOR: u32 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MountState {
    Ok,
    /// The mount needs an operator: its maintenance or its lease renewal keeps failing, a WAL cannot
    /// be recovered, a client is about to lose its snapshot, or the disk cache is too slow.
    Degraded,
    /// A reader that has not confirmed its snapshot within the freshness bound.
    Stale,
    /// A writer whose requests fail, so that its syncs wait. It recovers with the store.
    Unreachable,
    /// The last commit is older than `--max-commit-age`.
    Overdue,
    Fenced,
    Failed,
}

impl MountState {
    pub const ALL: [Self; 7] = [
        Self::Ok,
        Self::Degraded,
        Self::Stale,
        Self::Unreachable,
        Self::Overdue,
        Self::Fenced,
        Self::Failed,
    ];
}

#[derive(Serialize, Deserialize)]
pub struct CacheStatus {
    #[serde(flatten)]
    pub counts: CacheMetrics,
    /// The fraction of chunk reads that memory or disk served. `None` before the first read.
    pub hit_rate: Option<f64>,
}

impl CacheStatus {
    fn new(counts: CacheMetrics) -> Self {
        let read_count = counts.count_reads();
        let hit_count = read_count - counts.misses;
        Self { counts, hit_rate: (read_count > 0).then(|| hit_count as f64 / read_count as f64) }
    }
}

/// What a running mount knows. Collecting it sends no request.
#[derive(Serialize, Deserialize)]
pub struct MountStatus {
    pub role: String,
    pub pid: u32,
    pub state: MountState,
    pub error: Option<String>,
    /// Whether `/health` succeeds: the state is `ok`, or a slow disk cache is its only fault.
    #[serde(skip)]
    pub is_healthy: bool,
    pub fenced_by_epoch: Option<Epoch>,
    /// Whether the volume is unused, and has stopped or slowed its periodic requests.
    #[serde(default)]
    pub dormant: bool,
    /// `None` for a writer, and for a dormant reader, whose next request waits for a poll.
    pub staleness_seconds: Option<f64>,
    /// The time until a reader's lease ends, unless it is renewed.
    pub lease_remaining_seconds: Option<f64>,
    /// The staleness of the oldest snapshot that has an open file. `None` if there is none.
    pub oldest_open_snapshot_age_seconds: Option<f64>,
    /// The time since a reader first saw its latest version, or since a writer's last sync or open.
    pub last_commit_age_seconds: Option<f64>,
    /// The readers that are attached to a daemon, by session.
    #[serde(default)]
    pub readers: BTreeMap<String, ReaderReport>,
    pub last_read_error: Option<String>,
    pub open_files: usize,
    /// What a writer has accepted and not yet published. `None` for a reader.
    pub unsynced_bytes: Option<u64>,
    #[serde(flatten)]
    pub volume: VolumeStatus,
    /// The mount's own lease. A writer adds those that its last round of collection read.
    pub leases: Vec<LeaseSummary>,
    /// The time since that round. `None` if `leases` has only the mount's own lease.
    pub lease_listing_age_seconds: Option<u64>,
    pub cache: CacheStatus,
    /// `None` without `--peer-address`.
    pub peers: Option<PeerStatus>,
    pub store: StoreMetrics,
    /// The latency histograms, which only the Prometheus metrics show.
    #[serde(skip)]
    pub latencies: Latencies,
    pub task_errors: BTreeMap<String, TaskError>,
}

/// Describes `snapshot` if it is about to be released while a client uses it.
fn describe_imminent_release(snapshot: OpenSnapshot, lease_duration: Duration) -> Option<String> {
    let remaining = snapshot.time_until_release?;
    (remaining < lease_duration / RELEASE_WARNING_DIVISOR).then(|| {
        format!(
            "a client has snapshot {} open, which is {} s old and expires in {} s; it must reopen `latest`",
            snapshot.version,
            snapshot.age.as_secs(),
            remaining.as_secs()
        )
    })
}

fn find_fencing_epoch(error: &Error) -> Option<Epoch> {
    if let Error::Fenced(epoch) = error { Some(*epoch) } else { None }
}

fn find_task_failure(volume: &Volume, task_name: &str) -> Option<String> {
    let error = volume.get_task_errors().remove(task_name)?;
    (!error.recovered).then_some(error.message)
}

fn describe_staleness(volume: &Volume, role: &Role, lease_error: Option<Error>) -> Option<String> {
    if let Role::Reader(snapshots) = role
        && let Some(outage) = snapshots.find_follower_outage()
    {
        return Some(outage.cause);
    }
    let cause = volume.get_store().get_last_error().or_else(|| find_task_failure(volume, "poll"));
    match (lease_error, cause) {
        (Some(error @ (Error::LeaseExpired | Error::ProtectionEnded)), Some(cause)) => {
            Some(format!("{error} ({cause})"))
        }
        (error, cause) => error.map(|error| error.to_string()).or(cause),
    }
}

impl MountStatus {
    pub fn collect(
        volume: &Volume,
        role: &Role,
        open_files: usize,
        url: &str,
        shared_cache: Option<&SharedCache>,
        max_commit_age: Option<Duration>,
    ) -> Self {
        let mut status = Self::collect_for_role(volume, role, open_files, url, shared_cache);
        if matches!(status.state, MountState::Ok | MountState::Degraded)
            && let Some((max_age, age_seconds)) = max_commit_age.zip(status.last_commit_age_seconds)
            && age_seconds > max_age.as_secs_f64()
        {
            let message = format!(
                "there has been no commit for {age_seconds:.0} s, and --max-commit-age is {max_age:?}"
            );
            (status.state, status.error, status.is_healthy) =
                (MountState::Overdue, Some(message), false);
        }
        if status.is_healthy
            && let Some(message) = volume.describe_slow_disk()
        {
            (status.state, status.error) = (MountState::Degraded, Some(message));
        }
        status
    }

    fn collect_for_role(
        volume: &Volume,
        role: &Role,
        open_files: usize,
        url: &str,
        shared_cache: Option<&SharedCache>,
    ) -> Self {
        let (role_name, snapshot, error, snapshots) = match role {
            Role::Writer(directory) => {
                let writer = directory.get_writer();
                ("writer", writer.get_snapshot(), writer.check_failure().err(), None)
            }
            Role::Reader(snapshots) => {
                let error = snapshots.get_reader().get_manifest_error();
                ("reader", snapshots.get_latest_snapshot(), error, Some(snapshots))
            }
        };
        let store = volume.get_store();
        let dormant = volume.is_dormant();
        let active_snapshots = snapshots.filter(|_| !dormant);
        let freshness = active_snapshots.map(|snapshots| snapshots.get_served_freshness());
        let staleness_seconds =
            freshness.as_ref().and_then(|f| f.staleness_seconds.values().next_back().copied());
        let oldest_open = snapshots.and_then(|snapshots| snapshots.find_oldest_open_snapshot());
        let lease_error =
            active_snapshots.and_then(|snapshots| snapshots.get_reader().get_lease_error());
        let degradation = (lease_error.as_ref().map(ToString::to_string))
            .or_else(|| find_task_failure(volume, pailfs_fuse::RECOVERY_TASK_NAME))
            .or_else(|| find_task_failure(volume, pailfs_fuse::REFUSAL_TASK_NAME))
            .or_else(|| volume.find_maintenance_failure())
            .or_else(|| describe_imminent_release(oldest_open?, snapshot.get_lease_duration()));
        let outage = store.find_outage(MAX_OUTAGE_DURATION).filter(|_| snapshots.is_none());
        let is_stale = staleness_seconds.is_some_and(|seconds| seconds > MAX_STALENESS_SECONDS);
        let (state, message) = match &error {
            Some(error @ Error::Fenced(_)) => (MountState::Fenced, Some(error.to_string())),
            Some(error) => (MountState::Failed, Some(error.to_string())),
            None if is_stale => (MountState::Stale, describe_staleness(volume, role, lease_error)),
            None if outage.is_some() => (MountState::Unreachable, outage),
            None if degradation.is_some() => (MountState::Degraded, degradation),
            None => (MountState::Ok, None),
        };
        let commit_age = snapshots.map_or(volume.get_commit_age(), |set| set.get_latest_age());
        let (leases, lease_listing_age) = volume.get_known_leases();
        let mut task_errors = volume.get_task_errors();
        let mut volume_status = VolumeStatus::new(url, snapshot.get_manifest(), role.list_files());
        if let Some(freshness) = freshness.as_ref().filter(|freshness| !freshness.reachable) {
            volume_status.version = volume_status.version.min(freshness.version);
        }
        Self {
            role: role_name.to_owned(),
            pid: std::process::id(),
            state,
            error: message,
            is_healthy: state == MountState::Ok,
            fenced_by_epoch: error.as_ref().and_then(find_fencing_epoch),
            dormant,
            staleness_seconds,
            lease_remaining_seconds: freshness.and_then(|f| f.lease_remaining_seconds),
            oldest_open_snapshot_age_seconds: oldest_open.map(|open| open.age.as_secs_f64()),
            last_commit_age_seconds: Some(commit_age.as_secs_f64()),
            readers: BTreeMap::new(),
            last_read_error: task_errors.remove("read").map(|error| error.message),
            open_files,
            unsynced_bytes: match role {
                Role::Writer(directory) => Some(directory.count_unsynced_bytes()),
                Role::Reader(_) => None,
            },
            volume: volume_status,
            leases,
            lease_listing_age_seconds: lease_listing_age.map(|age| age.as_secs()),
            cache: CacheStatus::new(volume.get_cache_metrics()),
            peers: shared_cache.and_then(SharedCache::get_status),
            store: store.get_metrics(),
            latencies: Latencies::collect(volume),
            task_errors,
        }
    }
}
