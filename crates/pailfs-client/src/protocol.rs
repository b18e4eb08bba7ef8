//! The messages on the socket of an open volume.
//!
//! A frame is two little-endian `u32` lengths, a postcard message, and a payload of raw bytes. A
//! connection starts with [`Request::Hello`], and then carries one request and its reply at a
//! time. Each reply is a `Result<T>`, where the request's documentation gives `T`.
//!
//! A session belongs to its first connection. When that one closes, or its process exits, the
//! daemon releases the session's handles and closes its other connections.

use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, ErrorKind, Result};

/// Changes with any change of a message.
pub const PROTOCOL_VERSION: u32 = 20;
/// The two lengths that start a frame.
pub const FRAME_PREFIX_BYTES: usize = 8;
/// Fits the list of a volume's 1,000 files, and a manifest with its inline objects.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A longer read or write is split.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 20;
/// The environment variable that has the token for [`crate::DaemonCommand::socket`].
pub const TOKEN_VARIABLE: &str = "PAILFS_SOCKET_TOKEN";
/// Names the AWS profile whose endpoint, region and credentials replace the `AWS_*` variables.
pub const PROFILE_VARIABLE: &str = "PAILFS_PROFILE";

/// The argument of `pailfs serve` for a daemon that replaces one that has exited.
pub const RESTART_ARGUMENT: &str = "--restart";
/// The argument of `pailfs serve` for a writer that waits until no other is active.
pub const STANDBY_ARGUMENT: &str = "--standby";

/// Returns what the abstract socket names of all open volumes of this user start with.
pub fn get_socket_name_prefix() -> String {
    format!("pailfs/{}/", rustix::process::geteuid().as_raw())
}

