//! The requests of a reader.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pailfs_client::protocol::{BlockGroup, FileInfo, Freshness, SnapshotInfo, SnapshotSource};
use pailfs_client::{Error, ErrorKind, Result};
use pailfs_engine::{OutageEvidence, ReopenSource, Version};
use pailfs_vfs::{FileRecord, GroupKind, GroupPart, Role, SnapshotDirectory, SnapshotSet};
use tokio::time::timeout;

use crate::Server;
use crate::error::{convert_error, describe_invalid_request};
use crate::session::{Handle, Session};

/// A client's report of an outage is valid for a second, so it must be renewed sooner.
const CHANGE_TIMEOUT: Duration = Duration::from_millis(500);

/// Adopts the newest known version within `max_staleness`, unless the store is unreachable.
async fn adopt_latest(snapshots: &SnapshotSet, max_staleness: Duration) -> Result<u64> {
    snapshots.get_reader().record_activity();
    // The client compares `failed_poll_age` with the arrival of each of its requests.
    let result =
        snapshots.wait_for_snapshot_or_outage(max_staleness, OutageEvidence::RecentPolls).await;
    if let Err(pailfs_vfs::Error::Engine(pailfs_engine::Error::Store(cause))) = &result {
        let message = format!("cannot read the newest version: {cause}");
        return Err(Error::new(ErrorKind::StaleSnapshot, message));
    }
    match result.map_err(convert_error) {
        Err(Error { kind: ErrorKind::SnapshotExpired, message }) => {
            Err(Error::new(ErrorKind::StaleSnapshot, message))
        }
        Err(Error { message, .. }) if snapshots.get_reader().is_series_replaced() => {
            Err(Error::new(ErrorKind::SeriesReplaced, message))
        }
        result => Ok(result?.version.0),
    }
}

fn report_freshness(server: &Server, snapshots: &SnapshotSet, arrived_at: Duration) -> Freshness {
    let failed_poll_time = snapshots.get_reader().get_failed_poll_time();
    let follower_outage = snapshots.find_follower_outage();
    let now = server.config.volume.get_time();
    let (freshness, directory) = loop {
        let (freshness, directory) = (snapshots.get_freshness(), snapshots.get_latest());
        if freshness.version == directory.version {
            break (freshness, directory);
        }
    };
    let latest = snapshots.get_latest_snapshot();
    let staleness = freshness.staleness_seconds.iter();
    Freshness {
        volume_id: latest.get_manifest().volume_id.0,
        version: freshness.version.0,
        series_id: directory.series_id,
        first_version: (!directory.is_replacing_series()).then_some(directory.first_version.0),
        is_awaiting_first_copy: snapshots.is_awaiting_first_copy(),
        is_reachable: snapshots.get_reader().is_store_reachable(),
        failure_duration: snapshots.get_reader().get_failure_duration(),
        has_outage: snapshots.get_reader().has_outage(),
        follower_outage_age: follower_outage.map(|outage| now - outage.polled_at),
        failed_poll_age: failed_poll_time.map(|time| now - time),
        staleness: staleness
            .map(|(version, &seconds)| (version.0, Duration::from_secs_f64(seconds)))
            .collect(),
        lease_remaining: freshness.lease_remaining_seconds.map(Duration::from_secs_f64),
        lease_slack: latest.get_lease_slack(),
        lease_duration: latest.get_lease_duration(),
        elapsed: now - arrived_at,
    }
}

pub(crate) async fn wait_for_change(server: &Server, version: u64) -> Result<Freshness> {
    let (arrived_at, snapshots) = (server.config.volume.get_time(), server.get_snapshots()?);
    let mut heads = snapshots.get_reader().subscribe();
    let wait = async {
        // Also returns after a poll that only confirms `version`, which lowers its staleness.
        if adopt_latest(&snapshots, Duration::MAX).await? == version
            && heads.changed().await.is_ok()
        {
            adopt_latest(&snapshots, Duration::MAX).await?;
        }
        Ok(())
    };
    timeout(CHANGE_TIMEOUT, wait).await.unwrap_or(Ok(()))?;
    Ok(report_freshness(server, &snapshots, arrived_at))
}

pub(crate) async fn poll_bucket(
    server: &Server,
    min_version: u64,
    max_staleness: Duration,
) -> Result<Freshness> {
    let (arrived_at, snapshots) = (server.config.volume.get_time(), server.get_snapshots()?);
    let is_too_old = !snapshots.get_latest().has_version(min_version);
    adopt_latest(&snapshots, if is_too_old { Duration::ZERO } else { max_staleness }).await?;
    loop {
        let latest = snapshots.get_latest();
        let freshness = report_freshness(server, &snapshots, arrived_at);
        // The client relies on this check for exactly the version of the report.
        if freshness.version == latest.version.0 {
            let refusal = latest.describe_missing_source_version(min_version);
            return refusal
                .map_or(Ok(freshness), |cause| Err(Error::new(ErrorKind::StaleSnapshot, cause)));
        }
    }
}

pub(crate) async fn wait_for_preloads(server: &Server, max_wait: Duration) -> Result<bool> {
    Ok(timeout(max_wait, server.get_snapshots()?.wait_for_preloads()).await.is_ok())
}

pub(crate) fn describe_file((name, file): (&String, &FileRecord)) -> FileInfo {
    FileInfo { name: name.clone(), id: file.id.0, size: file.size }
}

