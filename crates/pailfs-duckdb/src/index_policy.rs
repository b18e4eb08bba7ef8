//! When a reader builds a checkpointed index, and unloads its buffers. See journal/delta-indexes.md.
//! Also which indexes are verified.

/// Building an index of this many buffers takes about 20 ms, after each checkpoint.
const LARGE_INDEX_BUFFER_COUNT: u64 = 8192;
const SAMPLE_PAIR_COUNT: u64 = 16;
/// An ordered key's range in row group `n` can overlap that in `n + 1`, but not that in `n + 2`.
const SAMPLE_PAIR_DISTANCE: u64 = 2;
/// Index buffers can grow by `memory_limit` divided by this.
const MEMORY_LIMIT_DIVISOR: u64 = 8;
/// The verification delays a writer's open, and so a failover.
const MAX_VERIFIED_ROW_COUNT: u64 = 10_000_000;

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
    fn samples_are_few_and_span_the_table() {
        assert_eq!(list_order_samples(0), [0; 0]);
        assert_eq!(list_order_samples(9), [0, 2, 4, 6, 8]);
        let samples = list_order_samples(160_000);
        assert_eq!((samples.len(), samples.last()), (32, Some(&150_002)));
    }
}
