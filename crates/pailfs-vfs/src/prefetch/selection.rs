//! Which of the writer's hints to follow. Every reader machine gets the same hints at once, so a
//! large list is followed only on evidence that this machine's clients read it.

use std::collections::BTreeSet;

use super::{ChunkList, PrefetchHints};
use crate::FileRecord;

/// More new `read` hints than this can come from a scan in the writer, which no reader needs.
const MAX_TRUSTED_READ_COUNT: usize = 1024;
/// Such hints are followed once clients have read this many of them.
const CONFIRMING_READ_COUNT: usize = 4;
/// A longer `written` list is followed only if clients read half as many of the previous one.
const MAX_TRUSTED_WRITTEN_COUNT: usize = 128;

/// The progress on the hints of one file.
#[derive(Default)]
pub(super) struct HintSelection {
    /// The revision of the file that `handled` and `deferred` refer to.
    revision: u64,
    handled: BTreeSet<u64>,
    /// Hints that wait for confirming reads.
    deferred: BTreeSet<u64>,
    confirming_read_count: usize,
    /// The last `written` list, and the part of it that no client has read.
    written: ChunkList,
    unread_written: BTreeSet<u64>,
}

impl HintSelection {
    /// Returns the hints to follow now, most urgent first.
    pub fn select_hints(
        &mut self,
        file: &FileRecord,
        hints: &PrefetchHints,
        include_written: bool,
    ) -> Vec<u64> {
        if self.revision != file.revision {
            (self.revision, self.confirming_read_count) = (file.revision, 0);
            self.handled.clear();
            self.deferred.clear();
        }
        let mut select_new = |list: &ChunkList| -> Vec<u64> {
            list.list_indexes().filter(|&index| self.handled.insert(index)).collect()
        };
        let (mut indexes, read) = (select_new(&hints.metadata), select_new(&hints.read));
        if read.len() > MAX_TRUSTED_READ_COUNT {
            self.deferred.extend(read);
        } else {
            indexes.extend(read);
        }
        if hints.written != self.written {
            let read_count = self.written.list_indexes().count() - self.unread_written.len();
            self.written = hints.written.clone();
            self.unread_written = self.written.list_indexes().collect();
            if include_written
                && self.unread_written.len() <= MAX_TRUSTED_WRITTEN_COUNT.max(read_count * 2)
            {
                indexes.extend(&self.unread_written);
            }
        }
        indexes
    }

    /// Notes a client's read of `index`, and returns the deferred hints if it confirms them.
    pub fn record_read(&mut self, file: &FileRecord, index: u64) -> BTreeSet<u64> {
        if self.revision == file.revision {
            self.unread_written.remove(&index);
            self.confirming_read_count += usize::from(self.deferred.remove(&index));
        }
        if self.confirming_read_count < CONFIRMING_READ_COUNT {
            return BTreeSet::new();
        }
        self.confirming_read_count = 0;
        std::mem::take(&mut self.deferred)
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

    fn create_hints(read: Range<u64>, written: Range<u64>) -> PrefetchHints {
        let (read, written) = (ChunkList::new(&read.collect()), ChunkList::new(&written.collect()));
        PrefetchHints { read, written, ..PrefetchHints::default() }
    }

    #[test]
    fn follows_many_read_hints_only_after_confirming_reads() {
        let (mut selection, file) = (HintSelection::default(), create_file(1));
        assert_eq!(selection.select_hints(&file, &create_hints(0..10, 0..0), true).len(), 10);
        assert!(selection.select_hints(&file, &create_hints(0..2010, 0..0), true).is_empty());
        let counts = [5000, 20, 21, 22, 23].map(|index| selection.record_read(&file, index).len());
        assert_eq!(counts, [0, 0, 0, 0, 1996]);
    }

    #[test]
    fn follows_a_large_checkpoint_only_if_the_previous_one_was_read() {
        let mut selection = HintSelection::default();
        let mut run_checkpoint = |revision, written: Range<u64>, read_count| {
            let file = create_file(revision);
            let selected =
                selection.select_hints(&file, &create_hints(0..0, written.clone()), true);
            written.take(read_count).for_each(|index| drop(selection.record_read(&file, index)));
            selected.len()
        };
        assert_eq!(run_checkpoint(1, 0..100, 100), 100);
        assert_eq!(run_checkpoint(2, 100..400, 200), 0);
        assert_eq!(run_checkpoint(3, 400..700, 10), 300);
        assert_eq!(run_checkpoint(4, 700..1000, 0), 0);
    }
}
