//! The left-right reader: which replica a transaction gets, and how replicas advance.
//!
//! A **replica** is a read-only DuckDB attachment of one checkpoint. A transaction **pins** one.
//! A background thread replays new commits on an unpinned **standby**, and makes it current. A
//! connection can **hold** a version across transactions, which retains its snapshot but not
//! necessarily its replica.
//!
//! Invariants:
//!
//! - Only the background thread opens, changes or closes a replica. It first takes the replica out
//!   of the set, so that no transaction can reach it.
//! - A replica is discarded after any error in a replay.
//! - At the replica limit, the oldest long transaction is **revoked** for a request that waits. A
//!   short one never is, and no new request fails.
//! - The current version never decreases.
//! - A request that the current replica satisfies does not access the daemon.

mod catalog_oids;
mod change_recorder;
mod change_wait;
mod clock;
mod column_blocks;
mod daemon_watch;
mod dormancy;
mod failure;
mod follower;
mod freshness;
mod lookup_usage;
mod outage;
mod pacer;
mod replay_monitor;
mod replica_files;
mod replica_limit;
mod replica_set;
mod report;
mod resident_blocks;
mod restart_log;
mod source;
#[cfg(test)]
mod tests;
mod warm_up;
mod worker;

use std::sync::Arc;

pub use catalog_oids::should_discard_absent_oids;
pub use change_wait::ChangeWait;
pub use failure::can_need_new_reader;
pub use follower::{Follower, Hold, Pin, ReaderStatus};
pub use freshness::Requirements;
pub use lookup_usage::{LookupUsage, UsedTable};
pub use pacer::finish_paced_step;
use pailfs_client::{Error, Result};
pub use replica_files::ReplicaFiles;
pub use resident_blocks::ResidentBlocks;

/// The calls of DuckDB's internal API that the background thread needs.
pub trait ReplicaHost: Send + Sync {
    /// Keeps the DuckDB instance alive until [`ReplicaHost::release_instance`]. Returns false if
    /// it is being destroyed.
    fn retain_instance(&self) -> bool;

    /// Can destroy the instance, which calls [`Follower::stop`] on this thread.
    fn release_instance(&self);

    /// Drops the pins of results that are computed completely, and not fetched to their end.
    fn release_complete_results(&self);

    /// Fails the unfinished results on the replica `id` with `cause`, which drops their pins. Does
    /// nothing unless results that wait for a fetch have all of its `pin_count` pins.
    fn fail_stalled_results(&self, id: u64, pin_count: usize, cause: &str);

    /// Fails the running and later queries of the transactions on the replica `id` with `error`.
    fn revoke_replica(&self, id: u64, error: &Error);

    /// Attaches `files` as the replica `id`, and replays their WAL. Returns the replayed bytes.
    fn open_replica(&self, id: u64, files: Arc<ReplicaFiles>) -> Result<u64>;

    /// Replays the WAL of the replica's files. Returns the replayed bytes.
    fn replay_wal(&self, id: u64) -> Result<u64>;

    /// Loads what recent queries have used into the replica `id`, until `should_stop`. That can
    /// pause the thread, so it is called between steps of about a millisecond, and without a lock
    /// that a request takes.
    fn warm_up_replica(&self, id: u64, should_stop: &dyn Fn() -> bool);

    /// Sends the daemon the blocks of the replica `id` that belong to the resident set, if they are due.
    /// Returns false if some are left for a further call.
    fn send_resident_blocks(&self, id: u64) -> bool;

    /// Destroys the replica, if it exists.
    fn close_replica(&self, id: u64);

    /// Returns the size of the replica's metadata blocks.
    fn get_metadata_bytes(&self, id: u64) -> u64;

    /// Returns DuckDB's `memory_limit`.
    fn get_memory_limit(&self) -> u64;

    /// Writes a warning to DuckDB's log.
    fn log_warning(&self, message: &str);
}
