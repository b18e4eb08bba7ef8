//! Store errors, grouped by what the caller can do about them.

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
    Throttled(String),
    /// No answer, or a server error. Transient.
    #[error("the store is unreachable: {0}")]
    Unreachable(String),
    /// The store refused the request: credentials, permissions, region or bucket.
    #[error("{0}")]
    Rejected(String),
    /// The URL or the environment is invalid.
    #[error("{0}")]
    InvalidConfiguration(String),
    /// The store lacks a feature that fencing depends on.
    #[error("the store is unsafe for a writer: {0}")]
    Unsupported(String),
}

/// Ends the message of a reply that a proxy sends both to limit the rate and for a store that is down.
pub(crate) const AMBIGUOUS_REPLY_SUFFIX: &str = ", or is down behind a proxy";

/// Ends the message of a refusal that every repeat of the request would get too.
pub(crate) const PERMANENT_REFUSAL_SUFFIX: &str = "; a retry cannot succeed";

/// Ends the message of a throttling reply that names the write rate of its key.
const KEY_REFUSAL_SUFFIX: &str = ", which admits one write a second";

impl StoreError {
    /// Returns the error for a `reply` that refuses a write because its key has just been written.
    pub fn from_key_refusal(reply: &str) -> Self {
        Self::Throttled(format!("{reply}{KEY_REFUSAL_SUFFIX}"))
    }

    /// Whether the store has throttled only the writes of one key, and has capacity for others.
    pub fn is_key_refusal(&self) -> bool {
        matches!(self, Self::Throttled(cause) if cause.ends_with(KEY_REFUSAL_SUFFIX))
    }

    /// Whether the refusal is due to the request or its object, and not to the credentials.
    pub(crate) fn is_permanent_refusal(&self) -> bool {
        matches!(self, Self::Rejected(cause) if cause.ends_with(PERMANENT_REFUSAL_SUFFIX))
    }

    /// Whether the error counts as throttling, but can also mean an outage, and so is not waited for
    /// as long.
    pub fn is_ambiguous_throttling(&self) -> bool {
        matches!(self, Self::Throttled(cause) if cause.ends_with(AMBIGUOUS_REPLY_SUFFIX))
    }

    /// Whether the store has named a lack of space, or a quota, as the cause.
    pub fn is_out_of_space(&self) -> bool {
        let markers = ["QuotaExceeded for ", "HTTP 507 ", "(os error 28)", "(os error 122)"];
        markers.iter().any(|marker| self.to_string().contains(marker))
    }

    /// Whether a write can have failed for lack of space.
    pub fn may_mean_full_store(&self) -> bool {
        self.is_out_of_space() || matches!(self, Self::Unreachable(_))
    }

    /// Whether the store processed the request, so that a repeat would get the same answer.
    pub(crate) fn is_definite(&self) -> bool {
        !matches!(self, Self::Throttled(_) | Self::Unreachable(_) | Self::Rejected(_))
    }
}
