//! Announces the stored blocks that a checkpoint rewrites as a scan. See journal/lookup-prefetch.md.

use std::sync::Arc;

use crate::{DatabaseFiles, ScanKind, ScanWindow};

/// The unit of a block's position within its column.
const COLUMN_LENGTH: usize = 1 << 20;

/// The blocks of row groups that are rewritten in turn.
pub struct RewrittenBlocks {
    window: ScanWindow,
    /// The position and offset of each block of the current row group.
    blocks: Vec<(usize, u64)>,
}

impl RewrittenBlocks {
    /// Returns an empty list for the database file of `files`.
    pub fn new(files: Arc<dyn DatabaseFiles>, block_bytes: u64) -> Self {
        Self { window: ScanWindow::new(files, block_bytes, ScanKind::Drained), blocks: Vec::new() }
    }

    /// Adds the blocks of one column of the current row group, in the order of its rows.
    pub fn add_column(&mut self, offsets: &[u64]) {
        let locate = |(index, &offset)| (index * COLUMN_LENGTH / offsets.len(), offset);
        self.blocks.extend(offsets.iter().enumerate().map(locate));
    }

    /// Sends the current row group's blocks in the order of DuckDB, which reads all columns side by
    /// side. A row group can exceed the daemon's window.
    pub fn finish_row_group(&mut self) {
        self.blocks.sort_unstable();
        for (_, offset) in self.blocks.drain(..) {
            self.window.add_row_group(0, &[offset]);
        }
        self.window.send_blocks();
    }
}
