//! The calls between the C++ of the equality scan and [`equality`].

#![expect(clippy::boxed_local, reason = "cxx passes an owned value in a box")]

mod bridge;

use std::sync::Arc;

use bridge::ffi::{self, RowMatch};
use pailfs_duckdb::reuse::equality::{self, ColumnKind, Match, RowGroupWork, UsedEntry};

pub(crate) struct ColumnValues(equality::ColumnValues);
pub(crate) struct RowIndex(equality::RowIndex);
pub(crate) struct ColumnCopy(equality::ColumnCopy);
pub(crate) struct EntryUsage(equality::EntryUsage);
pub(crate) struct BuildCredit(Arc<equality::BuildCredit>);

pub(crate) struct ScanPolicy {
    policy: equality::ScanPolicy,
    work: RowGroupWork,
}

impl From<ffi::ColumnKind> for ColumnKind {
    fn from(
        ffi::ColumnKind { is_compressed, has_dictionary, has_many_values }: ffi::ColumnKind,
    ) -> Self {
        Self { is_compressed, has_dictionary, has_many_values }
    }
}

impl From<RowMatch> for Match {
    #[inline]
    fn from(RowMatch { row, position, value }: RowMatch) -> Self {
        Self { row, position, value }
    }
}

impl From<ffi::UsedEntry> for UsedEntry {
    fn from(entry: ffi::UsedEntry) -> Self {
        let ffi::UsedEntry { key_high, key_low, first_row, end_row, key_column, column } = entry;
        let key = u128::from(key_high) << 64 | u128::from(key_low);
        Self { key, first_row, end_row, key_column, column }
    }
}

impl From<UsedEntry> for ffi::UsedEntry {
    fn from(UsedEntry { key, first_row, end_row, key_column, column }: UsedEntry) -> Self {
        let (key_high, key_low) = ((key >> 64) as u64, key as u64);
        Self { key_high, key_low, first_row, end_row, key_column, column }
    }
}

fn convert_matches(matches: Vec<Match>) -> Vec<RowMatch> {
    let convert = |Match { row, position, value }| RowMatch { row, position, value };
    matches.into_iter().map(convert).collect()
}

fn create_column_values(row_count: usize, max_dictionary_bytes: u32) -> Box<ColumnValues> {
    Box::new(ColumnValues(equality::ColumnValues::new(row_count, max_dictionary_bytes)))
}

fn build_row_index(column: Box<ColumnValues>) -> Box<RowIndex> {
    Box::new(RowIndex(equality::RowIndex::new(column.0)))
}

fn build_column_copy(column: Box<ColumnValues>, index: &RowIndex) -> Box<ColumnCopy> {
    Box::new(ColumnCopy(equality::ColumnCopy::new(column.0, &index.0)))
}

fn list_row_id_matches(keys: &ColumnValues, first_row: i64, end_row: i64) -> Vec<RowMatch> {
    convert_matches(equality::list_row_id_matches(&keys.0, first_row..end_row))
}

fn create_entry_usage() -> Box<EntryUsage> {
    Box::new(EntryUsage(equality::EntryUsage::default()))
}

fn create_build_credit() -> Box<BuildCredit> {
    Box::new(BuildCredit(Arc::default()))
}

fn estimate_selectivity(row_count: u64, distinct_count: u64, key_count: u64) -> f64 {
    equality::estimate_selectivity(row_count, distinct_count, key_count).unwrap_or(f64::INFINITY)
}

fn should_decode_vectors(kind: ffi::ColumnKind, match_count: u64, vector_count: u64) -> bool {
    ColumnKind::from(kind).should_decode_vectors(match_count, vector_count)
}

impl ColumnValues {
    fn add_integers(&mut self, integers: &[i64]) {
        self.0.add_integers(integers);
    }

    fn encode_string(&mut self, string: &[u8]) -> i64 {
        self.0.encode_string(string).unwrap_or(-1)
    }

    fn mark_null(&mut self, row: u32) {
        self.0.mark_null(row);
    }
}

impl RowIndex {
    fn count_matches(&self, keys: &ColumnValues) -> usize {
        self.0.count_matches(&keys.0)
    }

    fn list_matches(&self, keys: &ColumnValues) -> Vec<RowMatch> {
        convert_matches(self.0.list_matches(&keys.0))
    }

    fn get_string(&self, code: i64) -> &[u8] {
        self.0.get_dictionary().get_string(code)
    }

    fn count_bytes(&self) -> usize {
        self.0.count_bytes()
    }
}

impl ColumnCopy {
    fn read_values(&self, matches: &[RowMatch], values: &mut [i64]) {
        for (value, &entry) in values.iter_mut().zip(matches) {
            *value = self.0.get_value(entry.into());
        }
    }

    fn list_nulls(&self, matches: &[RowMatch]) -> Vec<usize> {
        let candidate_count = if self.0.has_nulls() { matches.len() } else { 0 };
        (0..candidate_count).filter(|&index| self.0.is_null(matches[index].into())).collect()
    }

    fn get_string(&self, code: i64) -> &[u8] {
        self.0.get_dictionary().get_string(code)
    }

    fn count_bytes(&self) -> usize {
        self.0.count_bytes()
    }
}

impl EntryUsage {
    fn record_uses(&self, table: &str, entries: &[ffi::UsedEntry]) {
        self.0.record_uses(table, entries.iter().map(|&entry| entry.into()));
    }

    fn take_used_entries(&self) -> Vec<ffi::UsedEntries> {
        let convert = |(table, entries): (String, Vec<UsedEntry>)| ffi::UsedEntries {
            table,
            entries: entries.into_iter().map(Into::into).collect(),
        };
        self.0.take_used_entries().into_iter().map(convert).collect()
    }
}

impl BuildCredit {
    fn create_scan_policy(&self, column_count: u64) -> Box<ScanPolicy> {
        let policy = equality::ScanPolicy::new(self.0.clone(), column_count);
        Box::new(ScanPolicy { policy, work: RowGroupWork::default() })
    }
}

impl ScanPolicy {
    fn use_scan(&mut self, row_count: u64) {
        self.work = RowGroupWork::new(row_count);
    }

    fn use_index(&mut self, scanned_row_count: u64, match_count: u64) {
        (self.work.scanned_row_count, self.work.match_count) = (scanned_row_count, match_count);
    }

    fn add_uncopied_column(&mut self, kind: ffi::ColumnKind) {
        self.work.add_uncopied_column(kind.into());
    }

    fn needs_copy(&self, kind: ffi::ColumnKind) -> bool {
        self.work.needs_copy(kind.into())
    }

    fn should_use_index(&self) -> bool {
        self.policy.should_use_index(&self.work)
    }

    fn admit_build(
        &mut self,
        key: u64,
        kind: ffi::ColumnKind,
        row_count: u64,
        is_loaded: bool,
    ) -> bool {
        self.policy.admit_build(key, kind.into(), row_count, is_loaded)
    }

    fn start_build(&mut self, kind: ffi::ColumnKind, row_count: u64) -> bool {
        self.policy.start_build(kind.into(), row_count)
    }

    fn finish_build(&mut self, key: u64, kind: ffi::ColumnKind, row_count: u64, entry_bytes: u64) {
        self.policy.finish_build(key, kind.into(), row_count, entry_bytes);
    }

    fn finish_row_group(&mut self) -> bool {
        self.policy.finish_row_group(&self.work)
    }
}
