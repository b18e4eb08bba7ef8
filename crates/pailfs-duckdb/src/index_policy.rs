//! When a reader builds a checkpointed index, and unloads its buffers. See journal/delta-indexes.md.
//! Also which indexes are verified, and when random keys postpone a checkpoint.

/// Building an index of this many buffers takes about 20 ms, after each checkpoint.
const LARGE_INDEX_BUFFER_COUNT: u64 = 8192;
const SAMPLE_PAIR_COUNT: u64 = 16;
/// An ordered key's range in row group `n` can overlap that in `n + 1`, but not that in `n + 2`.
const SAMPLE_PAIR_DISTANCE: u64 = 2;
/// Index buffers can grow by `memory_limit` divided by this.
const MEMORY_LIMIT_DIVISOR: u64 = 8;
/// The verification delays a writer's open, and so a failover.
const MAX_VERIFIED_ROW_COUNT: u64 = 10_000_000;

/// DuckDB's default `checkpoint_threshold`. Any other is the user's choice, and does not grow.
const DEFAULT_THRESHOLD_BYTES: u64 = 16 << 20;
/// Every new replica, and the next writer, replays the whole WAL.
const MAX_GROWN_THRESHOLD_BYTES: u64 = 128 << 20;
/// Index buffers compress to about a quarter, so a checkpoint uploads about as much of them as of rows.
const REWRITTEN_BYTES_PER_WAL_BYTE: u64 = 4;

/// Returns the WAL size at which a checkpoint is due, if that must rewrite `rewritten_bytes` of old
/// index buffers. They stay in memory until then. See journal/random-keys.md.
pub fn grow_checkpoint_threshold(
    threshold_bytes: u64,
    rewritten_bytes: u64,
    memory_limit: u64,
) -> u64 {
    if threshold_bytes != DEFAULT_THRESHOLD_BYTES || rewritten_bytes > memory_limit / 2 {
        return threshold_bytes;
    }
    (rewritten_bytes / REWRITTEN_BYTES_PER_WAL_BYTE)
        .clamp(threshold_bytes, MAX_GROWN_THRESHOLD_BYTES)
}

/// Returns whether a replica gives up a delta index of `delta_bytes`, if all indexes of its instance
/// have `total_bytes`. The other replica is about to need as much.
pub fn should_abandon_delta(delta_bytes: u64, total_bytes: u64, memory_limit: u64) -> bool {
    total_bytes > memory_limit / 2 && delta_bytes > memory_limit / 16
}

/// Returns whether a writer verifies each `CREATE INDEX` of a table, even if the file shows no reason.
/// See journal/bugs/imported-index-has-other-keys.md.
pub fn should_verify_plain_indexes(row_count: u64) -> bool {
    row_count <= MAX_VERIFIED_ROW_COUNT
}

/// Returns whether an index is worth building only if its key is unordered.
pub fn is_index_large(buffer_count: u64) -> bool {
    buffer_count >= LARGE_INDEX_BUFFER_COUNT
}

/// Returns ascending row group indexes. A key is ordered if its ranges in these ascend disjointly.
pub fn list_order_samples(row_group_count: u64) -> Vec<u64> {
    let stride = (row_group_count / SAMPLE_PAIR_COUNT).max(2 * SAMPLE_PAIR_DISTANCE);
    (0..row_group_count.div_ceil(stride))
        .flat_map(|pair| [pair * stride, pair * stride + SAMPLE_PAIR_DISTANCE])
        .filter(|&index| index < row_group_count)
        .collect()
}

/// Returns whether to unload the index buffers, which have grown by `grown_bytes` since they last were.
pub fn should_unload_indexes(grown_bytes: u64, memory_limit: u64) -> bool {
    grown_bytes > memory_limit / MEMORY_LIMIT_DIVISOR
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_default_threshold_grows_and_only_within_the_memory_limit() {
        let grow = |threshold: u64, rewritten: u64| {
            grow_checkpoint_threshold(threshold << 20, rewritten << 20, 4000 << 20) >> 20
        };
        assert_eq!([0, 64, 200, 2000, 2001].map(|mib| grow(16, mib)), [16, 16, 50, 128, 16]);
        assert_eq!([0, 15, 64].map(|mib| grow(mib, 2000)), [0, 15, 64]);
    }

    #[test]
    fn samples_are_few_and_span_the_table() {
        assert_eq!(list_order_samples(0), [0; 0]);
        assert_eq!(list_order_samples(9), [0, 2, 4, 6, 8]);
        let samples = list_order_samples(160_000);
        assert_eq!((samples.len(), samples.last()), (32, Some(&150_002)));
    }
}
