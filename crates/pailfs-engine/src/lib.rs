//! A log-structured chunk store on a bucket, with one fenced writer and snapshot readers.
//!
//! Chunks are packed into immutable log objects. A layered index maps each [`ChunkKey`] to its
//! location. The manifest names the layers, and replacing it by conditional PUT is the only commit
//! point. `docs/internals/protocol.md` explains the protocol, and `docs/internals/format.md` the bytes.

mod ancestry;
mod branch;
mod bulk;
mod cache;
mod cache_sweep;
mod catalog;
mod collector;
mod damaged_logs;
mod deletion;
mod difference;
mod download_buffer;
mod error;
mod evidence;
mod fair_budget;
mod fair_cache;
mod fetch;
pub mod format;
mod full_store;
mod history;
mod ids;
mod index;
mod journal;
mod keys;
mod lease;
mod lease_expiry;
mod lease_summary;
mod lease_term;
mod leaseless;
mod lineage;
mod listing_checks;
mod maintenance;
mod misses;
mod named_snapshot;
mod object_failure;
mod options;
mod peer_source;
mod reader;
mod recovery;
mod reopen;
mod resources;
mod retained_chunks;
mod rollback;
mod settings_change;
mod shared_version;
mod snapshot;
mod snapshot_listing;
mod stored_version;
mod tasks;
mod upgrade;
mod verify;
mod version_selector;
mod volume;
mod volume_objects;
mod writer;

pub use ancestry::Ancestry;
pub use branch::{BranchInfo, BranchPlan, BranchStart, BranchState};
pub use bulk::DownloadedChunk;
pub use cache::{CacheMetrics, ReadLatencies};
pub use collector::CollectionReport;
pub use deletion::DeletionPlan;
pub use difference::IndexDifference;
pub use error::{Error, Result};
pub use fetch::ReadClass;
pub use history::RestorePoint;
pub use ids::{ChunkKey, Epoch, FileId, Version};
pub use keys::{
    COPY_RECORD_KEY, FOLLOWER_RECORD_KEY, MANIFEST_KEY, UNRESTARTED_KEY, UNSTOPPED_KEY,
    UNTHROTTLED_KEY,
};
pub use lease::LeaseInfo;
pub use lease_summary::LeaseSummary;
pub use misses::detect_miss;
pub use named_snapshot::SnapshotName;
pub use options::Options;
pub use pailfs_disk_cache::{
    Admission, CacheOwner, DiskCache, TRANSIENT_SHARE_DIVISOR, is_disk_fault,
};
pub use pailfs_store::{Platform, Priority, SharedPriority};
pub use peer_source::PeerSource;
pub use reader::{Head, OutageEvidence, Reader, ReopenSource, WriteProbe, retry_open};
pub use recovery::{LostManifest, StoredVersion, StoredVersions};
pub use resources::SharedResources;
pub use retained_chunks::CachePriority;
pub use snapshot::Snapshot;
pub use snapshot_listing::NamedSnapshotInfo;
pub use stored_version::HistoryGap;
pub use tasks::TaskError;
pub use verify::{Damage, Verification};
pub use version_selector::{TimeSelector, VersionSelector, format_time};
pub use volume::Volume;
pub use volume_objects::{VolumeObjects, list_volumes};
pub use writer::{
    Batch, ChunkSlot, ReplicaTakeover, ResetSource, SortedBatch, StagedChunk, Writer,
    check_inactive_version,
};
