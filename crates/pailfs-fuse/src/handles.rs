//! Open files and directories.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use fuser::{Errno, FileHandle, FopenFlags, INodeNo, OpenAccMode};
use pailfs_duckdb::file_names::is_wal_name;
use pailfs_engine::FileId;
use pailfs_vfs::{Client, FileRecord, SnapshotDirectory, WritableFile};
use tokio::time::{Instant, sleep};

use crate::error::FuseResult;
use crate::inodes::{ControlFile, Node};
use crate::wal_recovery::OpenRequest;
use crate::{Mount, Role};

/// The disk caches on a full disk free a tenth of it about once a second.
const SPACE_TIMEOUT: Duration = Duration::from_secs(5);
const SPACE_RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub(crate) enum Handle {
    /// The entries at the time of the open, so that offsets stay valid.
    Directory(Arc<[(String, Node)]>),
    /// The content at the time of the open.
    Control(ControlFile, Bytes),
    Writable(WritableFile),
    /// Keeps the snapshot retained.
    Snapshot(FileRecord, Arc<SnapshotDirectory>),
    Spill(Arc<File>),
}

impl Handle {
    fn get_open_flags(&self, is_replay: bool) -> FopenFlags {
        match self {
            // A replay reads 4 KiB at a time, so it uses the page cache, which each open empties.
            Self::Writable(_) if is_replay => FopenFlags::empty(),
            // DuckDB reads a WAL twice, 4 KiB at a time. All of it is needed, so read-ahead helps.
            Self::Snapshot(file, directory) if directory.is_wal(file) => {
                FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH
            }
            // With the page cache, the kernel would read ahead into blocks that no one needs, and
            // a read would wait for them. See journal/prefetch.md.
            Self::Snapshot(..) => FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_NOFLUSH,
            // The page cache would split a block's write, and let a sync publish a part of it.
            _ => FopenFlags::FOPEN_DIRECT_IO,
        }
    }
}

impl Mount {
    pub(crate) fn insert_handle(&self, handle: Handle) -> FuseResult<FileHandle> {
        self.count_open(&handle)?;
        let number = self.next_handle.fetch_add(1, Relaxed);
        self.handles.lock().insert(number, handle);
        Ok(FileHandle(number))
    }

    /// Opens the file `inode` for a client, and chooses how the kernel caches it.
    pub(crate) async fn open_handle(
        &self,
        inode: INodeNo,
        access_mode: OpenAccMode,
        thread_id: u32,
    ) -> FuseResult<(FileHandle, FopenFlags)> {
        let is_writing = access_mode != OpenAccMode::O_RDONLY;
        let node = self.inodes.lock().get_node(inode)?;
        let (mut _guard, mut is_unrecovered, mut is_replay) = (None, false, false);
        let mut writer_request = None;
        if let (Role::Writer(directory), Node::WriterFile(file_id)) = (self.get_role(), node)
            && let Some(file_name) = directory.find_name(file_id)
        {
            let request = OpenRequest { directory, file_name, access_mode, thread_id };
            let (guard, has_wal) = self.prepare_open(&request).await?;
            (_guard, is_unrecovered) = (Some(guard), has_wal);
            // A read-only client replays a WAL that could not be recovered.
            is_replay =
                !is_writing && is_wal_name(&request.file_name) && !self.is_file_open(file_id);
            writer_request = Some(request);
        }
        let record_reported_version = || {
            if let (Node::Control(_), Role::Reader(snapshots)) = (node, self.get_role()) {
                snapshots.record_reported_version();
            }
        };
        // While the content is rendered, an outage can lower its version and a poll can raise it.
        record_reported_version();
        let handle = self.open_file(inode, is_writing).await?;
        record_reported_version();
        let number = self.insert_handle(handle.clone())?;
        if let (Node::WriterFile(file_id), OpenAccMode::O_RDWR) = (node, access_mode) {
            self.read_write_handles.record_open(number, file_id, thread_id, is_unrecovered);
        }
        if is_writing && matches!(handle, Handle::Writable(_)) {
            self.openers.record_open(number, thread_id);
        }
        // Outside the PID namespace, a health check has the thread id of every DuckDB.
        if !matches!(handle, Handle::Control(..)) {
            self.release_guard.record_open(number, access_mode, thread_id);
        }
        if let Some(request) = &writer_request {
            self.header_guard.record_open(number, &request.file_name, thread_id);
        } else if let Some(name) = self.find_guarded_snapshot_name(&handle, thread_id) {
            self.header_guard.record_open(number, &name, thread_id);
        }
        let result = match writer_request {
            Some(request) if is_writing => self.guard_handle(number, &request).await,
            _ => self.guard_replay(number, &handle, thread_id).await,
        };
        result.inspect_err(|_| self.release_handle(number))?;
        self.update_attach_marker();
        let mut flags = handle.get_open_flags(is_replay);
        if !is_writing && matches!(handle, Handle::Writable(_)) {
            // A reader's close must not publish the first part of a copy that is still running.
            flags |= FopenFlags::FOPEN_NOFLUSH;
        }
        Ok((number, flags))
    }

