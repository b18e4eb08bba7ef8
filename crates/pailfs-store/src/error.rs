//! Store errors, grouped by what the caller can do about them. No decision depends on a message.

use std::{fmt, io};

use rustix::io::Errno;

/// The result of a store request.
pub type Result<T> = std::result::Result<T, StoreError>;

/// Why a request failed. A write that fails with a transient error may still have been applied.
#[derive(Debug, Clone, thiserror::Error)]
pub enum StoreError {
    /// The key does not exist.
    #[error("object {0} does not exist")]
    NotFound(String),
    /// The object is shorter than the requested range.
    #[error("object {0} is shorter than the requested range")]
    InvalidRange(String),
    /// The object still has the ETag that a conditional GET named.
    #[error("object {0} is not modified")]
    NotModified(String),
    /// The condition of a PUT was false.
    #[error("the write condition on object {0} was false")]
    PreconditionFailed(String),
    /// The store is reachable and asks for a lower request rate. Transient.
    #[error("the store is throttling requests: {0}")]
    Throttled(Failure),
    /// No answer, or a server error. Transient.
    #[error("the store is unreachable: {0}")]
    Unreachable(Failure),
    /// The store refused the request: credentials, permissions, region or bucket.
    #[error("{0}")]
    Rejected(Failure),
    /// The URL or the environment is invalid.
    #[error("{0}")]
    InvalidConfiguration(String),
    /// The store lacks a feature that fencing depends on.
    #[error("the store is unsafe for a writer: {0}")]
    Unsupported(String),
}

/// The details of a request that got no definite answer. A string converts to one without a kind.
#[derive(Debug, Clone)]
pub struct Failure {
    /// The description for users.
    pub message: String,
    /// What the backend knows about the cause, beyond the variant of [`StoreError`].
    pub kind: Option<FailureKind>,
}

/// A cause that callers treat differently from the other errors of the same variant.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FailureKind {
    /// The store has throttled only the writes of one key, and has capacity for others.
    KeyWriteRate,
    /// A concurrent request on the same key has interfered.
    Conflict,
    /// A proxy sends this reply both to limit the rate and for a store that is down.
    AmbiguousProxyReply,
    /// The store is starting, or lacks a quorum of its drives.
    NotReady,
    /// The refusal is due to the request or its object, so every repeat would get it too.
    PermanentRefusal,
    /// The credentials are wrong or lack a permission. Without the permission to list, S3 also
    /// gives this reply for a key that does not exist.
    AccessDenied,
    /// Like `AccessDenied`, for expired keys whose replacement is being loaded.
    PendingKeys,
    /// The store lacks space, or a quota of bytes or objects is exhausted.
    OutOfSpace,
    /// This process lacks descriptors or memory for the request, which says nothing about the store.
    LocalResources,
}

impl Failure {
    /// Creates a failure whose cause is `kind`.
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        Self { message: message.into(), kind: Some(kind) }
    }
}

impl FailureKind {
    /// Returns the kind of an error of a system call, if it has one.
    pub(crate) fn from_io_error(error: &io::Error) -> Option<Self> {
        match Errno::from_io_error(error)? {
            Errno::NOSPC | Errno::DQUOT => Some(Self::OutOfSpace),
            Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOBUFS => {
                Some(Self::LocalResources)
            }
            _ => None,
        }
    }
}

impl<T: Into<String>> From<T> for Failure {
    fn from(message: T) -> Self {
        Self { message: message.into(), kind: None }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let explanation = match self.kind {
            Some(FailureKind::KeyWriteRate) => ", which admits one write a second",
            Some(FailureKind::AmbiguousProxyReply) => ", or is down behind a proxy",
            Some(FailureKind::PermanentRefusal) => "; a retry cannot succeed",
            _ => "",
        };
        write!(formatter, "{}{explanation}", self.message)
    }
}

impl StoreError {
    /// Returns the error for a `reply` that refuses a write because its key has just been written.
    pub fn from_key_refusal(reply: &str) -> Self {
        Self::Throttled(Failure::new(FailureKind::KeyWriteRate, reply))
    }

    /// Returns the kind of the error's [`Failure`], if it has one.
    pub fn get_failure_kind(&self) -> Option<FailureKind> {
        match self {
            Self::Throttled(failure) | Self::Unreachable(failure) | Self::Rejected(failure) => {
                failure.kind
            }
            _ => None,
        }
    }

    /// Whether the store has throttled only the writes of one key, and has capacity for others.
    pub fn is_key_refusal(&self) -> bool {
        self.get_failure_kind() == Some(FailureKind::KeyWriteRate)
    }

    /// Whether the refusal is due to the request or its object, and not to the credentials.
    pub fn is_permanent_refusal(&self) -> bool {
        self.get_failure_kind() == Some(FailureKind::PermanentRefusal)
    }

    /// See [`FailureKind::AccessDenied`].
    pub fn is_access_denied(&self) -> bool {
        matches!(
            self.get_failure_kind(),
            Some(FailureKind::AccessDenied | FailureKind::PendingKeys)
        )
    }

    /// See [`FailureKind::PendingKeys`].
    pub fn has_pending_keys(&self) -> bool {
        self.get_failure_kind() == Some(FailureKind::PendingKeys)
    }

    /// Whether the error counts as throttling, but can also mean an outage, and so is not waited for
    /// as long.
    pub fn is_ambiguous_throttling(&self) -> bool {
        self.get_failure_kind() == Some(FailureKind::AmbiguousProxyReply)
    }

    /// Whether the store has named a lack of space, or a quota, as the cause.
    pub fn is_out_of_space(&self) -> bool {
        self.get_failure_kind() == Some(FailureKind::OutOfSpace)
    }

    /// Whether the request was sent, and the store or the path to it has failed for no stated reason.
    /// Only such an error is evidence of an outage.
    pub fn is_outage_evidence(&self) -> bool {
        matches!(self, Self::Unreachable(Failure { kind: None | Some(FailureKind::NotReady), .. }))
    }

    /// Whether a write can have failed for lack of space.
    pub fn may_mean_full_store(&self) -> bool {
        self.is_out_of_space() || self.is_outage_evidence()
    }

    /// Whether the store processed the request, so that a repeat would get the same answer.
    pub fn is_definite(&self) -> bool {
        !matches!(self, Self::Throttled(_) | Self::Unreachable(_) | Self::Rejected(_))
    }
}
