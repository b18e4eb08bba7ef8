//! Which of the writer's hints to follow. Every reader machine gets the same hints at once, so a
//! large download needs evidence that this machine's clients read it.

use std::collections::{BTreeMap, BTreeSet};

use super::download::Candidate;
use super::{ChunkList, PrefetchHints};
use crate::FileRecord;

/// More new `read` hints than this can come from a scan or a checkpoint in the writer, which no
/// reader needs. A process that starts has none of the index blocks yet.
const MAX_TRUSTED_READ_BYTES: u64 = 16 << 20;
const MAX_TRUSTED_FIRST_READ_BYTES: u64 = 128 << 20;
/// Such hints are followed once clients have missed this many of them.
const CONFIRMING_MISS_COUNT: usize = 4;
/// This much of a checkpoint is downloaded even if no client read the previous ones.
const MIN_WRITTEN_BUDGET_BYTES: u64 = 4 << 20;

/// The hints of a snapshot that the previous snapshot did not have.
pub(super) struct NewHints {
    pub metadata: Vec<u64>,
    pub read: Vec<u64>,
    pub written: Vec<u64>,
}

/// The progress on the hints of one file.
#[derive(Default)]
pub(super) struct HintSelection {
    /// The revision of the file that `handled` and `deferred` refer to.
    revision: u64,
    handled: BTreeSet<u64>,
    /// Hints that wait for confirming misses.
    deferred: BTreeSet<u64>,
    confirming_miss_count: usize,
    written: ChunkList,
    /// The stored size of each chunk that was hinted since that list, or 0 once it has been read.
    stored_bytes: BTreeMap<u64, u64>,
    /// The stored bytes of those that clients have read. The next checkpoint replaces such chunks.
    read_bytes: u64,
    /// The largest `read_bytes` of an earlier list, halved with each list since.
    expected_read_bytes: u64,
}

impl HintSelection {
    /// Returns the part of `hints` that no earlier call has returned for this revision of `file`.
    pub fn take_new_hints(&mut self, file: &FileRecord, hints: &PrefetchHints) -> NewHints {
        if self.revision != file.revision {
            (self.revision, self.confirming_miss_count) = (file.revision, 0);
            self.handled.clear();
            self.deferred.clear();
        }
        let mut take_new = |list: &ChunkList| -> Vec<u64> {
            list.list_indexes().filter(|&index| self.handled.insert(index)).collect()
        };
        let (metadata, read) = (take_new(&hints.metadata), take_new(&hints.read));
        let mut written = Vec::new();
        if hints.written != self.written {
            self.written = hints.written.clone();
            self.stored_bytes.clear();
            self.expected_read_bytes =
                std::mem::take(&mut self.read_bytes).max(self.expected_read_bytes / 2);
            written.extend(self.written.list_indexes());
        }
        NewHints { metadata, read, written }
    }

    /// Returns which of the new `read` hints to download now: all or none.
    pub fn select_read(&mut self, candidates: &[Candidate], is_first_snapshot: bool) -> Vec<u64> {
        self.record_candidates(candidates);
        let missing = candidates.iter().filter(|candidate| !candidate.is_cached);
        let indexes = missing.clone().map(|candidate| candidate.index);
        let max_bytes =
            if is_first_snapshot { MAX_TRUSTED_FIRST_READ_BYTES } else { MAX_TRUSTED_READ_BYTES };
        if missing.map(|candidate| candidate.stored_bytes).sum::<u64>() <= max_bytes {
            return indexes.collect();
        }
        self.deferred.extend(indexes);
        Vec::new()
    }

    /// Returns which chunks of a new `written` list to download, in ascending order.
    ///
    /// The budget follows what clients read of earlier hints. Every chunk saves one round trip at
    /// most, so the smallest go first: narrow columns and indexes before documents.
    pub fn select_written(&mut self, mut candidates: Vec<Candidate>) -> Vec<u64> {
        self.record_candidates(&candidates);
        candidates.retain(|candidate| !candidate.is_cached);
        candidates.sort_by_key(|candidate| candidate.stored_bytes);
        let budget_bytes = MIN_WRITTEN_BUDGET_BYTES + self.expected_read_bytes * 3 / 2;
        let selected = candidates.iter().scan(budget_bytes, |remaining_bytes, candidate| {
            *remaining_bytes = remaining_bytes.checked_sub(candidate.stored_bytes)?;
            Some(candidate.index)
        });
        selected.collect::<BTreeSet<u64>>().into_iter().collect()
    }

