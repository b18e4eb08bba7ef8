//! Copying the files of a snapshot into a local directory.
//!
//! Files are written under temporary names, and renamed only when all of them are durable. A
//! database is renamed after its write-ahead logs, because it would open without them and lack
//! commits.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use pailfs_duckdb::file_names::{EXPORT_TEMPORARY_PREFIX, WAL_SUFFIXES, is_wal_name};
use pailfs_engine::Snapshot;
use pailfs_engine::format::ObjectId;
use parking_lot::Mutex;
use tempfile::TempPath;

use super::output_file::OutputFile;
use super::{Progress, TransferResult, describe_io_error, refuse_path, run_blocking};
use crate::{FileRecord, Namespace};

const CONCURRENT_WRITES: usize = 8;

/// For each log object that an export deletes, the number of its chunks that are not downloaded yet.
type RemainingChunks = Mutex<BTreeMap<ObjectId, usize>>;

/// Writes every file of `snapshot` into `output_directory`, which is created if it is absent.
/// Replaces no existing file.
pub async fn export_files(
    snapshot: &Snapshot,
    output_directory: &Path,
    progress: &impl Progress,
) -> TransferResult<()> {
    write_files(snapshot, output_directory, &RemainingChunks::default(), progress).await
}

/// Like [`export_files`], for a temporary volume on the same disk. Each log object is deleted once
/// it has been read, so the files need no additional space.
pub async fn export_and_delete_logs(
    snapshot: &Snapshot,
    output_directory: &Path,
    progress: &impl Progress,
) -> TransferResult<()> {
    let mut chunk_counts = BTreeMap::new();
    for record in Namespace::decode(snapshot.get_manifest())?.files.values() {
        let mut chunks = pin!(snapshot.scan_file(record.id));
        while let Some((_, chunk)) = chunks.try_next().await? {
            *chunk_counts.entry(chunk.location.object_id).or_default() += 1;
        }
    }
    write_files(snapshot, output_directory, &Mutex::new(chunk_counts), progress).await
}

/// Moves all files of `source_directory`, or none of them. Replaces no existing file.
pub fn move_files(source_directory: &Path, output_directory: &Path) -> TransferResult<()> {
    let plan_rename = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        Ok((stage_file(&entry.path(), output_directory)?, output_directory.join(entry.file_name())))
    };
    let renames =
        source_directory.read_dir().and_then(|entries| entries.map(plan_rename).collect());
    rename_files(
        renames.map_err(describe_io_error("write to", output_directory))?,
        output_directory,
    )
}

/// Returns the file `source`, or a durable copy of it, at a path that can be renamed into
/// `output_directory`.
pub fn stage_file(source: &Path, output_directory: &Path) -> io::Result<TempPath> {
    let source_device = source.parent().unwrap_or(source).metadata()?.dev();
    let source = TempPath::try_from_path(source)?;
    if source_device == output_directory.metadata()?.dev() {
        return Ok(source);
    }
    let (mut file, path) = create_temporary_file(output_directory)?;
    io::copy(&mut File::open(&source)?, &mut file)?;
    file.sync_all().map(|()| path)
}

fn create_temporary_file(directory: &Path) -> io::Result<(File, TempPath)> {
    let mut builder = tempfile::Builder::new();
    builder.prefix(EXPORT_TEMPORARY_PREFIX).permissions(Permissions::from_mode(0o666));
    Ok(builder.tempfile_in(directory)?.into_parts())
}

async fn write_files(
    snapshot: &Snapshot,
    output_directory: &Path,
    remaining_chunks: &RemainingChunks,
    progress: &impl Progress,
) -> TransferResult<()> {
    let mut files: Vec<_> = Namespace::decode(snapshot.get_manifest())?.files.into_iter().collect();
    if files.is_empty() {
        return Err(pailfs_engine::Error::InvalidArgument("the volume has no files".into()).into());
    }
    files.sort_by_key(|(name, _)| !is_wal_name(name));
    fs::create_dir_all(output_directory).map_err(describe_io_error("create", output_directory))?;
    files.iter().try_for_each(|(name, _)| check_name_unused(output_directory, name))?;

    progress.set_total_bytes(files.iter().map(|(_, record)| record.size).sum());
    let mut renames = Vec::new();
    for (name, record) in files {
        let path = output_directory.join(name);
        let (file, temporary_path) = create_temporary_file(output_directory)
            .map_err(describe_io_error("create a file in", output_directory))?;
        let file = OutputFile::new(file, &temporary_path, record.size);
        let file = file.map_err(describe_io_error("write", &path))?;
        write_content(snapshot, record, Arc::new(file), &path, remaining_chunks, progress).await?;
        renames.push((temporary_path, path));
    }
    rename_files(renames, output_directory)
}

