//! Shares the chunk cache with the other daemons of a group. See journal/shared-cache.md.
//!
//! A file's chunks are owned in runs of consecutive indexes. A run is usually adjacent in its log
//! object, so its download is one or two requests, and compaction does not change its owners.
//! Write-ahead logs and file headers are not shared: every reader needs them as soon as they exist.

mod cpu_load;
mod notices;
mod owner;
mod preload;
mod share;
mod source;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use owner::Owner;
use pailfs_duckdb::file_names::is_wal_name;
use pailfs_engine::format::{Format, Manifest};
use pailfs_engine::{ChunkKey, Error, Snapshot, Volume};
use pailfs_peer::{GroupConfig, GroupStatus, PeerGroup};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use share::Share;
pub use share::ShareStatus;
use source::Source;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{FileRecord, Namespace, Role, SnapshotSet};

const LONG_RUN_CHUNK_COUNT: u64 = 16;
/// The first 8 GiB of a file have short runs. With few runs for each member, the shares differ so
/// much that some second copies do not fit.
const SHORT_RUN_CHUNK_COUNT: u64 = 4;
const FIRST_LONG_RUN_INDEX: u64 = 32 << 10;
/// How often an owner looks for a new snapshot and for new members.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A reader whose manifest is missing for this long leaves its group.
const MISSING_MANIFEST_TIMEOUT: Duration = Duration::from_secs(15);

/// What a daemon knows about its group and its share.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The members and the counters.
    #[serde(flatten)]
    pub group: GroupStatus,
    /// The progress of the preload.
    #[serde(flatten)]
    pub share: ShareStatus,
}

/// A daemon's part in a shared cache.
pub struct SharedCache {
    volume: Arc<Volume>,
    config: GroupConfig,
    owner: Arc<Owner>,
    source: OnceLock<Arc<Source>>,
    /// False while `source` uses the membership of another open of the same URL in this daemon.
    is_member: AtomicBool,
    share_status: Mutex<ShareStatus>,
    shutdown: CancellationToken,
}

/// Returns the indexes of the run that has the chunk `index`.
fn find_run(index: u64) -> Range<u64> {
    let chunk_count =
        if index < FIRST_LONG_RUN_INDEX { SHORT_RUN_CHUNK_COUNT } else { LONG_RUN_CHUNK_COUNT };
    let start = index - index % chunk_count;
    start..start.saturating_add(chunk_count)
}

/// Returns what distinguishes the runs of one volume, so that small volumes have different owners. The
/// members of a volume in an older format can be of a release without a salt.
fn get_run_salt(manifest: &Manifest) -> u64 {
    if manifest.get_format() > Format::V2 { manifest.volume_id.0 } else { 0 }
}

fn get_run_id(salt: u64, key: ChunkKey) -> u128 {
    u128::from(key.file_id.0 ^ salt) << 64 | u128::from(find_run(key.index).start)
}

fn list_shared_files(namespace: &Namespace) -> Vec<FileRecord> {
    namespace.files.iter().filter(|(name, _)| !is_wal_name(name)).map(|(_, &file)| file).collect()
}

/// Returns the chunks that the last checkpoint of each file in `namespace` has written.
fn list_checkpoint_keys(namespace: &Namespace) -> impl Iterator<Item = ChunkKey> {
    namespace.hints.iter().flat_map(|(&file_id, hints)| {
        let indexes = hints.written.list_indexes().filter(|&index| index > 0);
        indexes.map(move |index| ChunkKey { file_id, index })
    })
}

/// Returns the latest snapshot of `role`, or `None` if it has permanently stopped advancing.
fn find_current_snapshot(role: &Role) -> Option<Snapshot> {
    match role {
        Role::Writer(directory) => {
            let writer = directory.get_writer();
            writer.check_failure().is_ok().then(|| writer.get_snapshot())
        }
        Role::Reader(snapshots) => {
            let (reader, latest) = (snapshots.get_reader(), snapshots.get_latest_snapshot());
            let staleness =
                latest.get_volume().get_time().saturating_sub(reader.get_head().confirmed_at);
            let is_replaced = matches!(reader.get_manifest_error(), Some(Error::VolumeReplaced(_)));
            (!is_replaced || staleness < MISSING_MANIFEST_TIMEOUT).then_some(latest)
        }
    }
}

impl SharedCache {
    /// Sends no request until [`SharedCache::start_sharing`].
    pub fn new(volume: &Arc<Volume>, config: GroupConfig) -> Arc<Self> {
        Arc::new(Self {
            volume: volume.clone(),
            config,
            owner: Arc::new(Owner::new(volume)),
            source: OnceLock::new(),
            is_member: AtomicBool::new(false),
            share_status: Mutex::default(),
            shutdown: CancellationToken::new(),
        })
    }

