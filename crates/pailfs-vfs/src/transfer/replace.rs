//! Making the files of a writer's volume equal to those of a source, in one commit that holds only
//! the chunks that differ. `restore`, `copy` and `import` supply the sources.
//!
//! A file that changes gets a higher revision, so its id and revision keep identifying its content.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pailfs_duckdb::version_series::is_same_series;
use pailfs_engine::format::{ChunkRef, Format, Manifest, ObjectId, SourceCommit};
use pailfs_engine::{Error, FileId, Snapshot, SortedBatch, Version, Writer};

use super::Progress;
use super::chunk_output::ChunkOutput;
use super::repair::rebuild_tables;
use super::repair_plan::ignore_damage;
use crate::{FileRecord, Namespace};

/// A copy or an import compacts at most this fraction of the bytes that it has changed. Without the
/// limit, scattered changes made a repeat transfer 3.7 times as much. See `journal/copy.md`.
pub(super) const COMPACTION_DIVISOR: u64 = 10;

/// The version whose files are replaced.
pub(super) struct ReplacedVersion {
    pub snapshot: Snapshot,
    /// The chunks of these objects are written again, even if they equal those of the source.
    damaged_logs: BTreeSet<ObjectId>,
}

impl ReplacedVersion {
    /// For a caller that checks the result instead.
    pub fn assume_intact(snapshot: Snapshot) -> Self {
        Self { snapshot, damaged_logs: BTreeSet::new() }
    }

    /// Finds the missing and truncated objects, and with `reads_chunks` all damaged ones. A damaged
    /// table is rebuilt if it can be.
    pub async fn find_damage(snapshot: Snapshot, reads_chunks: bool) -> Result<Self, Error> {
        match ignore_damage(snapshot.find_incomplete_logs().await)? {
            Some(damaged_logs) if !reads_chunks => return Ok(Self { snapshot, damaged_logs }),
            Some(_) => {}
            None => {
                let tables = snapshot.verify_objects(|_| {}).await?.damaged_tables;
                rebuild_tables(&snapshot, &tables).await?;
            }
        }
        let damaged_logs = snapshot.find_damaged_logs().await.map_err(|error| match error {
            Error::Corrupt { .. } => Error::InvalidArgument(format!(
                "the target needs `pailfs repair`, or `pailfs delete`: {error}"
            )),
            _ => error,
        })?;
        Ok(Self { snapshot, damaged_logs })
    }

    pub fn has_damaged_logs(&self) -> bool {
        !self.damaged_logs.is_empty()
    }

    /// Records that damage has taken the commits after `kept_version`, so that a repeated copy keeps
    /// them in its target.
    pub async fn record_lost_commits(&self, kept_version: Version) -> Result<(), Error> {
        let replaced_version = self.snapshot.get_manifest().sync_version;
        if replaced_version <= kept_version {
            return Ok(());
        }
        self.snapshot.get_volume().record_lost_versions(kept_version, replaced_version).await
    }

    pub fn is_damaged(&self, chunk: &ChunkRef) -> bool {
        self.damaged_logs.contains(&chunk.location.object_id)
    }
}

/// A file of the source, and the file of the volume that becomes equal to it.
#[derive(Clone, Copy)]
pub(super) struct FilePlan {
    pub source: FileRecord,
    /// The volume's file, which has the size and the grid of `source`.
    pub target: FileRecord,
    /// The file as it is published, or a new and empty one.
    base: FileRecord,
}

/// The content of the files that replace those of a volume.
pub(super) trait ChunkSource {
    type Error: From<Error>;

    /// Whether the source's file ids are those of the volume of `manifest`.
    fn has_file_ids_of(&self, manifest: &Manifest) -> bool;

    /// Returns the file of `published` that becomes `source`. `by_name` has its name, or its id.
    fn select_base<'a>(
        &self,
        _source: &FileRecord,
        _published: &'a Namespace,
        by_name: Option<&'a FileRecord>,
    ) -> Option<&'a FileRecord> {
        by_name
    }

    /// Returns the bytes that [`Self::write_file`] will pass to its output.
    async fn count_bytes(
        &self,
        plan: FilePlan,
        current: &ReplacedVersion,
    ) -> Result<u64, Self::Error>;

    /// Writes the file of `plan`, whose target `current` holds, to `output`.
    async fn write_file(
        &self,
        plan: FilePlan,
        current: &ReplacedVersion,
        output: &mut ChunkOutput<'_, '_, impl Progress>,
    ) -> Result<(), Self::Error>;
}

/// The uploaded changes, which no reader sees before [`Replacement::commit`].
pub(super) struct Replacement<'a> {
    writer: &'a Writer,
    /// `None` if there is nothing to publish.
    batch: Option<SortedBatch<'a>>,
    /// The manifest's metadata after the commit.
    pub metadata: Bytes,
    pub has_changed_files: bool,
    copied_bytes: u64,
}