/// Fails if `output_directory` has a file `name`, or a write-ahead log for it.
pub fn check_name_unused(output_directory: &Path, name: &str) -> TransferResult<()> {
    let exists = |path: &Path| match fs::symlink_metadata(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidFilename) => {
            Ok(false)
        }
        result => result.map(|_| true).map_err(describe_io_error("inspect", path)),
    };
    let path = output_directory.join(name);
    if exists(&path)? {
        return refuse_path(&path, "already exists, and export never overwrites a file");
    }
    for wal_path in WAL_SUFFIXES.map(|suffix| output_directory.join(format!("{name}{suffix}"))) {
        if exists(&wal_path)? {
            return refuse_path(&wal_path, "already exists, and DuckDB would replay it");
        }
    }
    Ok(())
}

/// Writes and syncs the content of `record`. Errors name the file as `path`.
async fn write_content(
    snapshot: &Snapshot,
    record: FileRecord,
    file: Arc<OutputFile>,
    path: &Path,
    remaining_chunks: &RemainingChunks,
    progress: &impl Progress,
) -> TransferResult<()> {
    let write_batch = async |batch: Vec<pailfs_engine::DownloadedChunk>| -> TransferResult<u64> {
        let (mut writes, mut obsolete_keys) = (Vec::new(), Vec::new());
        for ((key, chunk), content) in batch {
            let object_id = chunk.location.object_id;
            if let Some(count) = remaining_chunks.lock().get_mut(&object_id) {
                *count -= 1;
                let volume_id = snapshot.get_manifest().volume_id;
                obsolete_keys.extend((*count == 0).then(|| object_id.format_key(volume_id)));
            }
            let (range, mut content) = (record.get_chunk_range(key.index), content?);
            content.truncate((range.end - range.start) as usize);
            writes.push((range.start, content));
        }
        let deleted = snapshot.get_volume().get_store().delete(&obsolete_keys).await;
        deleted.map_err(pailfs_engine::Error::from)?;
        let (file, byte_count) = (file.clone(), writes.iter().map(|w| w.1.len() as u64).sum());
        run_blocking(move || file.write_chunks(&writes))
            .await
            .map_err(describe_io_error("write", path))?;
        Ok(byte_count)
    };
    let batches = snapshot.download_entries(snapshot.scan_file(record.id)).err_into();
    let mut writes = pin!(batches.map_ok(write_batch).try_buffer_unordered(CONCURRENT_WRITES));
    while let Some(byte_count) = writes.try_next().await? {
        progress.add_completed_bytes(byte_count);
    }
    let file = file.clone();
    run_blocking(move || file.sync()).await.map_err(describe_io_error("sync", path))
}

/// Gives all files their final names, or none of them. It does not yield, so it is not cancelled.
fn rename_files(renames: Vec<(TempPath, PathBuf)>, output_directory: &Path) -> TransferResult<()> {
    let mut renamed_paths = Vec::new();
    let result = renames.into_iter().try_for_each(|(temporary_path, path)| {
        let renamed = temporary_path.persist_noclobber(&path).map_err(|failure| failure.error);
        renamed.map_err(describe_io_error("create", &path))?;
        renamed_paths.push(path);
        let synced = File::open(output_directory).and_then(|directory| directory.sync_all());
        synced.map_err(describe_io_error("sync", output_directory))
    });
    if result.is_err() {
        renamed_paths.iter().rev().for_each(|path| drop(fs::remove_file(path)));
    }
    result
}
