//! A flat directory of files over the pailfs chunk store, independent of any front end.
//!
//! A [`WritableDirectory`] is the writer's view, and a [`SnapshotSet`] holds a reader's immutable
//! [`SnapshotDirectory`]s. `docs/mount.md` states what a sync publishes.

mod error;
mod grid;
mod namespace;
mod namespace_fields;
mod overlay;
mod prefetch;
mod reader;
mod role;
mod shared_cache;
mod standby;
pub mod transfer;
mod writer;

pub use error::{Error, Result};
pub use grid::Grid;
pub use namespace::{FileRecord, MAX_FILE_COUNT, MAX_NAME_BYTES, Namespace};
pub use overlay::{BaseFile, Overlay, OverlayFile, create_memory_file, restore_private_directory};
pub use prefetch::{ChunkList, Client, GroupKind, GroupPart, PrefetchHints, ScanId};
pub use reader::{FollowerOutage, Freshness, OpenSnapshot, SnapshotDirectory, SnapshotSet};
pub use role::Role;
pub use shared_cache::{PeerStatus, ShareStatus, SharedCache};
pub use standby::wait_as_standby;
pub use writer::{WritableDirectory, WritableFile};
