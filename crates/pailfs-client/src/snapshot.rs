//! A reader's calls: freshness, and the files of a retained snapshot.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use pailfs_clock::read_clock;
use parking_lot::Mutex;

use crate::protocol::{
    BlockGroup, FileInfo, Freshness, Request, ScannedFile, SnapshotInfo, SnapshotSource,
};
use crate::recent_reads::RecentReads;
use crate::{Error, ErrorKind, Result, Session};

/// The number of times that one call reopens its snapshot, if each daemon exits before it answers.
/// It ends a call that itself crashes every daemon.
const MAX_REOPEN_COUNT: usize = 20;

/// Keeps a [`Request::RetainBlocks`] below the limit on a message.
const MAX_RETAINED_OFFSET_COUNT: usize = 64 << 10;

/// A [`Freshness`], placed on this process's clock.
pub struct FreshnessReport {
    /// The daemon's reply.
    pub freshness: Freshness,
    /// A [`read_clock`] time at or before the measurement, so that a reply that was delayed, or
    /// that a paused process handles late, never makes old data look fresh.
    pub measured_at: Duration,
}

/// Returns a session with a running daemon, in place of one that has ended.
pub type Reconnect = Box<dyn Fn() -> Result<Arc<Session>> + Send + Sync>;

/// A snapshot that the daemon retains until this value is dropped.
pub struct Snapshot {
    info: SnapshotInfo,
    /// The snapshot's current handle, or the error of a reopen that has failed permanently.
    handle: Mutex<Result<Arc<SnapshotHandle>>>,
    reconnect: OnceLock<Reconnect>,
    recent_reads: RecentReads,
}

/// A snapshot in one daemon.
struct SnapshotHandle {
    session: Arc<Session>,
    number: u64,
    source: Mutex<SnapshotSource>,
}

impl SnapshotHandle {
    /// Takes the source out of `info`.
    fn new(session: Arc<Session>, info: &mut SnapshotInfo) -> Arc<Self> {
        let source = Mutex::new(std::mem::take(&mut info.source));
        Arc::new(Self { session, number: info.handle, source })
    }
}

impl Session {
    /// Sends [`Request::Poll`] or [`Request::WaitForChange`]. `sent_at` is the caller's time.
    pub fn request_freshness(
        &self,
        request: &Request,
        sent_at: Duration,
    ) -> Result<FreshnessReport> {
        let freshness: Freshness = self.call_daemon(request)?;
        Ok(FreshnessReport { measured_at: sent_at + freshness.elapsed, freshness })
    }

    /// Retains the daemon's latest snapshot, if it has one.
    pub fn open_snapshot(self: &Arc<Self>) -> Result<Option<Arc<Snapshot>>> {
        self.request_snapshot(&Request::OpenSnapshot)
    }

    /// Sends [`Request::OpenSnapshot`] or [`Request::OpenUsedSnapshot`].
    pub fn request_snapshot(self: &Arc<Self>, request: &Request) -> Result<Option<Arc<Snapshot>>> {
        let info: Option<SnapshotInfo> = self.call_daemon(request)?;
        Ok(info.map(|mut info| {
            let handle = Mutex::new(Ok(SnapshotHandle::new(self.clone(), &mut info)));
            Arc::new(Snapshot {
                info,
                handle,
                reconnect: OnceLock::new(),
                recent_reads: RecentReads::default(),
            })
        }))
    }
}

impl Snapshot {
    /// Returns the version and the files.
    pub fn get_info(&self) -> &SnapshotInfo {
        &self.info
    }

    /// Lets calls continue in a daemon from `reconnect`, if the snapshot's own has exited.
    pub fn enable_reopening(&self, reconnect: Reconnect) {
        self.reconnect.get_or_init(|| reconnect);
    }

    fn call_daemon<T>(&self, mut call: impl FnMut(&SnapshotHandle) -> Result<T>) -> Result<T> {
        let handle = self.handle.lock().clone()?;
        let mut result = call(&handle);
        for _ in 0..MAX_REOPEN_COUNT {
            let (Err(Error { kind: ErrorKind::Disconnected, .. }), Some(reconnect)) =
                (&result, self.reconnect.get())
            else {
                break;
            };
            result = reconnect().and_then(|session| call(&*self.reopen_handle(session)?));
        }
        result
    }

    /// Whether `other`, which has this snapshot's version, can be the same sync.
    fn has_content_of(&self, other: &SnapshotInfo) -> bool {
        let are_writers_exact = self.info.is_writer_exact && other.is_writer_exact;
        (self.info.volume_id, &self.info.files) == (other.volume_id, &other.files)
            && (self.info.writer_id == other.writer_id || !are_writers_exact)
    }

    /// Returns the handle in `session`, after opening it unless another thread has done so.
    fn reopen_handle(&self, session: Arc<Session>) -> Result<Arc<SnapshotHandle>> {
        let old_handle = self.handle.lock().clone()?;
        if Arc::ptr_eq(&old_handle.session, &session) {
            return Ok(old_handle);
        }
        let version = self.info.version;
        let request =
            Request::ReopenSnapshot { version: self.info.version, source: self.get_source()? };
        let new_handle = match session.call_daemon(&request) {
            Ok(info @ SnapshotInfo { volume_id, writer_id, .. }) if !self.has_content_of(&info) => {
                Err(format!(
                    "the volume has been replaced: version {version} now belongs to volume {volume_id:016x} and writer {writer_id:016x}"
                ))
            }
            Ok(mut info) => Ok(SnapshotHandle::new(session, &mut info)),
            Err(Error { kind: ErrorKind::SnapshotExpired, message }) => Err(message),
            Err(error) => return Err(error),
        };
        let new_handle = new_handle.map_err(|cause| {
            let message = format!("the daemon has exited, and version {version} is lost: {cause}");
            Error::new(ErrorKind::SnapshotExpired, message)
        });
        let mut handle = self.handle.lock();
        if handle.as_ref().is_ok_and(|handle| Arc::ptr_eq(handle, &old_handle)) {
            handle.clone_from(&new_handle);
        }
        handle.clone()
    }

