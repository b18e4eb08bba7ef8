//! The FUSE front end: presents a writer's directory or a reader's snapshots as a mount.
//!
//! ```text
//! latest -> writers/<writer id> | snapshots/<version>
//! status.json                                      both roles
//! freshness.json  refresh -> snapshots/<version>   reader
//! snapshots -> snapshots-<mount id>                reader
//! unavailable                                      both, unlisted: the links' target on an error
//! ```

mod adapter;
mod attach_marker;
mod client_process;
mod client_release;
mod client_supervision;
mod database_replacement;
mod error;
mod handles;
mod header_guard;
mod inherited_descriptors;
mod inodes;
mod interrupts;
mod lifecycle;
mod mount;
mod mountpoint;
mod names;
mod open_databases;
mod recovered_snapshots;
mod release_guard;
mod replay_guard;
mod session;
mod size_reports;
mod snapshot_links;
mod spill;
mod startup_guard;
mod supervisor;
mod verification;
mod wal_recovery;
mod write_guard;

pub use error::MountError;
pub use inodes::{SHUTDOWN_FILE_NAME, STATUS_FILE_NAME};
pub use mount::Mount;
pub use mountpoint::{MountpointState, detach_mount, inspect_mountpoint};
use pailfs_vfs::Role;
pub use replay_guard::REFUSAL_TASK_NAME;
pub use session::{Attachment, MountConfig, PendingMount};
pub use supervisor::{SUPERVISOR_COMMAND, run_supervisor};
pub use verification::{OpenOverlay, OverlayAction, OverlayOutcome, OverlayRequest};
pub use wal_recovery::{RECOVERY_TASK_NAME, RecoverDatabase, RecoveryRequest};