    fn record_candidates(&mut self, candidates: &[Candidate]) {
        for candidate in candidates {
            self.stored_bytes.entry(candidate.index).or_insert(candidate.stored_bytes);
        }
    }

    /// Notes a client's read of `index`, and returns the deferred hints if it confirms them.
    pub fn record_read(&mut self, file: &FileRecord, index: u64, is_miss: bool) -> Vec<u64> {
        if self.revision == file.revision {
            self.read_bytes += self.stored_bytes.get_mut(&index).map_or(0, std::mem::take);
            self.confirming_miss_count += usize::from(self.deferred.remove(&index) && is_miss);
        }
        if self.confirming_miss_count < CONFIRMING_MISS_COUNT {
            return Vec::new();
        }
        self.confirming_miss_count = 0;
        std::mem::take(&mut self.deferred).into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use pailfs_engine::FileId;

    use super::*;
    use crate::Grid;

    fn create_file(revision: u64) -> FileRecord {
        FileRecord { id: FileId(0), revision, size: 1 << 40, grid: Grid::default(), modified_at: 0 }
    }

    fn create_candidates(indexes: Range<u64>, get_bytes: impl Fn(u64) -> u64) -> Vec<Candidate> {
        indexes
            .map(|index| Candidate { index, stored_bytes: get_bytes(index), is_cached: false })
            .collect()
    }

    /// Returns the selected chunks of a checkpoint, of which clients then read `read_count`.
    fn run_checkpoint(
        selection: &mut HintSelection,
        candidates: Vec<Candidate>,
        read_count: usize,
    ) -> Vec<u64> {
        let indexes: BTreeSet<u64> = candidates.iter().map(|candidate| candidate.index).collect();
        let file = create_file(selection.revision + 1);
        let hints = PrefetchHints { written: ChunkList::new(&indexes), ..Default::default() };
        assert_eq!(selection.take_new_hints(&file, &hints).written.len(), indexes.len());
        assert!(selection.take_new_hints(&file, &hints).written.is_empty());
        let selected = selection.select_written(candidates);
        for index in indexes.into_iter().take(read_count) {
            selection.record_read(&file, index, false);
        }
        selected
    }

    #[test]
    fn follows_many_read_hints_only_after_confirming_misses() {
        let (mut selection, file) = (HintSelection::default(), create_file(0));
        let candidates = create_candidates(0..100, |_| 256 << 10);
        assert_eq!(selection.select_read(&candidates[..64], false).len(), 64);
        assert_eq!(selection.select_read(&candidates, true).len(), 100);
        assert!(selection.select_read(&candidates, false).is_empty());
        assert!((0..10).all(|index| selection.record_read(&file, index, false).is_empty()));
        let counts =
            [5000, 20, 21, 22, 23].map(|index| selection.record_read(&file, index, true).len());
        assert_eq!(counts, [0, 0, 0, 0, 86]);
    }

    #[test]
    fn downloads_a_checkpoint_in_proportion_to_the_reads_of_earlier_ones() {
        let mut selection = HintSelection::default();
        let counts = [(0, 0), (1, 1000), (2, 0), (3, 0), (4, 0)].map(|(number, read_count)| {
            let candidates = create_candidates(number * 1000..(number + 1) * 1000, |_| 256 << 10);
            run_checkpoint(&mut selection, candidates, read_count).len()
        });
        assert_eq!(counts, [16, 16, 1000, 766, 391]);
    }

    #[test]
    fn downloads_the_first_checkpoint_if_clients_read_what_the_writer_read() {
        let (mut selection, file) = (HintSelection::default(), create_file(0));
        let candidates = create_candidates(0..1000, |_| 256 << 10);
        for _ in 0..3 {
            selection.select_read(&candidates, false);
            (0..100).for_each(|index| drop(selection.record_read(&file, index, false)));
        }
        assert_eq!(run_checkpoint(&mut selection, candidates, 0).len(), 16 + 150);
    }

    #[test]
    fn prefers_the_smallest_chunks_of_a_checkpoint() {
        let is_small = |index: u64| index % 10 == 9;
        let candidates =
            create_candidates(0..1000, |index| if is_small(index) { 40 << 10 } else { 256 << 10 });
        let expected: Vec<u64> = (0..1000).filter(|&index| is_small(index)).collect();
        assert_eq!(run_checkpoint(&mut HintSelection::default(), candidates, 0), expected);
    }
}
