//! Copying a local DuckDB database, with its write-ahead logs, into an empty volume.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use pailfs_engine::format::{MAX_CHUNK_BYTES, Manifest};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;

use super::{Progress, TransferResult, describe_io_error, refuse_path, run_blocking};
use crate::duckdb::{HEADER_BYTES, WAL_SUFFIXES, is_database_header};
use crate::namespace::validate_name;
use crate::{Grid, Namespace, WritableDirectory, WritableFile};

/// A multiple of every chunk size.
const READ_BATCH_BYTES: u64 = 4 << 20;
const CONCURRENT_READS: usize = 8;
/// One uncommitted chunk is allowed for this many bytes of the memory limit. Its index entry takes
/// about 300 bytes.
const MEMORY_BYTES_PER_UNCOMMITTED_CHUNK: u64 = 8 << 10;

/// A local database that DuckDB cannot open for writing while this value exists.
pub struct ImportSource {
    files: Vec<SourceFile>,
}

struct SourceFile {
    /// The name in the volume.
    name: String,
    path: PathBuf,
    /// The process's only descriptor of the file: closing any descriptor releases a POSIX lock.
    file: Arc<File>,
    metadata: Metadata,
}

impl ImportSource {
    /// Takes a read lock on the database at `path`, and opens its write-ahead logs.
    pub fn open(path: &Path) -> TransferResult<Self> {
        // DuckDB keeps the write-ahead logs beside the target of a symbolic link.
        let resolved_path = fs::canonicalize(path).map_err(describe_io_error("open", path))?;
        let Some(name) = path.file_name().and_then(|name| name.to_str()) else {
            return refuse_path(path, "does not end with a UTF-8 file name");
        };
        let database = SourceFile::open(name.to_owned(), resolved_path.clone())?;
        let header = database.read_header()?;
        if header.len() < HEADER_BYTES as usize || !is_database_header(&header) {
            return refuse_path(path, "is not a DuckDB database file");
        }
        let mut files = vec![database];
        for suffix in WAL_SUFFIXES {
            let wal_path = resolved_path.with_added_extension(&suffix[1..]);
            match fs::metadata(&wal_path).map_err(|error| error.kind()) {
                Err(ErrorKind::NotFound | ErrorKind::InvalidFilename) => {}
                _ => files.push(SourceFile::open(format!("{name}{suffix}"), wal_path)?),
            }
        }
        Ok(Self { files })
    }

    /// Accepts only a manifest that has no files. For [`pailfs_engine::Writer::open_if`].
    pub fn check_target(manifest: &Manifest) -> pailfs_engine::Result<()> {
        match Namespace::decode(manifest)?.files.keys().next() {
            None => Ok(()),
            Some(name) => Err(pailfs_engine::Error::InvalidArgument(format!(
                "the volume already has files, such as {name:?}; import requires an empty volume"
            ))),
        }
    }

    /// Copies all files into `directory`, and publishes them as one version.
    pub async fn import_files(
        &self,
        directory: &Arc<WritableDirectory>,
        progress: &impl Progress,
    ) -> TransferResult<()> {
        progress.set_total_bytes(self.files.iter().map(|file| file.metadata.len()).sum());
        for file in &self.files {
            file.copy_content(directory, progress).await?;
        }
        self.files.iter().try_for_each(SourceFile::check_unmodified)?;
        Ok(directory.sync_all_files().await?)
    }
}

impl SourceFile {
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
        Ok(Self { name, path, file: Arc::new(file), metadata })
    }

    fn read_header(&self) -> TransferResult<Bytes> {
        let length = self.metadata.len().min(HEADER_BYTES.into());
        read_range(&self.file, 0..length).map_err(describe_io_error("read", &self.path))
    }

    /// Detects a program that has written to the file without taking the lock.
    fn check_unmodified(&self) -> TransferResult<()> {
        let current = self.file.metadata().map_err(describe_io_error("inspect", &self.path))?;
        let get_state = |metadata: &Metadata| (metadata.len(), metadata.modified().ok());
        if get_state(&current) != get_state(&self.metadata) {
            return refuse_path(&self.path, "was modified during the import");
        }
        Ok(())
    }

    async fn copy_content(
        &self,
        directory: &Arc<WritableDirectory>,
        progress: &impl Progress,
    ) -> TransferResult<()> {
        let (target, header) = (directory.create_file(&self.name)?, self.read_header()?);
        let (header_bytes, size) = (header.len() as u64, self.metadata.len());
        // An encrypted header hides the block size, but it divides the size of the rest.
        let size_divisor =
            1 << ((size - header_bytes) | u64::from(MAX_CHUNK_BYTES)).trailing_zeros();
        let chunk_bytes = Grid::choose(&self.name, &header, size_divisor).chunk_bytes.into();
        target.write_at(0, header).await?;
        progress.add_completed_bytes(header_bytes);

        // Each chunk is read into an allocation of its own, which the upload uses without a copy.
        let read_batch = |batch| {
            let file = self.file.clone();
            run_blocking(move || {
                let read_chunk = |range: Range<u64>| Ok((range.start, read_range(&file, range)?));
                split_range(batch, chunk_bytes).map(read_chunk).collect::<io::Result<Vec<_>>>()
            })
        };
        let mut batches = stream::iter(split_range(header_bytes..size, READ_BATCH_BYTES))
            .map(read_batch)
            .buffered(CONCURRENT_READS);
        let memory_limit =
            directory.get_writer().get_snapshot().get_volume().get_options().memory_limit;
        let commit_interval = memory_limit.div_ceil(MEMORY_BYTES_PER_UNCOMMITTED_CHUNK);
        let mut chunk_count = 0_u64;
        while let Some(batch) = batches.next().await {
            for (offset, content) in batch.map_err(describe_io_error("read", &self.path))? {
                let byte_count = content.len() as u64;
                target.write_at(offset, content).await?;
                progress.add_completed_bytes(byte_count);
                chunk_count += 1;
                if chunk_count.is_multiple_of(commit_interval) {
                    target.flush().await?;
                    directory.commit_without_names().await?;
                }
            }
        }
        self.record_hints(&target).await;
        Ok(())
    }

    /// Derives the prefetch hints from the local file. The sync would read the same blocks from the
    /// bucket, one at a time.
    async fn record_hints(&self, target: &WritableFile) {
        let record = target.get_record();
        let read_chunk = |index| {
            let file = self.file.clone();
            let range = (index < record.grid.count_chunks(record.size))
                .then(|| record.get_chunk_range(index));
            async move {
                let range = range?;
                run_blocking(move || read_range(&file, range)).await.ok()
            }
        };
        target.record_checkpoint(read_chunk).await;
    }
}

fn split_range(range: Range<u64>, part_bytes: u64) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(part_bytes as usize).map(move |start| start..end.min(start + part_bytes))
}

fn read_range(file: &File, range: Range<u64>) -> io::Result<Bytes> {
    let mut content = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut content, range.start)?;
    Ok(content.into())
}
