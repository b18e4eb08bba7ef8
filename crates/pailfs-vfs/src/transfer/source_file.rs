//! A local file that is imported.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pailfs_duckdb::database_file::{HEADER_BYTES, is_database_header, read_block_lists};
use pailfs_duckdb::database_size::is_truncated_database;
use pailfs_duckdb::file_names::{WAL_SUFFIXES, is_wal_name};
use pailfs_engine::ChunkKey;
use pailfs_engine::format::MAX_CHUNK_BYTES;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

use super::{TransferResult, describe_io_error, refuse_path, run_blocking};
use crate::namespace::{MAX_FILE_BYTES, validate_name};
use crate::prefetch::AccessRecorder;
use crate::{Error, FileRecord, Grid, PrefetchHints};

/// The size of one read, which is a multiple of every chunk size.
const READ_BATCH_BYTES: u64 = 4 << 20;
const CONCURRENT_READS: usize = 8;

pub(super) struct SourceFile {
    /// The name in the volume.
    pub name: String,
    path: PathBuf,
    /// The process's only descriptor of the file: closing any descriptor releases a POSIX lock.
    file: Arc<File>,
    metadata: Metadata,
}

impl SourceFile {
    /// Locks the database at `path`, and returns it with its write-ahead logs.
    pub fn open_database(path: &Path) -> TransferResult<Vec<Self>> {
        // DuckDB keeps the write-ahead logs beside the target of a symbolic link.
        let resolved_path = fs::canonicalize(path).map_err(describe_io_error("open", path))?;
        let Some(name) = path.file_name().and_then(|name| name.to_str()) else {
            return refuse_path(path, "does not end with a UTF-8 file name");
        };
        let database = Self::open(name.to_owned(), resolved_path.clone())?;
        let header = database.read_header()?;
        if header.len() < HEADER_BYTES as usize || !is_database_header(&header) {
            return refuse_path(path, "is not a DuckDB database file");
        }
        let read = async |range| read_range(&database.file, range);
        let is_truncated = block_on(is_truncated_database(database.metadata.len(), read));
        if is_truncated.map_err(describe_io_error("read", path))? {
            return refuse_path(path, "is truncated: it lacks blocks that its header refers to");
        }
        let mut files = vec![database];
        for suffix in WAL_SUFFIXES {
            let wal_path = resolved_path.with_added_extension(&suffix[1..]);
            match fs::metadata(&wal_path).map_err(|error| error.kind()) {
                Err(ErrorKind::NotFound | ErrorKind::InvalidFilename) => {}
                _ => files.push(Self::open(format!("{name}{suffix}"), wal_path)?),
            }
        }
        Ok(files)
    }

    fn open(name: String, path: PathBuf) -> TransferResult<Self> {
        validate_name(&name)?;
        // Opening a FIFO would block.
        if !fs::metadata(&path).map_err(describe_io_error("open", &path))?.is_file() {
            return refuse_path(&path, "is not a regular file");
        }
        let file = File::open(&path).map_err(describe_io_error("open", &path))?;
        match fcntl_lock(&file, FlockOperation::NonBlockingLockShared) {
            Err(Errno::AGAIN | Errno::ACCESS) => {
                return refuse_path(
                    &path,
                    "is open for writing in another process; close it first",
                );
            }
            result => result.map_err(io::Error::from).map_err(describe_io_error("lock", &path))?,
        }
        let metadata = file.metadata().map_err(describe_io_error("inspect", &path))?;
        if metadata.len() > MAX_FILE_BYTES {
            return Err(Error::FileTooLarge.into());
        }
        Ok(Self { name, path, file: Arc::new(file), metadata })
    }

    fn read_header(&self) -> TransferResult<Bytes> {
        let length = self.metadata.len().min(HEADER_BYTES.into());
        read_range(&self.file, 0..length).map_err(describe_io_error("read", &self.path))
    }

    /// Fails for a database that readers and writers would take for a write-ahead log.
    pub fn check_name(&self) -> TransferResult<()> {
        if is_wal_name(&self.name) && is_database_header(&self.read_header()?) {
            return refuse_path(
                Path::new(&self.name),
                "is a database with the name of a write-ahead log; rename it, and its own WAL if it has one",
            );
        }
        Ok(())
    }

    /// Detects a program that has written to the file without taking the lock.
    pub fn check_unmodified(&self) -> TransferResult<()> {
        let current = self.file.metadata().map_err(describe_io_error("inspect", &self.path))?;
        let get_state = |metadata: &Metadata| (metadata.len(), metadata.modified().ok());
        if get_state(&current) != get_state(&self.metadata) {
            return refuse_path(&self.path, "was modified during the import");
        }
        Ok(())
    }

    /// Returns the file's record, which gets the id of `empty_record`, and its prefetch hints.
    pub async fn describe_content(
        &self,
        empty_record: FileRecord,
    ) -> TransferResult<(FileRecord, Option<PrefetchHints>)> {
        let (header, size) = (self.read_header()?, self.metadata.len());
        // An encrypted header hides the block size, but it divides the size of the rest.
        let size_divisor =
            1 << ((size - header.len() as u64) | u64::from(MAX_CHUNK_BYTES)).trailing_zeros();
        let grid = Grid::choose(&self.name, &header, size_divisor);
        let (record, chunk_count) =
            (FileRecord { size, grid, ..empty_record }, grid.count_chunks(size));
        let read_block = async |block: u64| {
            let index = block.checked_add(1).filter(|&index| index < chunk_count)?;
            Some(self.read_chunks(record, index..index + 1).await.ok()?.pop()?.1)
        };
        let lists = read_block_lists(&header, grid.chunk_bytes.into(), read_block).await;
        let mut recorder = AccessRecorder::default();
        recorder.record_checkpoint(is_database_header(&header), lists);
        Ok((record, recorder.build_hints()))
    }

    /// Returns the chunks of `record`, in the order of their indexes.
    pub fn read_all_chunks(
        &self,
        record: FileRecord,
    ) -> impl Stream<Item = TransferResult<(ChunkKey, Bytes)>> {
        let chunk_count = record.grid.count_chunks(record.size);
        let batch_length = READ_BATCH_BYTES / u64::from(record.grid.chunk_bytes);
        stream::iter((0..chunk_count).step_by(batch_length as usize))
            .map(move |first| {
                self.read_chunks(record, first..chunk_count.min(first + batch_length))
            })
            .buffered(CONCURRENT_READS)
            .map_err(|error| describe_io_error("read", &self.path)(error))
            .map_ok(|chunks| stream::iter(chunks).map(Ok))
            .try_flatten()
    }

    /// Starts to read each chunk into an allocation of its own, which the upload does not copy.
    fn read_chunks(
        &self,
        record: FileRecord,
        indexes: Range<u64>,
    ) -> impl Future<Output = io::Result<Vec<(ChunkKey, Bytes)>>> {
        let file = self.file.clone();
        let read_chunk = move |index| {
            Ok((record.get_chunk_key(index), read_range(&file, record.get_chunk_range(index))?))
        };
        run_blocking(move || indexes.map(read_chunk).collect())
    }
}

fn read_range(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let mut content = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut content, range.start)?;
    Ok(content.into())
}