    /// Sends [`Request::RefreshSource`], which a snapshot needs until it is superseded. Only one
    /// thread may call it.
    pub fn refresh_source(&self) -> Result<()> {
        self.call_daemon(|handle| {
            let manifest_version = handle.source.lock().manifest_version;
            let request = Request::RefreshSource { handle: handle.number, manifest_version };
            let mut new_source: SnapshotSource = handle.session.call_daemon(&request)?;
            let mut source = handle.source.lock();
            if new_source.manifest.is_empty() {
                new_source.manifest = source.manifest.clone();
            }
            *source = new_source;
            Ok(())
        })
    }

    /// Records that a newer version exists, so that a later daemon does not restart the snapshot's timeout.
    pub fn record_supersession(&self) {
        if let Ok(handle) = &*self.handle.lock() {
            handle.source.lock().superseded_at.get_or_insert_with(read_clock);
        }
    }

    /// Returns what a later daemon needs to reopen the snapshot.
    pub(crate) fn get_source(&self) -> Result<SnapshotSource> {
        Ok(self.handle.lock().clone()?.source.lock().clone())
    }

    /// Fills `buffer` from `offset` of `file`.
    pub fn read_at(&self, file: &FileInfo, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.call_daemon(|handle| {
            handle.session.read_at(handle.number, file.id, offset, buffer, &|| Ok(()))
        })
    }

    /// Like [`Self::read_at`], for a header or a WAL, whose reads repeat. Calls `check_wait`
    /// periodically while it waits, and fails with it.
    pub fn read_cancellably(
        &self,
        file: &FileInfo,
        offset: u64,
        buffer: &mut [u8],
        check_wait: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        self.call_daemon(|handle| {
            self.recent_reads.read_at(file.id, offset, buffer, |output| {
                handle.session.read_at(handle.number, file.id, offset, output, check_wait)
            })
        })
    }

    /// Sends [`Request::PrefetchScan`] for `file`.
    pub fn prefetch_scan(&self, file: &FileInfo, scan_id: u64, offsets: &[u64]) -> Result<()> {
        self.call_daemon(|handle| {
            let file = ScannedFile::Snapshot { handle: handle.number, file_id: file.id };
            let request = Request::PrefetchScan { file, scan_id, offsets: offsets.to_vec() };
            handle.session.call_daemon(&request)
        })
    }

    /// Sends as many [`Request::RetainBlocks`] for `offsets` as the daemon needs.
    pub fn retain_blocks(
        &self,
        file: &FileInfo,
        group: &BlockGroup,
        offsets: &[u64],
    ) -> Result<()> {
        self.call_daemon(|handle| {
            for (part_index, part) in offsets.chunks(MAX_RETAINED_OFFSET_COUNT).enumerate() {
                let is_next_needed: bool = handle.session.call_daemon(&Request::RetainBlocks {
                    handle: handle.number,
                    file_id: file.id,
                    group: group.clone(),
                    position: (part_index * MAX_RETAINED_OFFSET_COUNT) as u32,
                    total_count: offsets.len() as u32,
                    offsets: part.to_vec(),
                })?;
                if !is_next_needed {
                    break;
                }
            }
            Ok(())
        })
    }

    /// Sends [`Request::PrefetchLookup`] for `file`.
    pub fn prefetch_lookup(&self, file: &FileInfo, offsets: &[u64]) -> Result<()> {
        self.call_daemon(|handle| {
            let file = ScannedFile::Snapshot { handle: handle.number, file_id: file.id };
            handle.session.call_daemon(&Request::PrefetchLookup { file, offsets: offsets.to_vec() })
        })
    }

    /// Sends [`Request::DigestBlocks`] for `file`.
    pub fn digest_blocks(
        &self,
        file: &FileInfo,
        block_bytes: u32,
        offsets: &[u64],
    ) -> Result<Vec<u128>> {
        self.call_daemon(|handle| {
            let (file_id, offsets) = (file.id, offsets.to_vec());
            let request =
                Request::DigestBlocks { handle: handle.number, file_id, block_bytes, offsets };
            handle.session.call_daemon(&request)
        })
    }

    /// Returns a digest of the first `length` bytes of `file`. Equal digests prove equal bytes.
    pub fn digest_prefix(&self, file: &FileInfo, length: u64) -> Result<u128> {
        self.call_daemon(|handle| {
            let request = Request::DigestPrefix { handle: handle.number, file_id: file.id, length };
            self.recent_reads
                .digest_prefix(file.id, length, || handle.session.call_daemon(&request))
        })
    }
}

impl Drop for SnapshotHandle {
    fn drop(&mut self) {
        // After an error, the daemon releases the snapshot with the session.
        self.session.call_daemon(&Request::Close { handle: self.number }).unwrap_or(());
    }
}