/// What a client asks for.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Returns the daemon's status, as a `String` of JSON. Needs no [`Request::Hello`].
    GetStatus,
    /// Starts a session, or joins `session_id`. Returns the session's id, a `u64`.
    Hello {
        /// The client's [`PROTOCOL_VERSION`].
        protocol_version: u32,
        /// Proves that the client has the configuration that the daemon was started with.
        token: String,
        /// The session to join.
        session_id: Option<u64>,
    },
    /// Ends a session. Needs no [`Request::Hello`]. Returns whether it was the last, as a `bool`.
    /// In that case the daemon closes the volume, and then this connection. After its last volume it
    /// writes no more files by then.
    EndSession {
        /// As in [`Request::Hello`].
        token: String,
        /// The session.
        session_id: u64,
    },
    /// Returns [`Freshness`] once `version` is superseded, or after half a second.
    WaitForChange {
        /// The newest version that the client knows.
        version: u64,
    },
    /// Polls the bucket, unless the latest snapshot meets both bounds. Returns [`Freshness`].
    Poll {
        /// The lowest acceptable version.
        min_version: u64,
        /// The highest acceptable staleness.
        max_staleness: Duration,
    },
    /// Retains the latest snapshot. Returns an `Option<SnapshotInfo>`, which is `None` from a
    /// writer's daemon that has no snapshot to show.
    OpenSnapshot,
    /// Returns a `u128` that identifies the first `length` bytes of a snapshot's file.
    DigestPrefix {
        /// The snapshot.
        handle: u64,
        /// The file.
        file_id: u64,
        /// The length of the prefix.
        length: u64,
    },
    /// Returns up to `length` bytes as the payload, and as a `bool` whether the daemon had to wait
    /// for the store or a peer.
    Read {
        /// A snapshot or a writable file.
        handle: u64,
        /// The file of a snapshot. Ignored for a writable file.
        file_id: u64,
        /// The first byte.
        offset: u64,
        /// The number of bytes.
        length: u32,
    },
    /// Releases a snapshot, or closes a writable file.
    Close {
        /// The snapshot or file.
        handle: u64,
    },
    /// Opens the volume as its writer, which fences all older writers. Returns the new
    /// [`WriterHistory`].
    Fence {
        /// The client's earlier writers, which limit whom the request may fence.
        known_writers: KnownWriters,
        /// If set, replaces only this result of [`Request::FindInactiveVersion`]. Fails with
        /// [`ErrorKind::WriterActive`] if it has a successor, and with [`ErrorKind::Storage`] in
        /// an outage. The request can be repeated after either.
        inactive_version: Option<u64>,
    },
    /// Returns the newest version, a `u64`, if its writer has closed or died. Fences no one.
    FindInactiveVersion {
        /// Whether to wait until the writer is inactive, instead of failing with
        /// [`ErrorKind::WriterActive`].
        may_wait: bool,
    },
    /// Returns how much longer the writer may answer statements, as a `Duration`.
    ConfirmEpoch {
        /// Whether to wait for the store if the last confirmation has expired.
        may_wait: bool,
    },
    /// Returns the writer's files, as a `Vec<FileInfo>`.
    ListFiles,
    /// Opens a writer's file. Returns its handle and size as an `Option<(u64, u64)>`.
    OpenFile {
        /// The file name.
        name: String,
        /// Whether to create a file that does not exist.
        may_create: bool,
    },
    /// Writes the payload.
    Write {
        /// The file.
        handle: u64,
        /// The first byte.
        offset: u64,
    },
    /// Truncates or extends a file.
    SetSize {
        /// The file.
        handle: u64,
        /// The new size.
        size: u64,
    },
    /// Returns once the file's writes are durable in the bucket.
    Sync {
        /// The file.
        handle: u64,
    },
    /// Leaves the file's writes to the next sync of any file, as a close does. So no version has a
    /// later change without them.
    Flush {
        /// The file.
        handle: u64,
    },
    /// Unlinks a file. Returns whether it existed, as a `bool`.
    RemoveFile {
        /// The file name.
        name: String,
    },
    /// Renames a file, replacing any file called `new_name`.
    RenameFile {
        /// The current name.
        name: String,
        /// The new name.
        new_name: String,
    },
    /// Returns the version of the writer's last sync, as a `u64`.
    GetVersion,
    /// Returns only with an error: the permanent failure of the writer. Until then, a reader's daemon
    /// sends each change of its [`StoreState`].
    WaitForFailure,
    /// Publishes the writer's pending names, and releases its lease.
    CloseWriter,
    /// Announces blocks that a table scan will read. The daemon downloads a window of them ahead
    /// of the session's reads, and treats those reads as the scan's. Never waits for the store.
    PrefetchScan {
        /// Distinguishes the scans of a session.
        scan_id: u64,
        /// The database file.
        file: ScannedFile,
        /// The first byte of each block, in the order of the scan.
        offsets: Vec<u64>,
    },
    /// Starts to download blocks that an index lookup is about to read, at the priority of a read.
    /// Never waits for the store.
    PrefetchLookup {
        /// The database file.
        file: ScannedFile,
        /// The first byte of each block, in the order of the reads.
        offsets: Vec<u64>,
    },
    /// Lists blocks that the daemon should preload and keep, if their group fits its cache.
    /// Never waits for the store. Returns whether to send the group's next blocks, as a `bool`.
    RetainBlocks {
        /// The snapshot.
        handle: u64,
        /// The database file.
        file_id: u64,
        /// What the blocks belong to.
        group: BlockGroup,
        /// How many blocks of the group precede these.
        position: u32,
        /// How many blocks the group has.
        total_count: u32,
        /// The first byte of each block.
        offsets: Vec<u64>,
    },
    /// Retains the newest snapshot below this version that a client has had, while the store is
    /// unreachable. Returns an `Option<SnapshotInfo>`.
    OpenUsedSnapshot(u64),
    /// Reports that an earlier daemon has found the store unreachable until this [`crate::read_clock`] time.
    RecordOutage(Duration),
    /// Retains the snapshot that an earlier daemon had open. Returns its [`SnapshotInfo`], or fails
    /// with [`ErrorKind::SnapshotExpired`] if that daemon's lease no longer protects it, and no outage is recent.
    ReopenSnapshot {
        /// The version of the snapshot.
        version: u64,
        /// The last [`SnapshotSource`] that the earlier daemon returned for this snapshot.
        source: SnapshotSource,
    },
    /// Returns a snapshot's [`SnapshotSource`], with an empty manifest if that is unchanged.
    /// It changes while the snapshot is the latest, when the writer moves chunks.
    RefreshSource {
        /// The snapshot.
        handle: u64,
        /// The known [`SnapshotSource::manifest_version`].
        manifest_version: u64,
    },
    /// Replaces what the daemon's status shows about this session's reader.
    ReportReader(ReaderReport),
    /// Returns a `Vec<u128>` with a digest of each block. Equal digests prove equal bytes. Reads
    /// only the index.
    DigestBlocks {
        /// The snapshot.
        handle: u64,
        /// The database file.
        file_id: u64,
        /// The size of a block.
        block_bytes: u32,
        /// The first byte of each block.
        offsets: Vec<u64>,
    },
    /// Waits for the downloads of the writer's hints and of [`Request::RetainBlocks`]. Returns
    /// whether they have ended, as a `bool`.
    WaitForPreloads {
        /// The maximum time to wait.
        timeout: Duration,
    },
    /// Shows why the writer cannot checkpoint in the daemon's log and status. `None` ends that.
    ReportCheckpointBlocker(Option<String>),
    /// Returns how long a sync would wait for a store that limits the writes of a key, as a `Duration`.
    GetSyncDelay,
}

