//! When a result that is not being fetched is cancelled, because it prevents a checkpoint.

use std::time::Duration;

/// The time without a fetch after which a result can be cancelled.
pub const IDLE_RESULT_TIMEOUT: Duration = Duration::from_secs(5);
/// An optional checkpoint cancels results from this many `checkpoint_threshold`s of WAL bytes on.
const CANCELLATION_THRESHOLD_COUNT: u64 = 4;

/// Returns the bytes that all idle results of an instance may buffer instead of being cancelled.
/// DuckDB does not count them toward `memory_limit`.
pub fn get_max_result_bytes(memory_limit: u64) -> u64 {
    (memory_limit / 8).min(1 << 30)
}

/// Returns the seconds that such a result's query has to complete. Together with
/// [`IDLE_RESULT_TIMEOUT`], that is less than the time after which a blocked commit is refused.
pub fn get_result_completion_timeout_seconds() -> u64 {
    3
}

/// Returns whether a checkpoint cancels the results that have exceeded [`IDLE_RESULT_TIMEOUT`].
/// `is_required` says whether a commit needs that checkpoint.
pub fn should_cancel_idle_results(is_required: bool, wal_bytes: u64, threshold_bytes: u64) -> bool {
    is_required || wal_bytes / CANCELLATION_THRESHOLD_COUNT >= threshold_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_optional_checkpoint_cancels_results_only_when_the_wal_is_large() {
        assert!(should_cancel_idle_results(true, 0, 100));
        assert!(!should_cancel_idle_results(false, 399, 100));
        assert!(should_cancel_idle_results(false, 400, 100));
    }
}