    /// Joins the group once `get_role` returns a role: a record under the URL of a volume that does
    /// not exist yet would prevent its creation. Leaves it when that role stops advancing.
    pub fn start_sharing(self: &Arc<Self>, get_role: impl Fn() -> Option<Role> + Send + 'static) {
        let role = get_role();
        self.owner.set_role(role.clone());
        role.as_ref()
            .and_then(find_current_snapshot)
            .and_then(|snapshot| self.join_once(&snapshot));
        let cache = self.clone();
        self.volume.spawn_task(&self.shutdown, async move {
            let (mut share, mut notice_task) = (Share::default(), None);
            loop {
                let role = get_role();
                cache.owner.set_role(role.clone());
                match (&role, cache.source.get()) {
                    (Some(Role::Reader(snapshots)), Some(source)) => {
                        let group = source.get_group();
                        notice_task.take_if(|(task_group, _)| !Arc::ptr_eq(task_group, &group));
                        notice_task.get_or_insert_with(|| {
                            (group.clone(), cache.start_notices(group, snapshots))
                        });
                    }
                    _ => notice_task = None,
                }
                let has_more_work = match role.as_ref().map(find_current_snapshot) {
                    None => false,
                    Some(None) => return cache.leave_group().await,
                    Some(Some(snapshot)) => {
                        let outcome = cache.maintain_share(&mut share, &snapshot).await;
                        cache.volume.record_outcome("peer_preload", &outcome);
                        outcome.unwrap_or(false)
                    }
                };
                if !has_more_work {
                    sleep(CHECK_INTERVAL).await;
                }
            }
        });
    }

    /// Exchanges notices until the result is dropped.
    fn start_notices(&self, group: Arc<PeerGroup>, snapshots: &Arc<SnapshotSet>) -> DropGuard {
        let (snapshots, end) = (snapshots.clone(), CancellationToken::new());
        let task = async move { notices::exchange_notices(&group, &snapshots).await };
        self.volume.spawn_task(&end, task);
        end.drop_guard()
    }

    /// Joins the group, or uses the membership of another open of the same URL in this daemon until that
    /// one leaves. Returns `None` while it is leaving.
    fn join_once(&self, snapshot: &Snapshot) -> Option<&Arc<Source>> {
        if let Some(source) = self.source.get()
            && (self.is_member.load(Relaxed) || !source.get_group().has_ended())
        {
            return Some(source);
        }
        let volume = self.volume.clone();
        let own_group = PeerGroup::join_group(&self.config, self.owner.clone(), move |outcome| {
            volume.record_outcome("peer_membership", outcome);
        });
        let is_member = own_group.is_some();
        let group = own_group.or_else(|| PeerGroup::find_group(&self.config))?;
        if !is_member && !self.owner.has_stored_version() {
            group.add_cache(Arc::downgrade(&self.owner) as Weak<_>);
        }
        let create_source = || Arc::new(Source::new(group.clone(), snapshot.get_manifest()));
        let source = self.source.get_or_init(create_source);
        source.set_group(group);
        self.is_member.store(is_member, Relaxed);
        self.volume.set_peer_source(source);
        Some(source)
    }

    /// Follows `snapshot` and the members, and preloads one batch. Returns whether more remain.
    async fn maintain_share(
        &self,
        share: &mut Share,
        snapshot: &Snapshot,
    ) -> pailfs_engine::Result<bool> {
        let Some(source) = self.join_once(snapshot) else { return Ok(false) };
        // The share of an earlier version would displace that of the member's version.
        if !self.is_member.load(Relaxed) && self.owner.has_stored_version() {
            return Ok(false);
        }
        let files = list_shared_files(&Namespace::decode(snapshot.get_manifest())?);
        snapshot.check_lease()?;
        share.update_selection(snapshot, files, source).await?;
        *self.share_status.lock() = share.get_status();
        share.preload_batch(snapshot, self.owner.has_requests()).await
    }

    /// Returns `None` before the group is joined.
    pub fn get_status(&self) -> Option<PeerStatus> {
        let group = self.source.get()?.get_group().get_status();
        Some(PeerStatus { group, share: *self.share_status.lock() })
    }

    /// Stops preloading and serving, and deletes this daemon's record.
    pub async fn stop_sharing(&self) {
        self.shutdown.cancel();
        self.leave_group().await;
    }

    async fn leave_group(&self) {
        self.owner.set_role(None);
        if let Some(source) = self.source.get().filter(|_| self.is_member.load(Relaxed)) {
            source.get_group().leave_group().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_are_adjacent_where_their_length_changes() {
        let limit = FIRST_LONG_RUN_INDEX;
        let runs = [0, 5, limit - 1, limit, limit + 15].map(find_run);
        assert_eq!(runs, [0..4, 4..8, limit - 4..limit, limit..limit + 16, limit..limit + 16]);
    }
}
