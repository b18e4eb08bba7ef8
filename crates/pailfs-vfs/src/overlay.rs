//! Private, writable views of a volume's files. Changes go to memory or to unnamed local files, and
//! are never published.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::{Client, FileRecord, ScanId, SnapshotDirectory, WritableFile};

/// A file's changes move to the local disk when they raise [`TOTAL_MEMORY_BYTES`] above this, and
/// back if the disk fails.
const MAX_MEMORY_BYTES: usize = 64 << 20;

/// The sum of [`Extents::memory_bytes`] in this process. A reader mount has a file for each version.
static TOTAL_MEMORY_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Returns an unnamed file that needs no disk.
pub fn create_memory_file() -> io::Result<File> {
    Ok(memfd_create("pailfs", MemfdFlags::CLOEXEC)?.into())
}

/// Creates the directory `path` again if a user has deleted it, and returns it.
pub fn restore_private_directory(path: &Path) -> io::Result<&Path> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map(|()| path)
}

/// The file that supplies the bytes which an [`OverlayFile`] has not changed.
pub enum BaseFile {
    /// A writer's file. The bytes that the overlay reads must not change meanwhile.
    Writable(WritableFile),
    /// A file of a snapshot, which the overlay does not retain.
    Snapshot(FileRecord, Weak<SnapshotDirectory>),
}

impl BaseFile {
    async fn read_at(&self, offset: u64, length: usize, client: Client) -> io::Result<Vec<Bytes>> {
        let result = match self {
            Self::Writable(file) => file.read_for_client(offset, length, client).await,
            Self::Snapshot(record, directory) => {
                let directory = directory.upgrade().ok_or(io::ErrorKind::NotFound)?;
                directory.read_for_client(record, offset, length, client).await
            }
        };
        result.map_err(io::Error::other)
    }
}

struct Extents {
    /// A sparse file that has each written range at its own offset.
    local_file: File,
    /// The bytes that have been written, or `None` after an attempt to move them to the disk.
    memory_bytes: Option<usize>,
    size: u64,
    /// The bytes of the base from this offset on have been truncated.
    base_size: u64,
    /// The end of each written range, by its start. The ranges neither overlap nor touch.
    written_ranges: BTreeMap<u64, u64>,
}

impl Drop for Extents {
    fn drop(&mut self) {
        self.release_memory_budget();
    }
}

impl Extents {
    /// Counts a write of `byte_count` bytes, and returns whether the file must now move to the disk.
    fn reserve_memory_budget(&mut self, byte_count: usize) -> bool {
        let Some(memory_bytes) = &mut self.memory_bytes else { return false };
        *memory_bytes += byte_count;
        TOTAL_MEMORY_BYTES.fetch_add(byte_count, Ordering::Relaxed) + byte_count > MAX_MEMORY_BYTES
    }

    fn release_memory_budget(&mut self) {
        TOTAL_MEMORY_BYTES.fetch_sub(self.memory_bytes.take().unwrap_or(0), Ordering::Relaxed);
    }

    /// Returns the written ranges that overlap or touch `range`.
    fn find_written_ranges(&self, range: &Range<u64>) -> Vec<Range<u64>> {
        let candidates = self.written_ranges.range(..=range.end).rev();
        candidates
            .map(|(&start, &end)| start..end)
            .take_while(|own| own.end >= range.start)
            .collect()
    }

    /// Copies the written ranges to `target`, which then replaces the local file.
    fn move_ranges(&mut self, target: File) -> io::Result<()> {
        for (&start, &end) in &self.written_ranges {
            [&self.local_file, &target]
                .into_iter()
                .try_for_each(|mut file| file.seek(SeekFrom::Start(start)).map(drop))?;
            io::copy(&mut (&self.local_file).take(end - start), &mut &target)?;
        }
        target.set_len(self.local_file.metadata()?.len())?;
        self.local_file = target;
        Ok(())
    }

    fn insert_range(&mut self, mut range: Range<u64>) {
        self.size = self.size.max(range.end);
        for other in self.find_written_ranges(&range) {
            self.written_ranges.remove(&other.start);
            range = range.start.min(other.start)..range.end.max(other.end);
        }
        self.written_ranges.insert(range.start, range.end);
    }
}

/// A file of an [`Overlay`].
pub struct OverlayFile {
    base: Option<BaseFile>,
    local_directory: PathBuf,
    extents: Mutex<Extents>,
}

impl OverlayFile {
    /// Returns the size in bytes.
    pub fn get_size(&self) -> u64 {
        self.extents.lock().size
    }

