//! What DuckDB sees of one replica: the database file of a snapshot, and the WAL to replay next.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pailfs_client::protocol::BlockGroup;
use pailfs_client::protocol::{FileInfo, Request};
use pailfs_client::{Error, ErrorKind, Result, Snapshot};
use parking_lot::Mutex;

use super::replay_monitor::ReplayMonitor;
use crate::file_names::WAL_SUFFIX;
use crate::files::{DatabaseFiles, File};
use crate::wal::{CheckpointId, FileSource, Position, Tail};

/// Precedes the index of each later WAL of [`Tail::split_into_parts`]. See `replay/row_replay.hpp`.
const PART_SUFFIX_PREFIX: &str = ".part";

/// The files of one replica.
pub struct ReplicaFiles {
    database: String,
    /// `None` for a replica that is opened once, and never queried.
    monitor: Option<Arc<ReplayMonitor>>,
    state: Mutex<State>,
    /// See [`DatabaseFiles::take_read_ranges`].
    read_ranges: Mutex<HashSet<Range<u64>>>,
}

#[derive(Clone)]
struct State {
    /// `None` while the reader is idle.
    snapshot: Option<Arc<Snapshot>>,
    /// The version that the replica shows. `snapshot` can be a later one with the same blocks.
    version: u64,
    /// `None` if the WAL is opaque, so that DuckDB gets the WAL files as they are stored.
    position: Option<Position>,
    /// The WALs to replay in turn. Set from the staging of a replay to its end.
    parts: Option<Arc<[Arc<Tail>]>>,
    is_replaying: bool,
}

impl ReplicaFiles {
    /// Stages the whole WAL of `database` in `snapshot`, for a new replica.
    pub(crate) fn stage_open(snapshot: Arc<Snapshot>, database: &str) -> Result<Self> {
        Self::stage_monitored_open(snapshot, database, None)
    }

    /// Like [`Self::stage_open`]. A `monitor` can cancel the replays, and lets reads continue on a
    /// later snapshot of its source if theirs is lost.
    pub(super) fn stage_monitored_open(
        snapshot: Arc<Snapshot>,
        database: &str,
        monitor: Option<Arc<ReplayMonitor>>,
    ) -> Result<Self> {
        let start = CheckpointId::read(&*snapshot, database)?.into();
        let tail =
            Tail::find(get_wal_source(monitor.as_ref(), snapshot.clone()), database, &start)?;
        // A writer's trial must fail if DuckDB's own replay would.
        let state = State::stage_replay(snapshot, tail, monitor.is_some());
        let (state, read_ranges) = (Mutex::new(state), Mutex::default());
        Ok(Self { database: database.to_owned(), monitor, state, read_ranges })
    }

    /// Stages the commits up to `snapshot`. Returns false if it does not continue the replica.
    pub(super) fn stage_advance(&self, snapshot: &Arc<Snapshot>) -> Result<bool> {
        let Some(position) = self.state.lock().position.clone() else { return Ok(false) };
        let files = get_wal_source(self.monitor.as_ref(), snapshot.clone());
        let Some(tail) = Tail::find(files, &self.database, &position)? else {
            return Ok(false);
        };
        self.update_state(|state| *state = State::stage_replay(snapshot.clone(), Some(tail), true));
        Ok(true)
    }

    /// Returns the size of the staged WAL, or `None` if it is opaque.
    pub(super) fn count_staged_bytes(&self) -> Option<u64> {
        Some(self.state.lock().parts.as_ref()?.iter().map(|part| part.count_bytes()).sum())
    }

    /// Checks that DuckDB has replayed all staged bytes: it takes an entry that it cannot
    /// deserialize for the torn end of the WAL.
    pub fn finish_replay(&self, replayed_bytes: u64) -> Result<()> {
        if let Some(staged_bytes) = self.count_staged_bytes().filter(|&size| size != replayed_bytes)
        {
            let message = format!("DuckDB replayed {replayed_bytes} of {staged_bytes} WAL bytes");
            return Err(Error::new(ErrorKind::Storage, message));
        }
        self.update_state(|state| (state.parts, state.is_replaying) = (None, false));
        Ok(())
    }

    /// Returns the checkpoint under which the replica can advance, if it can.
    pub(super) fn get_checkpoint(&self) -> Option<CheckpointId> {
        self.state.lock().position.as_ref().map(|position| position.checkpoint.clone())
    }

    /// Returns the snapshot of the replica's version, unless it has been released or replaced.
    pub(super) fn get_exact_snapshot(&self) -> Option<Arc<Snapshot>> {
        let state = self.state.lock();
        state.snapshot.clone().filter(|snapshot| snapshot.get_info().version == state.version)
    }

    /// The replica cannot be read until it advances.
    pub(super) fn release_snapshot(&self) {
        self.update_state(|state| state.snapshot = None);
    }

    /// Drops the old state outside the lock, because releasing a snapshot waits for the daemon.
    fn update_state(&self, update: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        let old_state = state.clone();
        update(&mut state);
        drop(state);
        drop(old_state);
    }

    fn find_file(&self, suffix: &str) -> Result<(Arc<Snapshot>, Option<FileInfo>)> {
        let snapshot = self.state.lock().snapshot.clone().ok_or_else(|| {
            Error::new(ErrorKind::SnapshotExpired, "the reader was idle, and has released it")
        })?;
        let file = snapshot.find_file(&format!("{}{suffix}", self.database)).cloned();
        Ok((snapshot, file))
    }

