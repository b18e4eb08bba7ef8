//! Bucket access with priorities, timeouts, retries and conditional writes.
//!
//! A [`Backend`] makes exactly one attempt at a request. A [`Store`] adds the policy. Keys are
//! relative to the volume's prefix, and this crate knows nothing about what they hold.

mod adaptive_limit;
mod attempt;
mod azure;
mod azure_checksums;
mod azure_credentials;
mod azure_listing;
mod backend;
mod bucket_limit;
mod bucket_probe;
mod conditional;
mod connection;
mod connection_limit;
mod directory;
mod error;
mod gcs;
mod health;
mod histogram;
mod key_pacer;
mod limiter;
mod outage;
mod platform;
mod priority;
mod probe;
mod probe_evidence;
#[cfg(test)]
mod probe_tests;
mod progress;
mod related_volumes;
mod remote;
mod requests;
mod retry;
mod s3;
mod sent_writes;
mod store;
mod task_group;
#[cfg(test)]
mod throttling_tests;
mod url;
mod window;

pub use backend::{Backend, Condition, ETag, ListCursor, ListPage, Object, ObjectInfo};
pub use bucket_limit::{BucketLimits, PeriodicRequest};
pub use conditional::PutOutcome;
pub use connection::{AccessIdentity, StoreConnection};
pub use connection_limit::{count_required_connections, set_max_connection_count};
pub use error::{Failure, FailureKind, Result, StoreError};
pub use health::{AccessDenials, StoreMetrics};
pub use histogram::{LATENCY_BOUNDS_SECONDS, LatencyCounts, LatencyHistogram};
pub use outage::{MAX_EVIDENCE_GAP, MIN_OUTAGE_DURATION};
pub use platform::{HostTime, Platform, SystemPlatform};
pub use priority::{Priority, SharedPriority};
pub use probe::{PROBE_PREFIX, UNWRITTEN_KEY};
pub use remote::contained_panic::is_panic_contained;
pub use retry::{Reservation, RetryPolicy};
pub use s3::list_configuration_files;
pub use sent_writes::SentWrites;
pub use store::Store;
pub use task_group::{TaskGroup, end_current_task_group};
pub use url::VolumeUrl;
