//! Copying local DuckDB databases, with their write-ahead logs, into a volume.

use std::path::PathBuf;

use pailfs_duckdb::file_names::strip_wal_suffix;
use pailfs_engine::format::Manifest;
use pailfs_engine::{Version, Writer};

use super::chunk_output::ChunkOutput;
use super::database_name::keep_database_name;
use super::replace::{COMPACTION_DIVISOR, ChunkSource, FilePlan, ReplacedVersion, Replacement};
use super::source_file::SourceFile;
use super::{Progress, ReplacementReport, TransferError, TransferResult, refuse_path};
use crate::{Error, FileRecord, MAX_FILE_COUNT, Namespace};

/// Local databases that DuckDB cannot open for writing while this value exists.
pub struct ImportSource {
    files: Vec<SourceFile>,
}

impl ImportSource {
    /// Takes a read lock on each database in `paths`, and opens its write-ahead logs.
    pub fn open(paths: &[PathBuf]) -> TransferResult<Self> {
        let mut files: Vec<SourceFile> = Vec::new();
        // A shell pattern also matches the write-ahead logs, which come with their database.
        let is_wal = |path: &PathBuf| {
            let database = path.to_str().and_then(strip_wal_suffix);
            database.is_some_and(|database| paths.contains(&database.into()))
        };
        for path in paths.iter().filter(|path| !is_wal(path)) {
            for file in SourceFile::open_database(path)? {
                if files.iter().any(|other| other.name == file.name) {
                    return refuse_path(path, "has the same file name as an earlier file");
                }
                files.push(file);
            }
        }
        if files.len() > MAX_FILE_COUNT {
            return Err(Error::TooManyFiles.into());
        }
        Ok(Self { files })
    }

    /// Fails if a database has the name of a write-ahead log.
    pub fn check_names(&self) -> TransferResult<()> {
        self.files.iter().try_for_each(SourceFile::check_name)
    }

    /// Accepts only a manifest that has no files. For [`pailfs_engine::Writer::open_if`].
    pub fn check_target(manifest: &Manifest) -> pailfs_engine::Result<()> {
        match Namespace::decode(manifest)?.files.keys().next() {
            None => Ok(()),
            Some(name) => Err(pailfs_engine::Error::InvalidArgument(format!(
                "the volume already has files, such as {name:?}; pass --replace to discard them"
            ))),
        }
    }

    /// Makes these files the only ones in the volume of `writer`, as one version.
    pub async fn import_files(
        &self,
        writer: &Writer,
        progress: &impl Progress,
    ) -> TransferResult<ReplacementReport> {
        writer.limit_compaction(0);
        writer.store_restore_point().await?;
        let mut files = Namespace::default();
        for file in &self.files {
            // A file's id is its index in `self.files`.
            let empty_record = FileRecord::allocate(&mut files.next_file_id, writer.get_volume());
            let (record, hints) = file.describe_content(empty_record).await?;
            files.files.insert(file.name.clone(), record);
            files.hints.extend(hints.map(|hints| (record.id, hints)));
        }
        let published = Namespace::decode(writer.get_snapshot().get_manifest())?;
        let kept_name = keep_database_name(&mut files, &published);
        let current = ReplacedVersion::find_damage(writer.get_snapshot(), true).await?;
        let replacement =
            Replacement::upload_changes(self, &files, writer, &current, progress).await?;
        self.files.iter().try_for_each(SourceFile::check_unmodified)?;
        if current.has_damaged_logs() && replacement.has_changed_files {
            // Local files do not show which of the volume's commits they have.
            current.record_lost_commits(Version(0)).await?;
        }
        let copied_bytes = replacement.commit().await?;
        writer.limit_compaction(copied_bytes / COMPACTION_DIVISOR);
        Ok(ReplacementReport { copied_bytes, kept_name })
    }
}

impl ChunkSource for ImportSource {
    type Error = TransferError;

    fn has_file_ids_of(&self, _: &Manifest) -> bool {
        false
    }

    async fn count_bytes(&self, plan: FilePlan, _: &ReplacedVersion) -> TransferResult<u64> {
        Ok(plan.source.size)
    }

    async fn write_file(
        &self,
        plan: FilePlan,
        current: &ReplacedVersion,
        output: &mut ChunkOutput<'_, '_, impl Progress>,
    ) -> TransferResult<()> {
        let file = &self.files[plan.source.id.0 as usize];
        output.write_differences(file.read_all_chunks(plan.source), current).await
    }
}
