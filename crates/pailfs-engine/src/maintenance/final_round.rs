//! Whether a closing writer leaves its round of compaction and collection to a later one.
//!
//! That round has about nine serial round trips. Jobs that follow each other closely need it only as
//! often as one long-lived writer does. See journal/short-lived-writers.md.

use futures::future::{join, try_join3};

use super::Maintenance;
use crate::Result;
use crate::format::{Envelope, Heartbeat, HistorySummary, Usage};
use crate::keys::{HEARTBEAT_KEY, HISTORY_SUMMARY_KEY};

/// A writer that has added more garbage than a log object's size divided by this runs the round.
const GARBAGE_DIVISOR: u64 = 2;

/// Includes the objects that only the history protects.
fn count_garbage_bytes(usage: Usage) -> u64 {
    (usage.log_bytes + usage.retired_bytes).saturating_sub(usage.live_bytes)
}

impl Maintenance {
    /// Returns true after a flush, if this writer is too young for a periodic round, has added little
    /// garbage, and follows a recent round.
    pub async fn try_postpone_final_round(&self) -> bool {
        let (volume, (started_at, first_usage)) = (&self.state.volume, self.start);
        let options = &volume.options;
        if options.is_bulk_transfer || volume.get_time() - started_at >= self.get_flush_delay() {
            return false;
        }
        let (flushed, is_recent) = join(self.run_flush(), self.is_last_round_recent()).await;
        let usage = self.state.get_snapshot().get_manifest().usage;
        let max_bytes =
            count_garbage_bytes(first_usage) + options.log_object_bytes / GARBAGE_DIVISOR;
        flushed.is_ok() && is_recent.unwrap_or(false) && count_garbage_bytes(usage) <= max_bytes
    }

    /// Whether a writer's round has run in the maintenance interval before this writer's open, and the
    /// previous writer has closed, and so has left no orphan. Both times are the store's.
    async fn is_last_round_recent(&self) -> Result<bool> {
        let (state, store) = (&self.state, &self.state.volume.store);
        let Some(lease_key) = state.lease.get_valid_key() else { return Ok(false) };
        // A round stores the summary if it has found a new restore point.
        let reads = try_join3(
            store.get(&lease_key),
            store.get(HISTORY_SUMMARY_KEY),
            store.get(HEARTBEAT_KEY),
        );
        let (Some(lease), Some(summary), Some(heartbeat)) = reads.await? else { return Ok(false) };
        let (heartbeat, snapshot) =
            (Heartbeat::decode(HEARTBEAT_KEY, &heartbeat.body)?, state.get_snapshot());
        let previous_writer = snapshot.get_manifest().previous_writers.last();
        let round_age = lease.modified_at.duration_since(summary.modified_at);
        Ok(heartbeat.is_closed
            && HistorySummary::decode(HISTORY_SUMMARY_KEY, &summary.body)?.is_from_writer
            && previous_writer.is_some_and(|writer| writer.writer_id.0 == heartbeat.writer_id)
            && round_age.is_ok_and(|age| age < state.volume.options.maintenance_interval))
    }
}
