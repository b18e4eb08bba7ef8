//! Engine errors.

use std::time::Duration;

use pailfs_store::StoreError;

use crate::{Epoch, Version};

/// The result of an engine operation.
pub type Result<T> = std::result::Result<T, Error>;

/// Why an engine operation failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// A newer writer has opened the volume. Permanent.
    #[error("this writer was fenced by epoch {0}: a newer writer has opened the volume")]
    Fenced(Epoch),
    /// The manifest no longer records whether the last write of this fenced writer has landed.
    #[error("{0} newer writers have opened the volume, so the outcome of the last sync is unknown")]
    UnknownOutcome(u64),
    /// The store did not confirm a write in time. Permanent, and the write may still land.
    #[error(
        "the store confirmed no write for {timeout:?}; the outcome of the last sync is unknown ({cause})"
    )]
    WriteTimeout {
        /// The configured sync timeout.
        timeout: Duration,
        /// The store's last error.
        cause: String,
    },
    /// A newer writer may have opened. The writer answers again once the store confirms its epoch.
    #[error(
        "the store has not confirmed this writer's epoch for {timeout:?}, so its data may be outdated ({cause})"
    )]
    EpochNotConfirmed {
        /// The configured sync timeout.
        timeout: Duration,
        /// The store's last error.
        cause: String,
    },
    /// The caller did not ask to fence the writer that has the volume open.
    #[error("the volume has a running writer: {0}")]
    WriterRunning(String),
    /// The writer or reader has been closed.
    #[error("the volume has been closed")]
    Closed,
    /// There is no manifest under the URL.
    #[error(
        "the volume does not exist: there is no manifest under its URL; check the URL, and that the endpoint does not include the bucket's name"
    )]
    VolumeNotFound,
    /// The manifest is missing, or is not a successor of the one read before. Permanent.
    #[error(
        "the volume was deleted or replaced while in use: {0}; open it again, after `pailfs repair URL` if its manifest is lost"
    )]
    VolumeReplaced(String),
    /// A lease, a named snapshot or a restore point has a version that the manifest does not
    /// continue from.
    #[error(
        "the manifest was rolled back: {key} refers to version {version}, which is not in the history of the manifest's version {manifest_version}; put the newest manifest back, run `pailfs repair URL`, or delete {key} to give up the later versions"
    )]
    RolledBack {
        /// The key of that object.
        key: String,
        /// The version that it refers to.
        version: Version,
        /// The version of the manifest in the bucket.
        manifest_version: Version,
    },
    /// The restore point of this time was thinned, or has expired, before a lease protected it.
    #[error("the restore point of {0} has been deleted")]
    RestorePointDeleted(String),
    /// A new volume would share its prefix with other objects.
    #[error(
        "cannot create a volume: the prefix is not empty and holds other data, such as {0:?}; if a volume has lost its manifest, run `pailfs repair URL`"
    )]
    PrefixNotEmpty(String),
    /// A new volume would lie under the prefix of the volume with this URL.
    #[error(
        "cannot create a volume inside the volume {0}; a URL names a volume and not a file in it, so use that URL or a prefix outside it"
    )]
    NestedVolume(String),
    /// An object was written by a newer release.
    #[error("{key} has format version {found}, which this pailfs cannot read; upgrade pailfs")]
    UnsupportedFormat {
        /// The object's key.
        key: String,
        /// The object's format version.
        found: u32,
    },
    /// A newer release has added a feature to the volume's required ones.
    #[error(
        "this pailfs cannot {operation} the volume without the feature {name:?}; upgrade pailfs"
    )]
    UnsupportedFeature {
        /// The name of the feature.
        name: String,
        /// What requires it.
        operation: &'static str,
    },
    /// The processes with these descriptions would stop working in the newest format.
    #[error(
        "processes of an older release still use the volume; restart them with this release, or delete the leases of those that have ended:\n{}", .0.join("\n")
    )]
    OlderProcesses(Vec<String>),
    /// The branches with these descriptions need the objects of a volume that was to be deleted.
    #[error("it has branches, which share its objects; run `pailfs delete` on each first:\n{}", .0.join("\n"))]
    HasBranches(Vec<String>),
    /// Stored bytes are not what was written, or an object is missing.
    #[error("object {key} is damaged: {cause}")]
    Corrupt {
        /// The object's key.
        key: String,
        /// What check failed.
        cause: String,
    },
    /// The lease that protected a snapshot has ended.
    #[error(
        "the snapshot has expired: its lease was not renewed in time, so its objects may have been collected"
    )]
    LeaseExpired,
    /// A dormant reader has deleted its lease. Has the store's last error, if there is one.
    #[error(
        "the snapshot has expired: the reader has released its lease after dormancy_timeout, and needs the store for a new one and for blocks that are not cached{}",
        .0.as_ref().map(|cause| format!(": {cause}")).unwrap_or_default()
    )]
    LeaseReleased(Option<String>),
    /// The store answers polls, but has not accepted a renewal of the lease, for this reason.
    #[error(
        "the lease cannot be renewed, and would expire within the lease duration of a snapshot that is opened now: {0}"
    )]
    LeaseNotRenewed(String),
    /// The store has refused a reader's first lease, for this reason.
    #[error(
        "cannot store the reader's lease: {0}; with read-only credentials, use --no-lease (lease=False in Python, ?lease=false in SQL)"
    )]
    LeaseRejected(String),
    /// Like [`Error::LeaseExpired`], for a reader without a lease.
    #[error(
        "the snapshot has expired: a reader without a lease can use a version for 7/8 of the volume's minimum age (`pailfs retention URL --min-age`) after it was last seen to be the newest, or until its named snapshot or restore point is deleted or its version leaves the commit window"
    )]
    ProtectionEnded,
    /// The caller's input is invalid.
    #[error("{0}")]
    InvalidArgument(String),
    /// A store request failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Error {
    /// Whether the store was unreachable or throttling, so that a later attempt can succeed.
    pub fn is_outage(&self) -> bool {
        use StoreError::{Throttled, Unreachable};
        matches!(self, Self::Store(Throttled(_) | Unreachable(_)) | Self::WriteTimeout { .. })
    }

    /// Creates a [`Error::Corrupt`] for the object `key`.
    pub fn corrupt(key: &str, cause: impl ToString) -> Self {
        Self::Corrupt { key: key.to_owned(), cause: cause.to_string() }
    }

    /// Converts the store's refusal of a reader's first lease to [`Error::LeaseRejected`].
    pub(crate) fn describe_lease_rejection(self) -> Self {
        match self {
            Self::Store(StoreError::Rejected(cause)) => Self::LeaseRejected(cause.to_string()),
            _ => self,
        }
    }

    /// Creates a [`Error::Corrupt`] for `key`, which a manifest names and the bucket lacks.
    pub fn report_missing_object(key: &str) -> Self {
        Self::corrupt(key, "it is missing from the bucket")
    }
}
