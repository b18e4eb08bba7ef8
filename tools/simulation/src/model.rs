//! The expected content of files, with no knowledge of chunks or objects.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

const PAGE_BYTES: u64 = 1024;

/// The content of each file, by name.
pub(crate) type Files = BTreeMap<String, Content>;

/// The bytes of a sparse file. An absent page is all zeros.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Content {
    pub size: u64,
    pages: BTreeMap<u64, Arc<[u8; PAGE_BYTES as usize]>>,
}

impl Content {
    pub fn write_bytes(&mut self, mut offset: u64, mut data: &[u8]) {
        while !data.is_empty() {
            let page = self.pages.entry(offset / PAGE_BYTES).or_insert_with(|| Arc::new([0; _]));
            let target = &mut Arc::make_mut(page)[(offset % PAGE_BYTES) as usize..];
            let length = target.len().min(data.len());
            target[..length].copy_from_slice(&data[..length]);
            (offset, data) = (offset + length as u64, &data[length..]);
            self.size = self.size.max(offset);
        }
    }

    pub fn set_size(&mut self, size: u64) {
        self.size = size;
        self.pages.split_off(&size.div_ceil(PAGE_BYTES));
        if let Some(page) = self.pages.get_mut(&(size / PAGE_BYTES)) {
            Arc::make_mut(page)[(size % PAGE_BYTES) as usize..].fill(0);
        }
    }

    fn read_bytes(&self, offset: u64, length: usize) -> Vec<u8> {
        let (start, end) = (offset.min(self.size), (offset + length as u64).min(self.size));
        let first_index = start / PAGE_BYTES;
        let mut bytes = Vec::new();
        for index in first_index..end.div_ceil(PAGE_BYTES) {
            bytes.extend(self.pages.get(&index).map_or(&[0; PAGE_BYTES as usize], |page| page));
        }
        bytes.truncate((end - first_index * PAGE_BYTES) as usize);
        bytes.split_off((start % PAGE_BYTES) as usize)
    }

    /// Panics unless `segments` are the result of reading `length` bytes at `offset`.
    pub fn check_read(&self, name: &str, offset: u64, length: usize, segments: &[Bytes]) {
        let (expected, actual) = (self.read_bytes(offset, length), segments.concat());
        assert!(
            expected == actual,
            "wrong data: {name} at offset {offset}: expected {} bytes, got {}, first difference at {:?}",
            expected.len(),
            actual.len(),
            expected.iter().zip(&actual).position(|(a, b)| a != b)
        );
    }
}

/// Panics unless `actual` has exactly the names and sizes of `expected`.
pub(crate) fn check_listing<'a>(
    expected: &Files,
    actual: impl IntoIterator<Item = (&'a String, &'a pailfs_vfs::FileRecord)>,
) {
    let expected: Vec<_> = expected.iter().map(|(name, content)| (name, content.size)).collect();
    let actual: Vec<_> = actual.into_iter().map(|(name, record)| (name, record.size)).collect();
    assert_eq!(expected, actual, "wrong listing: the expected names and sizes are on the left");
}
