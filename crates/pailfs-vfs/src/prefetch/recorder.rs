//! The writer's record of its accesses to one file, from which it derives the hints.

use pailfs_duckdb::database_file::BlockLists;
use std::collections::BTreeSet;

use super::hints::{ChunkList, PrefetchHints};

const MAX_READ_COUNT: usize = 64 << 10;
const MAX_CARRIED_COUNT: usize = 4 << 10;
/// Every reader machine looks up the whole `written` hint, so a large bulk load has none.
const MAX_WRITTEN_COUNT: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct AccessRecorder {
    metadata: BTreeSet<u64>,
    read: BTreeSet<u64>,
    written_by_last_checkpoint: BTreeSet<u64>,
    written_since_checkpoint: BTreeSet<u64>,
    is_header_changed: bool,
    is_database: bool,
}

impl AccessRecorder {
    /// Continues from the hints of the previous writer.
    pub fn new(hints: &PrefetchHints) -> Self {
        Self {
            metadata: hints.metadata.list_indexes().collect(),
            read: hints.read.list_indexes().collect(),
            written_by_last_checkpoint: hints.written.list_indexes().collect(),
            is_database: true,
            ..Self::default()
        }
    }

    pub fn record_read(&mut self, index: u64) {
        if self.read.len() < MAX_READ_COUNT {
            self.read.insert(index);
        }
    }

    pub fn record_write(&mut self, index: u64) {
        self.is_header_changed |= index == 0;
        self.read.remove(&index);
        if self.written_since_checkpoint.len() <= MAX_WRITTEN_COUNT {
            self.written_since_checkpoint.insert(index);
        }
    }

    /// Whether the header has been written since [`Self::record_checkpoint`].
    pub fn is_header_changed(&self) -> bool {
        self.is_header_changed
    }

    /// Notes a new header, with its block lists if they could be read.
    pub fn record_checkpoint(&mut self, is_database: bool, lists: Option<BlockLists>) {
        self.is_database = is_database;
        self.is_header_changed = false;
        self.written_by_last_checkpoint = self.take_written();
        // DuckDB keeps unchanged index blocks in memory, and will not read them again although a
        // replay needs them. They stay in the record, unless they are so many that a scan read them.
        self.read.retain(|index| {
            lists.as_ref().is_some_and(|lists| !lists.free.contains(&index.wrapping_sub(1)))
        });
        if self.read.len() > MAX_CARRIED_COUNT {
            self.read.clear();
        }
        self.metadata = lists
            .iter()
            .flat_map(|lists| &lists.metadata)
            .map(|block| block.saturating_add(1))
            .collect();
    }

    /// Returns the indexes written since the last checkpoint, or none if they are too many.
    fn take_written(&mut self) -> BTreeSet<u64> {
        let written = std::mem::take(&mut self.written_since_checkpoint);
        if written.len() > MAX_WRITTEN_COUNT { BTreeSet::new() } else { written }
    }

    /// Returns `hints`, with the recorded writes as those of the last checkpoint.
    pub fn update_written_hint(mut self, hints: &PrefetchHints) -> PrefetchHints {
        PrefetchHints { written: ChunkList::new(&self.take_written()), ..hints.clone() }
    }

    /// Returns the hints, which only a database file has.
    pub fn build_hints(&self) -> Option<PrefetchHints> {
        self.is_database.then(|| PrefetchHints {
            metadata: ChunkList::new(&self.metadata),
            read: ChunkList::new(&self.read),
            written: ChunkList::new(&self.written_by_last_checkpoint),
        })
    }
}
