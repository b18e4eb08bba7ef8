//! What `restore` and `repair` need to replace a damaged version with a reset commit.
//!
//! A **reset commit** publishes a new chunk index, and a liveness index that is rebuilt from a
//! listing of the bucket. Invariants:
//!
//! - It refers only to objects that the current manifest shows as not retired, and copies every
//!   other chunk. A paused collector can have decided on any retired object.
//! - If the manifest is lost, nothing shows that. In format 2 the reset copies nothing, and every
//!   round of collection that began before it ends at its last read of the manifest. In format 1,
//!   whose collectors may lack that check, it copies every chunk.
//! - Every other listed object is recorded as retired, so leases, named snapshots and restore
//!   points protect what they did before. One more retired record stands for the missing objects, which
//!   an operator can put back later.
//! - After a lost manifest, the version and the epoch exceed all lost ones.
//!
//! A commit need not store any object, so only its writer's lease may show it once the manifest is
//! lost. Neither that writer nor a collector deletes the lease while the newest restore point lacks
//! the commit.

mod hidden_entries;
mod liveness;
mod lost_manifest;
mod stored_versions;
mod table;

pub(crate) use liveness::LivenessBuilder;
pub use lost_manifest::LostManifest;
pub(crate) use lost_manifest::{COUNTER_GAP, skip_lost_counters};
pub use stored_versions::{StoredVersion, StoredVersions};