    /// Moves to the daemon's latest snapshot, if that has the blocks of the replica's version.
    /// This lets running queries survive the end of their lease. Returns whether it moved.
    fn recover_snapshot(&self) -> Result<bool> {
        let State { version, position, is_replaying, .. } = self.state.lock().clone();
        let Some(ReplayMonitor { source, .. }) = self.monitor.as_deref().filter(|_| !is_replaying)
        else {
            return Ok(false);
        };
        source
            .request_freshness(&Request::Poll { min_version: 0, max_staleness: Duration::MAX })?;
        let snapshot = source.open_snapshot()?;
        let has_same_blocks = match position {
            _ if snapshot.get_info().version == version => true,
            Some(position) => Tail::find(snapshot.clone(), &self.database, &position)?.is_some(),
            None => false,
        };
        if has_same_blocks {
            self.update_state(|state| state.snapshot = Some(snapshot));
        }
        Ok(has_same_blocks)
    }
}

fn get_wal_source(
    monitor: Option<&Arc<ReplayMonitor>>,
    snapshot: Arc<Snapshot>,
) -> Arc<dyn FileSource> {
    match monitor {
        Some(monitor) => monitor.monitor_snapshot(snapshot),
        None => snapshot,
    }
}

impl State {
    fn stage_replay(snapshot: Arc<Snapshot>, tail: Option<Tail>, should_split: bool) -> Self {
        let split_tail =
            |tail: Tail| if should_split { tail.split_into_parts() } else { vec![tail] };
        Self {
            version: snapshot.get_info().version,
            snapshot: Some(snapshot),
            position: tail.as_ref().map(|tail| tail.end.clone()),
            parts: tail.map(|tail| split_tail(tail).into_iter().map(Arc::new).collect()),
            is_replaying: true,
        }
    }
}

impl DatabaseFiles for ReplicaFiles {
    fn open_file(self: Arc<Self>, suffix: &str, _: bool) -> Result<Option<Box<dyn File>>> {
        let State { position, parts, .. } = self.state.lock().clone();
        if (position.is_some() && !suffix.is_empty()) || suffix.starts_with(PART_SUFFIX_PREFIX) {
            let index = match suffix.strip_prefix(PART_SUFFIX_PREFIX) {
                Some(digits) => digits.parse().ok(),
                None => (suffix == WAL_SUFFIX).then_some(0),
            };
            let part =
                index.zip(parts).and_then(|(index, parts)| parts.get::<usize>(index).cloned());
            return Ok(part.filter(|part| part.count_bytes() > 0).map(|part| Box::new(part) as _));
        }
        let file = SnapshotFile { files: self.clone(), suffix: suffix.to_owned() };
        Ok(self.find_file(suffix)?.1.map(|_| Box::new(file) as _))
    }

    fn retain_blocks(&self, group: &BlockGroup, offsets: &[u64]) -> Result<()> {
        let (snapshot, file) = self.find_file("")?;
        file.map_or(Ok(()), |file| snapshot.retain_blocks(&file, group, offsets))
    }

    fn digest_blocks(&self, block_bytes: u32, offsets: &[u64]) -> Option<Vec<u128>> {
        let (snapshot, file) = self.find_file("").ok()?;
        snapshot.digest_blocks(&file?, block_bytes, offsets).ok()
    }

    fn take_read_ranges(&self) -> Vec<Range<u64>> {
        let ranges = std::mem::take(&mut *self.read_ranges.lock());
        ranges.into_iter().collect()
    }

    fn find_checkpoint(&self) -> Option<CheckpointId> {
        self.get_checkpoint()
    }

    fn prefetch_scan(&self, scan_id: u64, offsets: &[u64]) -> Result<()> {
        let (snapshot, file) = self.find_file("")?;
        file.map_or(Ok(()), |file| snapshot.prefetch_scan(&file, scan_id, offsets))
    }

    fn prefetch_lookup(&self, offsets: &[u64]) -> Result<()> {
        let (snapshot, file) = self.find_file("")?;
        file.map_or(Ok(()), |file| snapshot.prefetch_lookup(&file, offsets))
    }
}

/// A file of whichever snapshot the replica has: a bulk commit adds blocks to the database file.
struct SnapshotFile {
    files: Arc<ReplicaFiles>,
    suffix: String,
}

impl SnapshotFile {
    fn locate_file(&self) -> Result<(Arc<Snapshot>, FileInfo)> {
        let (snapshot, file) = self.files.find_file(&self.suffix)?;
        let describe_absence = || {
            let name = format!("{}{}", self.files.database, self.suffix);
            Error::new(ErrorKind::Storage, format!("the snapshot has no file '{name}'"))
        };
        Ok((snapshot, file.ok_or_else(describe_absence)?))
    }
}

impl File for SnapshotFile {
    fn get_size(&self) -> Result<u64> {
        Ok(self.locate_file()?.1.size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let mut read = || {
            let (snapshot, file) = self.locate_file()?;
            if self.suffix.is_empty() {
                snapshot.read_at(&file, offset, buffer)?;
                self.files.read_ranges.lock().insert(offset..offset + buffer.len() as u64);
                return Ok(());
            }
            get_wal_source(self.files.monitor.as_ref(), snapshot).read_at(&file, offset, buffer)
        };
        match read() {
            Err(Error { kind: ErrorKind::Disconnected | ErrorKind::SnapshotExpired, .. })
                if self.files.recover_snapshot()? =>
            {
                read()
            }
            result => result,
        }
    }
}
