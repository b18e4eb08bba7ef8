//! The messages by which a client finds a daemon, and opens a volume in it.
//!
//! A daemon has one socket for these requests, and one for each open volume, which speaks
//! [`crate::protocol`]. The frames are the same.

use std::ffi::OsString;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::DaemonAddress;
use crate::protocol::SnapshotSource;

/// The argument of `pailfs serve` that skips the first shared names, whose daemons have refused.
pub const FIRST_NAME_ARGUMENT: &str = "--first-name-index";
/// The argument of `pailfs serve` for the writers that may share a daemon.
pub const WRITER_GROUP_ARGUMENT: &str = "--writer-group";
/// How often a daemon sends [`OpenReply::Pending`].
pub const PENDING_INTERVAL: Duration = Duration::from_secs(1);

/// The reply of `pailfs serve`. In a restart, it follows [`OpenReply::Elected`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ElectedDaemon {
    /// Accepts [`DaemonRequest`].
    pub address: DaemonAddress,
    /// The index of the address among the names that such clients share.
    pub name_index: u8,
    /// How this client relates to the daemon.
    pub access: Access,
    /// Set if the client may open other volumes of the bucket without running the command again,
    /// while these files and its environment are unchanged.
    pub configuration_files: Option<FileDigest>,
}

/// Why a client has the rights of a daemon.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// It has started the daemon, which waits for its request.
    Starter,
    /// It has the same static keys. So the daemon's own read of the manifest is the proof.
    SameKeys,
    /// It has read the manifest with its own keys. `None` if the volume does not exist.
    Proven(Option<StoredVolume>),
}

/// What a read of the manifest has shown.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredVolume {
    /// See [`crate::protocol::Freshness::volume_id`].
    pub volume_id: u64,
    /// The version of the files.
    pub version: u64,
}

/// The content of some files at one time.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FileDigest {
    paths: Vec<OsString>,
    digest: u64,
}

impl FileDigest {
    /// Reads `paths`, which need not exist.
    pub fn new(paths: impl IntoIterator<Item = PathBuf>) -> Self {
        let (paths, mut hasher) = (Vec::from_iter(paths), DefaultHasher::new());
        for path in &paths {
            // Reading a pipe would consume it.
            path.is_file().then(|| std::fs::read(path).ok()).hash(&mut hasher);
        }
        Self { paths: paths.into_iter().map(Into::into).collect(), digest: hasher.finish() }
    }

    pub(crate) fn is_current(&self) -> bool {
        Self::new(self.paths.iter().map(PathBuf::from)).digest == self.digest
    }
}

/// The only request of a connection to a daemon's own socket.
#[derive(Debug, Serialize, Deserialize)]
pub struct DaemonRequest {
    /// See [`DaemonAddress::token`].
    pub token: String,
    /// With a volume, the replies are [`OpenReply`]. Without one, the reply is a `bool`, which is
    /// false while the daemon is starting or exiting.
    pub volume: Option<VolumeRequest>,
}

/// Opens a volume, or joins the readers that have it open.
#[derive(Debug, Serialize, Deserialize)]
pub struct VolumeRequest {
    /// The arguments of `pailfs serve`.
    pub arguments: Vec<OsString>,
    /// Why the client may use the daemon.
    pub access: Access,
    /// The named snapshot or restore point that the previous daemon has shown.
    pub stored_source: Option<SnapshotSource>,
}

/// A reply to a [`VolumeRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub enum OpenReply {
    /// Another reply follows. It shows that the daemon is not paused.
    Pending(OpenProgress),
    /// The volume's socket. It waits for a session until this connection ends.
    Opened(DaemonAddress),
    /// The client must use another daemon, as when the store refuses this one's keys.
    Refused,
    /// Ends the progress messages of `pailfs serve`.
    Elected,
}

/// What a reader's restart has learned about the store. All times are [`crate::read_clock`] values.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenProgress {
    /// Whether the store has denied a read, or the open has failed permanently.
    pub is_refused: bool,
    /// The store's last known reply.
    pub replied_at: Duration,
    /// The last probe that has failed.
    pub failed_probe: Option<FailedProbe>,
}

/// A request of a restarted daemon that is evidence of an outage.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedProbe {
    /// When it was sent.
    pub sent_at: Duration,
    /// When it has failed.
    pub failed_at: Duration,
    /// It is part of an outage if an earlier one has lasted until this time. Zero if the failures of this
    /// open alone are an outage.
    pub min_outage_time: Duration,
}