    /// Returns up to `length` bytes at `offset`, in consecutive segments.
    pub async fn read_at(
        &self,
        offset: u64,
        length: usize,
        client: Client,
    ) -> io::Result<Vec<Bytes>> {
        let (end, base_size, written_ranges) = {
            let extents = self.extents.lock();
            let end = offset.saturating_add(length as u64).min(extents.size).max(offset);
            let mut ranges = extents.find_written_ranges(&(offset..end));
            ranges.retain_mut(|range| {
                *range = range.start.max(offset)..range.end.min(end);
                range.start < range.end
            });
            (end, extents.base_size, ranges)
        };
        let (length, mut segments) = ((end - offset) as usize, Vec::new());
        if let Some(base) = &self.base
            && offset < base_size
            && written_ranges.first() != Some(&(offset..end))
        {
            segments = base.read_at(offset, (end.min(base_size) - offset) as usize, client).await?;
        }
        if written_ranges.is_empty() && segments.iter().map(Bytes::len).sum::<usize>() == length {
            return Ok(segments);
        }
        let mut buffer = segments.concat();
        buffer.resize(length, 0);
        for Range { start, end } in written_ranges {
            let output = &mut buffer[(start - offset) as usize..(end - offset) as usize];
            self.extents.lock().local_file.read_exact_at(output, start)?;
        }
        Ok(vec![buffer.into()])
    }

    /// Writes `data` at `offset`.
    pub fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut extents = self.extents.lock();
        if extents.local_file.write_all_at(data, offset).is_err() {
            extents.move_ranges(create_memory_file()?)?;
            extents.local_file.write_all_at(data, offset)?;
        }
        extents.insert_range(offset..offset + data.len() as u64);
        if extents.reserve_memory_budget(data.len()) {
            extents.release_memory_budget();
            let target =
                restore_private_directory(&self.local_directory).and_then(tempfile::tempfile_in);
            if let Err(error) = target.and_then(|target| extents.move_ranges(target)) {
                tracing::warn!(%error, "the blocks of a local checkpoint stay in memory");
            }
        }
        Ok(())
    }

    /// Truncates the file, or extends it with zeros.
    pub fn set_size(&self, size: u64) -> io::Result<()> {
        // A written range past the new end stays listed, and has zeros if the file grows again.
        let mut extents = self.extents.lock();
        extents.local_file.set_len(size)?;
        (extents.size, extents.base_size) = (size, extents.base_size.min(size));
        Ok(())
    }

    /// Starts to download the blocks of the base at `offsets`, for the scan `id` or for a lookup.
    pub fn prefetch_blocks(&self, id: Option<ScanId>, offsets: &[u64]) {
        match (&self.base, id) {
            (Some(BaseFile::Writable(file)), Some(id)) => file.prefetch_scan(id, offsets),
            (Some(BaseFile::Writable(file)), None) => file.prefetch_lookup(offsets),
            // The reads that follow report a released snapshot.
            (Some(BaseFile::Snapshot(record, directory)), _) => {
                directory.upgrade().map(|directory| match id {
                    Some(id) => directory.prefetch_scan(record, id, offsets),
                    None => directory.prefetch_lookup(record, offsets),
                });
            }
            (None, _) => {}
        }
    }
}

/// A directory of [`OverlayFile`]s.
pub struct Overlay {
    local_directory: PathBuf,
    files: Mutex<BTreeMap<String, Arc<OverlayFile>>>,
}

impl Overlay {
    /// Returns an empty directory, whose changes take space in `local_directory`.
    pub fn new(local_directory: PathBuf) -> Self {
        Self { local_directory, files: Mutex::default() }
    }

    /// Adds the file `name`, with the content of `base` or with none.
    pub fn insert_file(&self, name: &str, base: Option<BaseFile>) -> io::Result<Arc<OverlayFile>> {
        let size = match &base {
            Some(BaseFile::Writable(file)) => file.get_record().size,
            Some(BaseFile::Snapshot(record, _)) => record.size,
            None => 0,
        };
        let file = Arc::new(OverlayFile {
            base,
            local_directory: self.local_directory.clone(),
            extents: Mutex::new(Extents {
                local_file: create_memory_file()?,
                memory_bytes: Some(0),
                size,
                base_size: size,
                written_ranges: BTreeMap::new(),
            }),
        });
        self.files.lock().insert(name.to_owned(), file.clone());
        Ok(file)
    }

    /// Returns the file `name`.
    pub fn find_file(&self, name: &str) -> Option<Arc<OverlayFile>> {
        self.files.lock().get(name).cloned()
    }

    /// Returns the name and the size of each file.
    pub fn list_files(&self) -> Vec<(String, u64)> {
        self.files.lock().iter().map(|(name, file)| (name.clone(), file.get_size())).collect()
    }

    /// Returns whether `name` has existed.
    pub fn remove_file(&self, name: &str) -> bool {
        self.files.lock().remove(name).is_some()
    }

    /// Renames a file, replacing any file called `new_name`.
    pub fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = files.remove(name).ok_or(io::ErrorKind::NotFound)?;
        files.insert(new_name.to_owned(), file);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn keeps_its_content_when_it_outgrows_memory() {
        let usable_directory = tempfile::tempdir().unwrap();
        for directory in [usable_directory.path(), Path::new("/dev/null/unusable")] {
            let file = Overlay::new(directory.into()).insert_file("file", None).unwrap();
            file.write_at(1, b"abcd").unwrap();
            file.set_size(3).unwrap();
            file.write_at(6, &vec![b'x'; MAX_MEMORY_BYTES]).unwrap();
            file.write_at(7, b"y").unwrap();
            let content = file.read_at(0, 9, Client::Internal).await.unwrap().concat();
            assert_eq!(content, b"\0ab\0\0\0xyx");
        }
    }
}
