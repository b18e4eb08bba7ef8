//! The calls of DuckDB's file system.

use std::sync::Arc;
use std::time::Instant;

use pailfs_client::{Result, take_miss_flag};
use pailfs_duckdb::{DatabaseFiles, File, FileCursor, ScanKind, lookup_prefetch};

use crate::bridge::ffi;
use crate::contain_panic;
use crate::timeouts::run_with_timeout;

pub(crate) struct Directory(pub Arc<dyn DatabaseFiles>);

pub(crate) struct OpenFile {
    file: Box<dyn File>,
    cursor: FileCursor,
}

pub(crate) struct ScanWindow(pailfs_duckdb::ScanWindow);

pub(crate) fn get_max_leaf_node_count() -> u64 {
    lookup_prefetch::MAX_LEAF_NODE_COUNT
}

impl Directory {
    pub fn open_file(&self, suffix: &str, may_create: bool) -> Result<*mut OpenFile> {
        let file = contain_panic(|| self.0.clone().open_file(suffix, may_create))?;
        let create =
            |file| Box::into_raw(Box::new(OpenFile { file, cursor: FileCursor::default() }));
        Ok(file.map_or(std::ptr::null_mut(), create))
    }

    pub fn create_scan_window(
        &self,
        block_bytes: u64,
        is_drained: bool,
        is_ordered: bool,
    ) -> Box<ScanWindow> {
        let kind = match (is_drained, is_ordered) {
            (true, _) => ScanKind::Drained,
            (false, true) => ScanKind::Ordered,
            (false, false) => ScanKind::Streamed,
        };
        Box::new(ScanWindow(pailfs_duckdb::ScanWindow::new(self.0.clone(), block_bytes, kind)))
    }

    pub fn prefetch_lookup(&self, offsets: &[u64]) {
        lookup_prefetch::announce_blocks(&*self.0, offsets);
    }

    pub fn remove_file(&self, suffix: &str) -> Result<bool> {
        contain_panic(|| self.0.remove_file(suffix))
    }

    pub fn rename_file(&self, suffix: &str, new_suffix: &str) -> Result<()> {
        contain_panic(|| self.0.rename_file(suffix, new_suffix))
    }
}

impl ScanWindow {
    pub fn record_position(&mut self, batch_index: u64) -> bool {
        self.0.record_position(batch_index)
    }

    pub fn should_unload_blocks(&self, used_bytes: u64, max_bytes: u64) -> bool {
        self.0.should_unload_blocks(used_bytes, max_bytes)
    }

    pub fn has_capacity(&self, batch_index: u64) -> bool {
        self.0.has_capacity(batch_index)
    }

    pub fn add_row_group(&mut self, batch_index: u64, offsets: &[u64]) {
        self.0.add_row_group(batch_index, offsets);
    }

    pub fn send_blocks(&mut self) {
        self.0.send_blocks();
    }
}

impl OpenFile {
    pub fn get_size(&self) -> Result<u64> {
        contain_panic(|| self.file.get_size())
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        take_miss_flag();
        let started_at = Instant::now();
        let result = run_with_timeout(|| contain_panic(|| self.file.read_at(offset, buffer)));
        let wait_microseconds = started_at.elapsed().as_micros() as u64;
        ffi::RecordQueryRead(buffer.len() as u64, take_miss_flag(), wait_microseconds);
        result
    }

    pub fn read_next(&mut self, buffer: &mut [u8]) -> Result<usize> {
        let read_at = |offset, output: &mut [u8]| self.file.read_at(offset, output);
        contain_panic(|| self.cursor.read_bytes(self.file.get_size()?, read_at, buffer))
    }

    pub fn should_prefetch(&self) -> bool {
        self.file.should_prefetch()
    }

    pub fn get_offset(&self) -> u64 {
        self.cursor.offset
    }

    pub fn set_offset(&mut self, offset: u64) {
        self.cursor.offset = offset;
    }

    pub fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        contain_panic(|| self.file.write_at(offset, data))
    }

    pub fn append(&self, data: &[u8]) -> Result<()> {
        contain_panic(|| self.file.append(data))
    }

    pub fn set_size(&self, size: u64) -> Result<()> {
        contain_panic(|| self.file.set_size(size))
    }

    pub fn sync(&self) -> Result<()> {
        contain_panic(|| self.file.sync())
    }
}