pub(crate) fn open_snapshot(server: &Server, session: &Session) -> Result<Option<SnapshotInfo>> {
    let Some(Role::Reader(snapshots)) = server.get_role() else { return Ok(None) };
    // Unlike `get_latest` alone, this checks the lease.
    let directory =
        snapshots.get_snapshot(snapshots.get_latest().version).map_err(convert_error)?;
    insert_snapshot(server, session, directory).map(Some)
}

pub(crate) fn open_used_snapshot(
    server: &Server,
    session: &Session,
    end_version: u64,
) -> Result<Option<SnapshotInfo>> {
    let snapshots = server.get_snapshots()?;
    let Some(version) = snapshots.find_used_version(Version(end_version)) else { return Ok(None) };
    let directory = snapshots.get_snapshot(version).map_err(convert_error)?;
    insert_snapshot(server, session, directory).map(Some)
}

pub(crate) fn record_outage(server: &Server, unreachable_until: Duration) -> Result<()> {
    server.get_snapshots().map(|snapshots| snapshots.record_outage(unreachable_until))
}

pub(crate) async fn reopen_snapshot(
    server: &Server,
    session: &Session,
    version: u64,
    source: &SnapshotSource,
) -> Result<SnapshotInfo> {
    let snapshots = server.get_snapshots()?;
    let reopen_source = convert_source(source);
    let SnapshotSource { confirmed_at, superseded_at, .. } = *source;
    let directory =
        snapshots.reopen_snapshot(Version(version), &reopen_source, confirmed_at, superseded_at);
    insert_snapshot(server, session, directory.await.map_err(convert_error)?)
}

/// Returns `source` in the engine's terms.
pub fn convert_source(source: &SnapshotSource) -> ReopenSource<'_> {
    let SnapshotSource { ref manifest, lease_id, lease_ends_at, .. } = *source;
    ReopenSource { encoded_manifest: manifest, lease_id, lease_ends_at }
}

/// Returns the source of the snapshot `handle`, without a manifest if that has `known_version`.
pub(crate) fn refresh_source(
    server: &Server,
    session: &Session,
    handle: u64,
    known_version: u64,
) -> Result<SnapshotSource> {
    let (directory, now) = (session.get_snapshot(handle)?, server.config.volume.get_time());
    let (snapshot, token) = directory.pin_manifest().map_err(convert_error)?;
    let manifest_version = token.0;
    session.add_manifest_token(handle, token, known_version);
    let snapshots = server.get_snapshots()?;
    Ok(SnapshotSource {
        manifest: if manifest_version == known_version {
            Bytes::new()
        } else {
            snapshot.encode_manifest()
        },
        manifest_version,
        lease_id: snapshot.get_lease_id().unwrap_or_default(),
        lease_ends_at: now + snapshot.get_lease_remaining().unwrap_or_default(),
        confirmed_at: snapshots.find_confirmation_time(directory.version).unwrap_or_default(),
        superseded_at: snapshots.find_supersession_time(directory.version),
    })
}

fn insert_snapshot(
    server: &Server,
    session: &Session,
    directory: Arc<SnapshotDirectory>,
) -> Result<SnapshotInfo> {
    // A volume that became dormant during a slow reopen would release the lease of `directory`.
    server.config.volume.record_use();
    let snapshot = directory.get_snapshot().map_err(convert_error)?;
    let manifest = snapshot.get_manifest();
    let (writer_id, is_writer_exact) = manifest.find_author();
    let handle = session.insert_handle(Handle::Snapshot(directory.clone()));
    Ok(SnapshotInfo {
        volume_id: manifest.volume_id.0,
        version: directory.version.0,
        series_id: directory.series_id,
        writer_id: writer_id.0,
        is_writer_exact,
        files: directory.namespace.files.iter().map(describe_file).collect(),
        source: refresh_source(server, session, handle, 0)?,
        handle,
    })
}

pub(crate) fn find_file(snapshot: &SnapshotDirectory, file_id: u64) -> Result<&FileRecord> {
    let file = snapshot.namespace.files.values().find(|file| file.id.0 == file_id);
    file.ok_or_else(|| {
        describe_invalid_request(format!("snapshot {} has no file {file_id}", snapshot.version))
    })
}

pub(crate) fn retain_blocks(
    session: &Session,
    handle: u64,
    file_id: u64,
    group: BlockGroup,
    (position, total_count): (usize, usize),
    offsets: &[u64],
) -> Result<bool> {
    let snapshot = session.get_snapshot(handle)?;
    let file = find_file(&snapshot, file_id)?;
    let kind = if group.is_index { GroupKind::Index } else { GroupKind::Column };
    let indexes = offsets.iter().map(|&offset| file.grid.find_index(offset)).collect();
    let part =
        GroupPart { kind, table: group.table, name: group.name, position, total_count, indexes };
    snapshot.retain_chunks(file, part).map_err(convert_error)
}

pub(crate) async fn digest_prefix(
    session: &Session,
    handle: u64,
    file_id: u64,
    length: u64,
) -> Result<u128> {
    let snapshot = session.get_snapshot(handle)?;
    snapshot.digest_prefix(find_file(&snapshot, file_id)?, length).await.map_err(convert_error)
}

pub(crate) async fn digest_blocks(
    session: &Session,
    handle: u64,
    file_id: u64,
    block_bytes: u32,
    offsets: &[u64],
) -> Result<Vec<u128>> {
    let snapshot = session.get_snapshot(handle)?;
    let file = find_file(&snapshot, file_id)?;
    snapshot.digest_blocks(file, block_bytes, offsets).await.map_err(convert_error)
}