/// All blocks of one column, or of an index's nodes of one type, which lookups read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BlockGroup {
    /// The qualified name of its table.
    pub table: String,
    /// Identifies the index or column in that table, across checkpoints.
    pub name: String,
    /// Whether it is an index.
    pub is_index: bool,
}

/// The file of a [`Request::PrefetchScan`].
#[derive(Debug, Serialize, Deserialize)]
pub enum ScannedFile {
    /// A reader's file.
    Snapshot {
        /// The snapshot.
        handle: u64,
        /// The file.
        file_id: u64,
    },
    /// A writer's file.
    Writable {
        /// The file name.
        name: String,
    },
}

/// One open of a volume as its writer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterIdentity {
    /// See [`Freshness::volume_id`].
    pub volume_id: u64,
    /// The random id that the writer has stored in the manifest.
    pub writer_id: u64,
    /// Its epoch.
    pub epoch: u64,
}

/// The earlier writers of the process that sends a [`Request::Fence`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct KnownWriters {
    /// The request fails with [`ErrorKind::Fenced`] if this one's volume has another writer.
    pub predecessor: Option<WriterIdentity>,
    /// The request fails alike if one of these has been replaced, or if it would fence an attached one.
    pub unclosed: Vec<UnclosedWriter>,
}

/// A writer at any address that has not closed as the owner.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct UnclosedWriter {
    /// The writer.
    pub identity: WriterIdentity,
    /// Whether it is open, and has noticed no failure.
    pub is_working: bool,
    /// Whether it is working in the DuckDB instance that sends the request.
    pub is_attached: bool,
    /// The last writer that its process has opened after it, at the URL of the request.
    pub successor: Option<WriterIdentity>,
    /// The writer with which its process has replaced it at its own address.
    pub replacement: Option<WriterIdentity>,
}

impl UnclosedWriter {
    /// Returns later writers of its process. Each can have been in a copy of the volume, even at the same
    /// address after a change of DNS or of a profile. So it counts only if the volume has a record of it.
    pub fn list_own_successors(&self) -> impl Iterator<Item = WriterIdentity> {
        self.successor.into_iter().chain(self.replacement)
    }
}

/// The writers that a manifest records.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WriterHistory {
    /// Its writer.
    pub current: WriterIdentity,
    /// The ids of the most recently replaced writers.
    pub previous_ids: Vec<u64>,
}

impl WriterHistory {
    /// Whether `writer` was replaced, and no later writer of its process is recorded.
    pub fn has_fenced(&self, writer: &UnclosedWriter) -> bool {
        let is_recorded = |id| id == self.current.writer_id || self.previous_ids.contains(&id);
        self.has_replaced(writer)
            && !writer.list_own_successors().any(|successor| is_recorded(successor.writer_id))
    }

    /// Whether the writer of `epoch` is too old to be recorded.
    pub fn has_dropped_epoch(&self, epoch: u64) -> bool {
        self.current.epoch.saturating_sub(epoch) > self.previous_ids.len() as u64
    }

    /// Whether `writer` is recorded as replaced, or has ended in an epoch that is no longer recorded.
    /// The volume id alone is not enough, since a copy of the bucket's objects keeps it.
    pub fn has_replaced(&self, writer: &UnclosedWriter) -> bool {
        let WriterIdentity { volume_id, writer_id, epoch } = writer.identity;
        volume_id == self.current.volume_id
            && (self.previous_ids.contains(&writer_id)
                || (self.has_dropped_epoch(epoch) && !writer.is_working))
    }
}

impl KnownWriters {
    /// Returns the error for a second attach of `volume` as the writer in one DuckDB instance.
    pub fn create_attached_error(volume: &str) -> Error {
        let message = format!(
            "this DuckDB instance has already attached {volume} as the writer: use that \
             attachment, detach it first, or add takeover=true to fence it"
        );
        Error::new(ErrorKind::InvalidArgument, message)
    }
}

/// How current the daemon's snapshots are.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Freshness {
    /// Distinguishes the volume from an earlier or later one under the same URL.
    pub volume_id: u64,
    /// The latest version.
    pub version: u64,
    /// Identifies the history that `version` counts. A follower's first sync and a promotion change it.
    pub series_id: u64,
    /// The volume's first version in the series of `version`. `None` while a follower is replacing that
    /// series, so that no number can be compared with `version`.
    pub first_version: Option<u64>,
    /// Whether a follower has taken the volume over, and has published no sync yet. The staleness then
    /// refers to its source, so no earlier report is valid.
    pub is_awaiting_first_copy: bool,
    /// Whether the store answers requests.
    pub is_reachable: bool,
    /// For how long the requests to an unreachable store have been failing.
    pub failure_duration: Duration,
    /// Whether that is an outage, which suspends the freshness bound.
    pub has_outage: bool,
    /// How long ago the newest of the failed polls was sent.
    pub failed_poll_age: Option<Duration>,
    /// Set while a replica's follower counts as an unreachable store: the time since the newest poll
    /// that has shown this was sent. The replica's own versions stay readable.
    pub follower_outage_age: Option<Duration>,
    /// Each retained version includes every sync that completed more than this long ago.
    pub staleness: Vec<(u64, Duration)>,
    /// How long the daemon may still hand out snapshots without renewing its lease.
    pub lease_remaining: Option<Duration>,
    /// A version with a higher staleness may be released before the lease duration has passed.
    pub lease_slack: Duration,
    /// How long a snapshot must stay readable after a request gets it.
    pub lease_duration: Duration,
    /// The time from the arrival of the request to the measurement of the other fields.
    pub elapsed: Duration,
}

