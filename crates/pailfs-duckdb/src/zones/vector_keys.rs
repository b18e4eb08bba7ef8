//! Identifies the values of one column in each vector of one row group.

use std::collections::BTreeMap;
use std::ops::Range;

use xxhash_rust::xxh3::Xxh3Default;

use super::combine_keys;
use crate::reuse::Key;

/// DuckDB's `STANDARD_VECTOR_SIZE`. A scan can start at any multiple of it in a row group.
pub const VECTOR_ROWS: u64 = 2048;

/// Two vectors with the same index and the same key have equal values in the rows that both have.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct VectorKeys {
    /// The key of each vector that is not in `exceptions`.
    pub base: Key,
    /// The keys of single vectors, by their index.
    pub exceptions: BTreeMap<u64, Key>,
}

impl VectorKeys {
    /// Derives new keys for the vectors in `changes`, which has a digest of the changes of each.
    pub(super) fn apply_changes(&mut self, changes: &BTreeMap<u64, Key>) {
        for (&vector, &digest) in changes {
            let key = self.exceptions.entry(vector).or_insert(self.base);
            *key = combine_keys([*key, digest]);
        }
    }
}

/// Returns a key for `prefix`, and for the values of `columns` in `rows`, which is relative to the
/// row group.
pub fn compute_range_key(prefix: Key, columns: &[VectorKeys], rows: Range<u64>) -> Key {
    let mut hasher = Xxh3Default::new();
    let mut write_key = |key: Key| hasher.update(&key.to_le_bytes());
    [prefix, rows.start.into(), rows.end.into()].into_iter().for_each(&mut write_key);
    for column in columns {
        let exceptions =
            column.exceptions.range(rows.start / VECTOR_ROWS..rows.end.div_ceil(VECTOR_ROWS));
        write_key(column.base);
        write_key(exceptions.clone().count() as Key);
        exceptions.flat_map(|(&vector, &key)| [vector.into(), key]).for_each(&mut write_key);
    }
    hasher.digest128()
}

#[test]
fn key_covers_the_row_range_and_only_its_vectors() {
    let plain = VectorKeys { base: 1, exceptions: BTreeMap::new() };
    let changed = VectorKeys { base: 1, exceptions: [(1, 2)].into() };
    let compute_key =
        |keys: &VectorKeys, rows| compute_range_key(0, std::slice::from_ref(keys), rows);
    assert_eq!(compute_key(&plain, 0..2048), compute_key(&changed, 0..2048));
    assert_ne!(compute_key(&plain, 0..2049), compute_key(&changed, 0..2049));
    assert_ne!(compute_key(&plain, 0..100), compute_key(&plain, 0..101));
    assert_ne!(compute_key(&plain, 0..4096), compute_key(&plain, 2048..4096));
}
