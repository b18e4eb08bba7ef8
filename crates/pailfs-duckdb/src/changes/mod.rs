//! What has changed between two versions of a database. See journal/change-log.md.
//!
//! A reader's [`ChangeLog`] has two sources: the commits that its replicas replay, and the
//! [`CheckpointSummary`] that the extension's writer stores in each database header. The summary
//! covers the commits that a reader never sees in a WAL.
//!
//! Invariants:
//!
//! - The log reports every table whose rows or definition can differ between two versions. Whatever
//!   neither source proves counts as a change of every table and definition. It lists those tables
//!   only if it knows all names at both versions.
//! - A version is in the log before a transaction can pin it.

mod checkpoint_summary;
mod commit_tracker;
mod log;
mod recording;
#[cfg(test)]
mod tests;

pub use checkpoint_summary::is_checkpoint_of_version;
pub(crate) use checkpoint_summary::{CheckpointSummary, read_headers};
pub use commit_tracker::{CommitChanges, CommitTracker};
pub(crate) use log::Step;
pub use log::{Change, ChangeLog};
pub(crate) use recording::record_replay;
pub use recording::{ReplayPosition, ReplayReport, find_known_position, submit_report};