/// One state of a file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// The file name.
    pub name: String,
    /// Stays the same across renames.
    pub id: u64,
    /// The size in bytes.
    pub size: u64,
}

/// A retained snapshot.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SnapshotInfo {
    /// Names the snapshot in later requests of the session.
    pub handle: u64,
    /// See [`Freshness::volume_id`].
    pub volume_id: u64,
    /// The version of the sync that the snapshot shows.
    pub version: u64,
    /// See [`Freshness::series_id`].
    pub series_id: u64,
    /// The writer that made that sync.
    pub writer_id: u64,
    /// False if `writer_id` is only the oldest writer that the manifest still records.
    pub is_writer_exact: bool,
    /// The files.
    pub files: Vec<FileInfo>,
    /// Lets another daemon reopen the snapshot.
    pub source: SnapshotSource,
}

/// What a reader must know about the store after its daemon's death.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreState {
    /// Whether the store has denied a poll, and has answered no read since. Also set while the volume's
    /// manifest is unusable, as after its deletion.
    pub is_refused: bool,
    /// The [`crate::read_clock`] time until which the store was last unreachable. `Duration::MAX` while it is.
    pub unreachable_until: Option<Duration>,
}

/// The manifest through which a daemon reads a snapshot, and the lease that protects it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SnapshotSource {
    /// The encoded manifest, which is opaque to a client.
    pub manifest: Bytes,
    /// Its version, which can be higher than that of its sync.
    pub manifest_version: u64,
    /// The id of the lease.
    pub lease_id: u64,
    /// The [`crate::read_clock`] time until which the lease is valid without a further renewal.
    pub lease_ends_at: Duration,
    /// The [`crate::read_clock`] time at which the snapshot was last known to be the newest.
    pub confirmed_at: Duration,
    /// The [`crate::read_clock`] time at which a newer version was first known, if one is.
    pub superseded_at: Option<Duration>,
}

/// The state of one attached reader, as its queries see it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ReaderReport {
    /// The reader's process, in its own PID namespace.
    pub pid: u32,
    /// The newest version that it has served.
    pub version: u64,
    /// The staleness of that version. `None` while it is idle, and for a named snapshot.
    pub staleness_seconds: Option<f64>,
    /// The total number of advances that have failed.
    pub failure_count: u64,
    /// The last error, if its advances keep failing.
    pub error: Option<String>,
    /// The number of open replicas.
    pub replica_count: usize,
    /// The number of replicas whose transactions were failed at the replica limit.
    pub revocation_count: u64,
    /// The age of its oldest query or transaction, if it has one.
    pub oldest_transaction_seconds: Option<f64>,
}

/// Returns the bytes of a frame that precede its payload.
pub fn encode_frame(message: &impl Serialize, payload_length: usize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; FRAME_PREFIX_BYTES])
        .expect("every message has a postcard encoding");
    let message_length = (frame.len() - FRAME_PREFIX_BYTES) as u64;
    let prefix = message_length | (payload_length as u64) << 32;
    frame[..FRAME_PREFIX_BYTES].copy_from_slice(&prefix.to_le_bytes());
    frame
}

/// Returns the lengths of a frame's message and payload.
pub fn decode_frame_prefix(prefix: [u8; FRAME_PREFIX_BYTES]) -> Result<(usize, usize)> {
    let prefix = u64::from_le_bytes(prefix);
    let (message_length, payload_length) = (prefix as u32 as usize, (prefix >> 32) as usize);
    if message_length > MAX_MESSAGE_BYTES || payload_length > MAX_PAYLOAD_BYTES {
        let message = format!(
            "a frame has a message of {message_length} bytes and a payload of {payload_length}; \
             the limits are {MAX_MESSAGE_BYTES} and {MAX_PAYLOAD_BYTES}"
        );
        return Err(Error::new(ErrorKind::InvalidArgument, message));
    }
    Ok((message_length, payload_length))
}

/// Decodes the message of a frame.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        Error::new(ErrorKind::InvalidArgument, format!("a frame has a malformed message: {error}"))
    })
}
