//! Lets a replica open each checkpoint before its header is written.
//!
//! The header is a checkpoint's only commit point, so this covers every checkpoint, whatever started
//! it. After a failure the file still has its previous header, and the WAL that belongs to it.

use std::sync::Arc;

use pailfs_client::{Error, Result};

use crate::changes::CommitTracker;
use crate::files::{DatabaseFiles, File};

/// The offsets of the two database headers, which checkpoints write in turn.
pub(super) const HEADER_OFFSETS: [u64; 2] = [4096, 8192];

/// Opens the given files read-only, and closes them again.
pub type OpenReplica = Box<dyn Fn(Arc<dyn DatabaseFiles>) -> Result<()> + Send + Sync>;

/// A writer's files, in which the write of a header fails unless `open_replica` succeeds with it.
pub struct VerifiedFiles {
    /// The writer's files.
    pub files: Arc<dyn DatabaseFiles>,
    /// Called with the files as they would be after the write.
    pub open_replica: OpenReplica,
    /// Adds its summary to each header, before the replica opens it.
    pub commit_tracker: Arc<CommitTracker>,
}

#[derive(Clone)]
struct PendingCheckpoint {
    file: Arc<dyn File>,
    header_offset: u64,
    header: Vec<u8>,
}

struct VerifiedFile {
    files: Arc<VerifiedFiles>,
    file: Arc<dyn File>,
}

impl DatabaseFiles for VerifiedFiles {
    fn open_file(self: Arc<Self>, suffix: &str, may_create: bool) -> Result<Option<Box<dyn File>>> {
        Ok(match self.files.clone().open_file(suffix, may_create)? {
            Some(file) if suffix.is_empty() => {
                Some(Box::new(VerifiedFile { files: self, file: file.into() }))
            }
            wal => wal,
        })
    }

    fn prefetch_scan(&self, scan_id: u64, offsets: &[u64]) -> Result<()> {
        self.files.prefetch_scan(scan_id, offsets)
    }

    fn prefetch_lookup(&self, offsets: &[u64]) -> Result<()> {
        self.files.prefetch_lookup(offsets)
    }

    fn remove_file(&self, suffix: &str) -> Result<bool> {
        self.files.remove_file(suffix)
    }

    fn rename_file(&self, suffix: &str, new_suffix: &str) -> Result<()> {
        self.files.rename_file(suffix, new_suffix)
    }
}

impl File for VerifiedFile {
    fn get_size(&self) -> Result<u64> {
        self.file.get_size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
        // The first headers of a new database extend the file, and describe no checkpoint.
        if HEADER_OFFSETS.contains(&offset) && offset < self.file.get_size()? {
            let header = self.files.commit_tracker.add_summary(data).unwrap_or(data.to_vec());
            let file = self.file.clone();
            let checkpoint = Arc::new(PendingCheckpoint { file, header_offset: offset, header });
            (self.files.open_replica)(checkpoint.clone()).map_err(describe_failure)?;
            return self.file.write_at(offset, &checkpoint.header);
        }
        self.file.write_at(offset, data)
    }

    fn set_size(&self, size: u64) -> Result<()> {
        self.file.set_size(size)
    }

    fn sync(&self) -> Result<()> {
        self.file.sync()
    }
}

fn describe_failure(error: Error) -> Error {
    let prefix = "the checkpoint was not published, because a reader could not open it";
    // A stack trace follows the first line of DuckDB's internal errors.
    let cause = error.message.lines().next().unwrap_or_default();
    Error::new(error.kind, format!("{prefix}: {cause}"))
}

impl DatabaseFiles for PendingCheckpoint {
    /// Opens no WAL, because the checkpoint already contains its commits.
    fn open_file(self: Arc<Self>, suffix: &str, _: bool) -> Result<Option<Box<dyn File>>> {
        Ok(suffix.is_empty().then(|| Box::new(Arc::unwrap_or_clone(self)) as _))
    }
}

impl File for PendingCheckpoint {
    fn get_size(&self) -> Result<u64> {
        self.file.get_size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file.read_at(offset, buffer)?;
        let header_index = offset.saturating_sub(self.header_offset) as usize;
        let buffer_index = self.header_offset.saturating_sub(offset) as usize;
        let header = self.header.iter().skip(header_index);
        buffer.iter_mut().skip(buffer_index).zip(header).for_each(|(output, byte)| *output = *byte);
        Ok(())
    }

    /// The replica reads only the catalog, which is a small part of the metadata.
    fn should_prefetch(&self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use pailfs_client::ErrorKind;
    use parking_lot::Mutex;

    use super::*;

    /// Every suffix opens the same bytes.
    #[derive(Clone, Default)]
    struct MemoryFile(Arc<Mutex<Vec<u8>>>);

    impl DatabaseFiles for MemoryFile {
        fn open_file(self: Arc<Self>, _: &str, _: bool) -> Result<Option<Box<dyn File>>> {
            Ok(Some(Box::new(Arc::unwrap_or_clone(self))))
        }
    }

    impl File for MemoryFile {
        fn get_size(&self) -> Result<u64> {
            Ok(self.0.lock().len() as u64)
        }

        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
            buffer.copy_from_slice(&self.0.lock()[offset as usize..][..buffer.len()]);
            Ok(())
        }

        fn write_at(&self, offset: u64, data: &[u8]) -> Result<()> {
            let mut bytes = self.0.lock();
            let end = bytes.len().min(offset as usize + data.len());
            bytes.splice(offset as usize..end, data.iter().copied());
            Ok(())
        }
    }

    #[test]
    fn writes_a_header_only_after_a_replica_has_opened_it() {
        let open_replica: OpenReplica = Box::new(|files| {
            assert!(files.clone().open_file(".wal", false)?.is_none());
            let mut bytes = [0; 2];
            files.open_file("", false)?.unwrap().read_at(8191, &mut bytes)?;
            if bytes == [1, 3] { Ok(()) } else { Err(Error::new(ErrorKind::Storage, "invalid")) }
        });
        let stored = MemoryFile::default();
        let files = Arc::new(VerifiedFiles {
            files: Arc::new(stored.clone()),
            open_replica,
            commit_tracker: Arc::default(),
        });
        let file = files.open_file("", true).unwrap().unwrap();
        for offset in [0, 4096, 8192, 12288] {
            file.write_at(offset, &[1; 4096]).unwrap();
        }
        for offset in HEADER_OFFSETS {
            let error = file.write_at(offset, &[2; 4096]).unwrap_err();
            assert!(error.message.ends_with("a reader could not open it: invalid"));
        }
        assert_eq!(*stored.0.lock(), [1; 16384]);
        file.write_at(8192, &[3; 4096]).unwrap();
        assert_eq!(stored.0.lock()[8192..12288], [3; 4096]);
    }
}
