//! The files of a new branch, and publishing a branch into its parent.
//!
//! Invariants:
//!
//! - A branch has its own [series](pailfs_duckdb::version_series) of versions. Of its parent's versions
//!   it has those up to its start, and the parent has the branch's up to the last published one.
//! - A publish replaces only the files at which the branch has started, a checkpoint of exactly their
//!   commits, or an earlier version that the same branch has published.
//!   That check is atomic with the takeover of the parent.
//! - It copies the chunks that differ or whose object the parent has lost, and commits once. The branch's index must not be installed: it
//!   can refer to objects that the parent has retired, and that only the pin protects.

use std::sync::Arc;

use pailfs_duckdb::changes::is_checkpoint_of_version;
use pailfs_duckdb::file_names::{WAL_SUFFIX, is_wal_name};
use pailfs_duckdb::version_series::{
    SERIES_LENGTH, choose_branch_start, get_series_range, is_same_series,
};
use pailfs_duckdb::wal::is_wal_checkpointed;
use pailfs_engine::format::{Base, Format, Manifest, decode_value, encode_value};
use pailfs_engine::{
    BranchPlan, BranchStart, Error, Head, Result, Snapshot, Version, Volume, Writer,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::copy::derive_namespace;
use super::repair_plan::ignore_damage;
use super::replace::{COMPACTION_DIVISOR, ReplacedVersion, Replacement};
use super::{Progress, RestoreSource};
use crate::Namespace;

/// After a collision, a creation skips a random number of series below this, so that its rival differs.
const MAX_SKIPPED_SERIES: u64 = 8;

/// Identifies the files of one volume. [`Base::files_digest`] has its encoding.
#[derive(Default, Clone, Copy, Serialize, Deserialize)]
struct FilesDigest {
    /// Covers the revisions, which each change raises. An empty WAL counts as absent.
    content: u128,
    /// The same, without the WALs.
    checkpoints: u128,
    /// Covers only the names and the ids of those files, which a checkpoint keeps.
    identities: u128,
    /// Whether the only WAL is known to have no commit that the database lacks.
    has_obsolete_wal: bool,
}

impl FilesDigest {
    fn compute(namespace: &Namespace) -> Self {
        let hash_files = |includes_wals: bool, includes_revisions: bool| {
            let files = namespace.files.iter();
            let files =
                files.filter(|(name, file)| !is_wal_name(name) || (includes_wals && file.size > 0));
            let fields = files
                .map(|(name, file)| (name, file.id, includes_revisions.then_some(file.revision)));
            xxh3_128(&encode_value(&Vec::from_iter(fields)))
        };
        Self {
            content: hash_files(true, true),
            checkpoints: hash_files(false, true),
            identities: hash_files(false, false),
            has_obsolete_wal: false,
        }
    }
}

/// Whether `snapshot` has only a database, whose checkpoint includes no commit after `version`.
pub(super) async fn has_only_checkpoint_of(
    snapshot: &Snapshot,
    files: &Namespace,
    version: u64,
) -> Result<bool> {
    let mut files = files.files.iter().filter(|(name, file)| !is_wal_name(name) || file.size > 0);
    let (Some((_, database)), None) = (files.next(), files.next()) else { return Ok(false) };
    let headers = snapshot.read_chunks(&[database.get_chunk_key(0)]).await?.concat();
    // A restore or an import can install any checkpoint, but is another writer than the checkpoint's.
    let (sync_writer_id, _) = snapshot.get_manifest().find_sync_author();
    Ok(is_checkpoint_of_version(&headers, sync_writer_id.0, version))
}

/// Whether `snapshot` has only a database, and a WAL that its last checkpoint includes. A commit by
/// checkpoint leaves such a WAL until the next sync, which can be another writer's.
async fn has_obsolete_wal(snapshot: &Snapshot, files: &Namespace) -> Result<bool> {
    let [(name, database), (wal_name, wal)] = Vec::from_iter(&files.files)[..] else {
        return Ok(false);
    };
    // Unless the last sync can have written the header, the reads would only delay the creation.
    let (manifest, header_key) = (snapshot.get_manifest(), database.get_chunk_key(0));
    let header_keys = header_key..=header_key;
    let may_have_new_header = manifest.chunks.layers.iter().any(|layer| {
        layer.version >= manifest.sync_version
            && !(layer.find_inline_entries(&header_keys).is_empty()
                && layer.find_tables(&header_keys).is_empty())
    });
    if *wal_name != format!("{name}{WAL_SUFFIX}") || !may_have_new_header {
        return Ok(false);
    }
    let chunks = snapshot.read_chunks(&[header_key, wal.get_chunk_key(0)]).await?;
    Ok(wal.size > 0 && is_wal_checkpointed(&chunks[0], &chunks[1]))
}

/// Moves the versions from which `parent` descends before those of earlier published branches, since the
/// next branch drops the end of a full list. The first of `source_versions` is the published branch's.
fn move_ancestors_forward(source_versions: &mut [u64], parent: &Manifest) {
    let followed = parent.replication.as_ref().and_then(|state| state.commit.as_ref());
    let ancestors = parent.bases.iter().map(|base| base.sync_version);
    let ancestors = Vec::from_iter(ancestors.chain(followed.map(|commit| commit.version)));
    if let Some((_, earlier_versions)) = source_versions.split_first_mut() {
        earlier_versions
            .sort_by_key(|&version| !ancestors.iter().any(|&other| is_same_series(version, other)));
    }
}

/// Creates the branch of `plan` with the files of `source`, and returns its first manifest. The reader
/// of `source` must stay open during the call.
pub async fn create_branch(source: &Head, plan: &BranchPlan) -> Result<Manifest> {
    let (manifest, volume) = (source.snapshot.get_manifest(), source.snapshot.get_volume());
    let files = Namespace { published_branch_id: None, ..derive_namespace(manifest)? };
    let has_obsolete_wal = ignore_damage(has_obsolete_wal(&source.snapshot, &files).await)?;
    let digest = FilesDigest {
        has_obsolete_wal: has_obsolete_wal == Some(true),
        ..FilesDigest::compute(&files)
    };
    let mut used_versions = files.source_versions.clone();
    used_versions.extend(plan.sibling_versions.iter().map(|version| version.0));
    let mut min_version = plan.get_min_version(manifest).0;
    loop {
        let random = volume.get_store().get_platform().generate_random();
        let version = choose_branch_start(&used_versions, min_version, random);
        let start = BranchStart {
            version: Version(version),
            reserved_versions: get_series_range(version),
            metadata: files.encode(Format::V3),
            files_digest: encode_value(&digest),
        };
        if let Some(first_manifest) = source.create_branch(plan, start).await? {
            return Ok(first_manifest);
        }
        min_version = version + random % MAX_SKIPPED_SERIES * SERIES_LENGTH;
    }
}

/// A version of a branch that is to become the newest version of its parent.
pub struct BranchPublication {
    snapshot: Snapshot,
    base: Base,
    parent: Arc<Volume>,
    /// The parent's files that have the commits up to the branch's start, and no others.
    start_digest: FilesDigest,
}

impl BranchPublication {
    /// Fails unless `snapshot` belongs to a branch. Fences no one.
    pub async fn open(snapshot: Snapshot) -> Result<Self> {
        let base = snapshot.get_manifest().bases.last().cloned().ok_or_else(|| {
            Error::InvalidArgument(
                "it is not a branch; pass the URL of the branch, and not of its parent".into(),
            )
        })?;
        let parent = snapshot.get_volume().connect_related_volume(&base.prefix)?;
        let mut start_digest: FilesDigest = decode_value("manifest", &base.files_digest)?;
        // Only a running writer, which is refused, can collect the objects of this version.
        let current = Snapshot::new_unprotected(&parent, parent.read_manifest().await?.0);
        let files = Namespace::decode(current.get_manifest())?;
        let digest = FilesDigest::compute(&files);
        // A checkpoint that the branch has started with has no later commit, whatever its summary says.
        let max_version = if digest.checkpoints == start_digest.checkpoints {
            u64::MAX
        } else {
            base.sync_version
        };
        let is_only_wal_removed =
            start_digest.has_obsolete_wal && digest.content == start_digest.checkpoints;
        if is_only_wal_removed
            || (digest.content != start_digest.content
                && digest.identities == start_digest.identities
                && ignore_damage(has_only_checkpoint_of(&current, &files, max_version).await)?
                    == Some(true))
        {
            start_digest = digest;
        }
        Ok(Self { snapshot, base, parent, start_digest })
    }

    /// Returns the connection to the parent.
    pub fn get_parent(&self) -> &Arc<Volume> {
        &self.parent
    }

    /// Accepts a manifest that has no commit which the branch lacks. For [`Writer::open_if`].
    pub fn check_parent(&self, parent: &Manifest) -> Result<()> {
        let (branch, files) = (self.snapshot.get_manifest(), Namespace::decode(parent)?);
        let published_version = files.source_versions.first().copied();
        let published_version =
            published_version.filter(|_| files.published_branch_id == Some(branch.volume_id.0));
        let cause = match published_version {
            _ if parent.volume_id.0 != self.base.volume_id => {
                "the parent has been deleted, or its URL has another volume".to_owned()
            }
            Some(version) if version <= branch.sync_version.0 => return Ok(()),
            Some(version) => format!(
                "the parent already has the branch's version {version}, which is later than version {}",
                branch.sync_version
            ),
            None if FilesDigest::compute(&files).content == self.start_digest.content => {
                return Ok(());
            }
            None => format!(
                "the parent has changed: it has version {}, and the branch has started at version {}; \
                 create a new branch and repeat the changes, or copy rows with INSERT ... SELECT",
                parent.sync_version, self.base.sync_version
            ),
        };
        Err(Error::InvalidArgument(cause))
    }

    /// Publishes the branch's files as one version of the volume of `writer`, which has opened with
    /// [`Self::check_parent`]. Returns the content size of the chunks that were copied.
    pub async fn publish_files(&self, writer: &Writer, progress: &impl Progress) -> Result<u64> {
        writer.limit_compaction(0);
        writer.store_restore_point().await?;
        let branch = self.snapshot.get_manifest();
        let current = ReplacedVersion::find_damage(writer.get_snapshot(), false).await?;
        let mut files = derive_namespace(branch)?;
        files.remove_source_series(current.snapshot.get_manifest().version.0);
        move_ancestors_forward(&mut files.source_versions, current.snapshot.get_manifest());
        let source = RestoreSource::new(self.snapshot.clone())?;
        let mut replacement =
            Replacement::upload_changes(&source, &files, writer, &current, progress).await?;
        if current.has_damaged_logs() && replacement.has_changed_files {
            // The branch can have replaced the same damage by an earlier state.
            current.record_lost_commits(Version(0)).await?;
        }
        let published = Manifest { metadata: replacement.metadata, ..Manifest::default() };
        let published_branch_id = Some(branch.volume_id.0);
        replacement.metadata =
            Namespace { published_branch_id, ..Namespace::decode(&published)? }.encode(Format::V3);
        let copied_bytes = replacement.commit().await?;
        writer.limit_compaction(copied_bytes / COMPACTION_DIVISOR);
        Ok(copied_bytes)
    }
}
