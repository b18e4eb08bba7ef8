//! The protocol of the daemon's Unix socket, and a blocking client that runs in DuckDB's process.
//!
//! The client installs no signal handler and changes no limit of its process. It starts a thread
//! only to reap a daemon that its process has adopted.

mod connection;
mod connection_pool;
mod daemon_requests;
mod embedded_binary;
mod error;
mod if_active;
mod known_daemons;
mod launcher;
pub mod opening;
mod pending_writes;
mod pinned_binary;
pub mod protocol;
mod reaper;
mod recent_reads;
mod session;
mod snapshot;
mod thread_check;
mod writable_file;
mod writer_group;

pub use connection::InterruptCheck;
pub use daemon_requests::{check_daemon, request_status};
pub use embedded_binary::{get_default_binary, register_embedded_binary};
pub use error::{Error, ErrorKind, Result};
pub use if_active::IfActive;
pub use launcher::{DaemonAddress, DaemonCommand, DaemonRole};
pub use session::{Session, take_miss_flag};
pub use snapshot::{FreshnessReport, Reconnect, Snapshot, read_clock};
pub use thread_check::run_with_wait_check;
pub use writable_file::WritableFile;