    /// Whether a writer's file `file_id` has a handle.
    pub(crate) fn is_file_open(&self, file_id: FileId) -> bool {
        let handles = self.handles.lock();
        handles.values().any(
            |handle| matches!(handle, Handle::Writable(file) if file.get_record().id == file_id),
        )
    }

    pub(crate) fn get_handle(&self, number: FileHandle) -> FuseResult<Handle> {
        Ok(self.handles.lock().get(&number.0).ok_or(Errno::EBADF)?.clone())
    }

    pub(crate) fn release_handle(&self, number: FileHandle) {
        self.openers.record_release(number);
        self.read_write_handles.record_release(number);
        self.read_handles.record_release(number);
        self.guarded_handles.record_release(number);
        self.header_guard.record_release(number);
        self.release_guard.record_release(number);
        self.update_attach_marker();
        let handle = self.handles.lock().remove(&number.0);
        handle.inspect(|handle| self.count_release(handle));
    }

    pub(crate) async fn open_file(&self, number: INodeNo, is_writing: bool) -> FuseResult<Handle> {
        let node = self.inodes.lock().get_node(number)?;
        Ok(match (node, self.get_role()) {
            (Node::WriterFile(file_id), Role::Writer(directory)) => {
                Handle::Writable(directory.open_file(file_id)?)
            }
            (Node::SpillFile(id), _) => {
                let spill = self.spill.lock();
                if is_writing && spill.is_used_by_unknown_process(id) {
                    tracing::warn!(
                        "refused to share a spill file between clients outside the mount's PID \
                         namespace; give each its own temp_directory"
                    );
                    return Err(Errno::EBUSY.into());
                }
                Handle::Spill(spill.get_file(id)?)
            }
            (Node::Control(ControlFile::Shutdown), _) if is_writing => {
                let error = self.shut_down_on_request().await?.err().unwrap_or_default();
                Handle::Control(ControlFile::Shutdown, error.into())
            }
            _ if is_writing => return Err(Errno::EROFS.into()),
            (Node::SnapshotFile(version, file), Role::Reader(snapshots)) => {
                Handle::Snapshot(file, self.record_read_error(snapshots.get_snapshot(version))?)
            }
            (Node::Control(file @ ControlFile::Status), _) => {
                Handle::Control(file, (self.config.render_status)(self).into())
            }
            (Node::Control(file @ ControlFile::Freshness), Role::Reader(snapshots)) => {
                snapshots.get_reader().record_activity();
                // The client may open the version that it reads here.
                snapshots.get_latest();
                let content = serde_json::to_vec(&snapshots.get_served_freshness());
                Handle::Control(file, content.map_err(io::Error::from)?.into())
            }
            _ => return Err(Errno::EACCES.into()),
        })
    }

    pub(crate) async fn read_file(
        &self,
        handle: Handle,
        offset: u64,
        length: usize,
        client: Client,
    ) -> FuseResult<Vec<Bytes>> {
        if let Handle::Snapshot(record, directory) = &handle
            && let Some(file) = self.recovered_snapshots.find_file(directory.version, record.id)
        {
            let result = file.read_at(offset, length, client).await;
            if result.is_err() {
                self.get_volume().record_outcome("read", &result);
            }
            return result.map_err(|_| Errno::EIO.into());
        }
        match handle {
            Handle::Snapshot(file, directory) => Ok(self.record_read_error(
                directory.read_for_client(&file, offset, length, client).await,
            )?),
            Handle::Writable(file) => {
                Ok(self.record_read_error(file.read_confirmed_at(offset, length, client).await)?)
            }
            Handle::Control(_, content) => {
                let start = content.len().min(offset as usize);
                Ok(vec![content.slice(start..content.len().min(start + length))])
            }
            Handle::Spill(file) => {
                let mut buffer = vec![0; length];
                let read_length = file.read_at(&mut buffer, offset)?;
                buffer.truncate(read_length);
                Ok(vec![buffer.into()])
            }
            Handle::Directory(_) => Err(Errno::EISDIR.into()),
        }
    }
}

impl Handle {
    pub async fn write_at(&self, offset: u64, data: Bytes) -> FuseResult<()> {
        match self {
            Self::Writable(file) => Ok(file.write_at(offset, data).await?),
            Self::Spill(file) => Ok(write_spill(file, &data, offset).await?),
            _ => Err(Errno::EBADF.into()),
        }
    }

    pub async fn set_size(&self, size: u64) -> FuseResult<()> {
        match self {
            Self::Writable(file) => Ok(file.set_size(size).await?),
            Self::Spill(file) => Ok(file.set_len(size)?),
            _ => Err(Errno::EROFS.into()),
        }
    }

    pub async fn flush(&self) -> FuseResult<()> {
        let Self::Writable(file) = self else { return Ok(()) };
        Ok(file.flush().await?)
    }
}

/// Writes to a spill file. On a full disk, waits up to [`SPACE_TIMEOUT`] for the caches to shrink.
async fn write_spill(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    let deadline = Instant::now() + SPACE_TIMEOUT;
    loop {
        match file.write_all_at(data, offset) {
            Err(error) if error.kind() == ErrorKind::StorageFull && Instant::now() < deadline => {
                sleep(SPACE_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}