/// Returns the plan of each file of `files`, by name, and the namespace without any of them.
pub(super) fn plan_files(
    source: &impl ChunkSource,
    files: &Namespace,
    current: &Snapshot,
) -> Result<(BTreeMap<String, FilePlan>, Namespace), Error> {
    let published = Namespace::decode(current.get_manifest())?;
    let (mut empty, _) = published.delete_all_files();
    let follows_renames = source.has_file_ids_of(current.get_manifest());
    let mut plan_file = |name: &String, file: FileRecord| {
        // The equal chunks of the same file are kept if it now has a name that the source lacks.
        let renamed = published.files.iter().find(|(name, record)| {
            follows_renames && record.id == file.id && !files.files.contains_key(*name)
        });
        let base = renamed.map(|(_, record)| record).or(published.files.get(name));
        let base = source.select_base(&file, &published, base);
        let base = base.filter(|base| base.grid == file.grid).copied();
        let base = base
            .unwrap_or_else(|| FileRecord::allocate(&mut empty.next_file_id, current.get_volume()));
        let target = FileRecord { size: file.size, grid: file.grid, ..base };
        (name.clone(), FilePlan { source: file, target, base })
    };
    let plans = files.files.iter().map(|(name, &source)| plan_file(name, source)).collect();
    Ok((plans, empty))
}

/// Returns the truncations that remove the other files of `published`, and the ends of shorter ones.
fn list_truncations(published: &Namespace, plans: &[(String, FilePlan)]) -> BTreeMap<FileId, u64> {
    let (_, mut truncations) = published.delete_all_files();
    for (_, FilePlan { target, base, .. }) in plans {
        truncations.remove(&base.id);
        if target.size < base.size {
            truncations.insert(base.id, target.grid.count_chunks(target.size));
        }
    }
    truncations
}

impl<'a> Replacement<'a> {
    /// Uploads what `current`, the version of `writer`, needs to hold exactly the `files` of `source`.
    pub async fn upload_changes<S: ChunkSource>(
        source: &S,
        files: &Namespace,
        writer: &'a Writer,
        current: &ReplacedVersion,
        progress: &impl Progress,
    ) -> Result<Self, S::Error> {
        let manifest = current.snapshot.get_manifest();
        let published = Namespace::decode(manifest)?;
        let (plans, mut replaced) = plan_files(source, files, &current.snapshot)?;
        let mut plans = Vec::from_iter(plans);
        // A batch takes its keys in ascending order.
        plans.sort_by_key(|(_, plan)| plan.target.id);
        let mut total_bytes = 0;
        for (_, plan) in &plans {
            total_bytes += source.count_bytes(*plan, current).await?;
        }
        progress.set_total_bytes(total_bytes);

        let mut batch = SortedBatch::new(writer, list_truncations(&published, &plans));
        let mut copied_bytes = 0;
        for (name, mut plan) in plans {
            let mut output = ChunkOutput::new(&mut batch, plan.target, progress);
            source.write_file(plan, current, &mut output).await?;
            let ChunkOutput { recorder, changed_bytes, is_changed, .. } = output;
            if is_changed || plan.target != plan.base {
                plan.target.raise_revision(writer.get_volume());
            }
            let hints = files.hints.get(&plan.source.id);
            let hints = hints.map(|hints| (plan.target.id, recorder.update_written_hint(hints)));
            replaced.hints.extend(hints);
            replaced.files.insert(name, plan.target);
            copied_bytes += changed_bytes;
        }
        if manifest.get_format() != Format::V1 {
            replaced.source_versions.clone_from(&files.source_versions);
            replaced.source_first_versions.clone_from(&files.source_first_versions);
        }
        let has_changed_files = !replaced.has_same_files(&published);
        // Readers see a new series only in the version of a sync.
        let has_changed_versions = replaced.source_versions != published.source_versions
            || !is_same_series(manifest.sync_version.0, manifest.version.0);
        let (batch, metadata) = match has_changed_files || has_changed_versions {
            true => (Some(batch), replaced.encode(manifest.get_format())),
            false => (None, manifest.metadata.clone()),
        };
        Ok(Self { writer, batch, metadata, has_changed_files, copied_bytes })
    }

    /// Publishes the changes as the replica's copy of `source_commit`, even if there are none.
    pub async fn commit_in_replica(self, source_commit: SourceCommit) -> Result<(), Error> {
        let batch = self.batch.unwrap_or_else(|| SortedBatch::new(self.writer, BTreeMap::new()));
        Box::pin(batch.commit_copy(self.metadata, Some(source_commit))).await.map(drop)
    }

    /// Publishes the changes as one version, if there are any. Returns the bytes that were copied.
    pub async fn commit(self) -> Result<u64, Error> {
        match self.batch {
            Some(batch) => drop(Box::pin(batch.commit(self.metadata)).await?),
            None => self.writer.confirm_ownership().await?,
        }
        Ok(self.copied_bytes)
    }
}
