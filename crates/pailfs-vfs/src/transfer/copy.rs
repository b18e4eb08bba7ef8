//! Copying one version of a volume into another volume.
//!
//! Invariants:
//!
//! - Without `may_replace`, a copy replaces only an empty volume, or files that a copy from the same
//!   source has published. That check is atomic with the takeover of the target.
//! - Nor does it replace a commit that the source has never had, whichever version is selected. A
//!   volume keeps its id through a rollback of its manifest, and shares it with a copy of its objects.
//!   A source that keeps no record of that commit's writer must be at the last copy's location, and have
//!   that copy's [`CopyReceipt`] if one could be stored. Any other unknown [`Ancestry`] is refused.
//! - Nor does it replace a commit that the source has lost by damage.
//! - The target's [`CopyRecord`] is stored before the commit, and names the files both before and
//!   after it. A copy that is interrupted at any step can therefore be repeated.
//! - A record that is lost, damaged or outdated causes a refusal, never an overwrite. Its PUT is
//!   conditional, so a late one changes nothing.
//! - The newest version of the source is chosen after the takeover of the target. It therefore
//!   includes whatever an overlapping copy has published.
//! - The target has its own [series](pailfs_duckdb::version_series) of versions, and its files are
//!   published together with the source's version.

use std::time::Duration;

use pailfs_duckdb::version_series::{SERIES_LENGTH, choose_series_start};
use pailfs_engine::format::{CopyReceipt, Envelope, Format, Manifest, SourceCommit, TaggedRecord};
use pailfs_engine::{
    Ancestry, COPY_RECORD_KEY, Error, Options, Reader, Result, Snapshot, Version, Volume, Writer,
};
use pailfs_store::{Condition, Object, PutOutcome, RetryPolicy, StoreError};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::database_name::keep_database_name;
use super::replace::{COMPACTION_DIVISOR, ReplacedVersion, Replacement};
use super::{Progress, ReplacementReport, RestoreSource};
use crate::Namespace;

/// Format 1 stores modification times in whole seconds.
const FORMAT_1_TIME_RESOLUTION_NANOSECONDS: u64 = 1_000_000_000;
/// In a longer chain of copies, a reader refuses the versions of the first volumes.
const MAX_SOURCE_VERSIONS: usize = 16;

const OTHER_LOCATION_CAUSE: &str = "the last copy read another URL or endpoint, and this source no \
    longer shows whether it continues from that version, so it needs that URL and endpoint";
const DIVERGED_SOURCE_CAUSE: &str = "the source does not continue from the version that was last \
    copied, or no longer shows it: its manifest was lost or rolled back, or it is a byte copy of that \
    volume";
const LOST_COMMIT_CAUSE: &str = "the source does not continue from the version that was last copied: \
    that version was damaged, and `restore`, `import --replace` or `copy --replace` has replaced it";
const UNKNOWN_ANCESTRY_CAUSE: &str =
    "the source does not show whether it continues from the version that was last copied";
const OLDER_SOURCE_CAUSE: &str = "the source's files differ from the target's, and were last modified \
    before an earlier release made the last copy, so the source can be an older byte copy (the \
    original is accepted after its next commit)";

fn refuse_source(cause: &str) -> Error {
    Error::InvalidArgument(format!(
        "{cause}; use a new target, or pass --replace to discard any commits that only the target has"
    ))
}

/// Like [`refuse_source`], for a replica whose last commit is `commit`.
pub(super) fn refuse_followed_source(cause: &str, commit: &SourceCommit) -> Error {
    Error::InvalidArgument(format!(
        "{cause}; use a new target, or pass --replace --discard-version {} to discard any commits that \
         only the target has",
        commit.version
    ))
}

/// Which files of a volume are the unmodified result of a copy.
#[derive(Clone, prost::Message)]
pub struct CopyRecord {
    /// The id of the volume that was copied.
    #[prost(fixed64, tag = "1")]
    pub source_id: u64,
    /// Digests of the manifest's metadata, in which any write changes a file's revision.
    #[prost(bytes = "vec", repeated, tag = "2")]
    pub digests: Vec<Vec<u8>>,
    /// Gives each record its own ETag.
    #[prost(fixed64, tag = "3")]
    pub nonce: u64,
    /// The copy has renamed no database, so a repeat without `may_replace` renames none either.
    #[prost(bool, tag = "4")]
    pub has_source_names: bool,
    /// [`Manifest::format_origin`] of the version that was copied. Earlier releases store none.
    #[prost(string, optional, tag = "5")]
    pub source_origin: Option<String>,
    /// The digest of the source's URL and endpoint.
    #[prost(bytes = "vec", tag = "6")]
    pub location_digest: Vec<u8>,
    /// The target's volume id, if the source has a [`CopyReceipt`] for `source_origin`.
    #[prost(fixed64, optional, tag = "7")]
    pub receipt_target_id: Option<u64>,
}

impl TaggedRecord for CopyRecord {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsCP";
}

impl CopyRecord {
    /// Returns the record of `target`, which is empty if it is absent or damaged, and the condition
    /// for replacing it.
    async fn read_record(target: &Volume) -> Result<(Self, Condition)> {
        let object = target.get_store().get(COPY_RECORD_KEY).await?;
        let decode_record = |object: &Object| Envelope::decode(COPY_RECORD_KEY, &object.body).ok();
        let record = object.as_ref().and_then(decode_record).unwrap_or_default();
        Ok((record, Condition::from_object(object)))
    }

    fn has_digest_of(&self, manifest: &Manifest) -> bool {
        self.digests.contains(&compute_digest(&manifest.metadata, self.source_id))
    }

    /// Returns the origin of the last copied commit, if `source` must have it.
    fn get_required_origin(&self, source: &Snapshot, may_replace: bool) -> Option<&str> {
        let is_required = !may_replace && self.source_id == source.get_manifest().volume_id.0;
        self.source_origin.as_deref().filter(|_| is_required)
    }

    /// Returns why a copy of `source` could drop the commit `origin`, which was copied last.
    /// `receipt_origin` is the commit that the last receipt names.
    async fn find_divergence(
        &self,
        source: &Snapshot,
        origin: &str,
        receipt_origin: &str,
    ) -> Result<Option<String>> {
        let volume = source.get_volume();
        let cause = match volume.find_ancestry(source.get_manifest(), origin).await? {
            Ancestry::Confirmed => return Ok(None),
            Ancestry::Unknown(cause) => {
                return Ok(Some(format!("{UNKNOWN_ANCESTRY_CAUSE}: {cause}")));
            }
            Ancestry::LostByDamage => LOST_COMMIT_CAUSE,
            Ancestry::Diverged => DIVERGED_SOURCE_CAUSE,
            Ancestry::Unrecorded if self.location_digest != compute_location_digest(source) => {
                OTHER_LOCATION_CAUSE
            }
            Ancestry::Unrecorded => {
                let Some(target_id) = self.receipt_target_id else { return Ok(None) };
                let receipt = CopyReceipt { target_id, origin: receipt_origin.into() };
                if volume.read_lineage().await?.receipts.contains(&receipt) {
                    return Ok(None);
                }
                DIVERGED_SOURCE_CAUSE
            }
        };
        Ok(Some(cause.into()))
    }

    /// Like [`Self::find_divergence`], for a copy without a follower, which repeats no refused request.
    async fn check_source(&self, source: &Snapshot, may_replace: bool) -> Result<Option<String>> {
        let Some(origin) = self.get_required_origin(source, may_replace) else { return Ok(None) };
        match self.find_divergence(source, origin, origin).await {
            Err(error @ Error::Store(StoreError::Rejected(_))) => {
                Ok(Some(format!("{UNKNOWN_ANCESTRY_CAUSE}: {error}")))
            }
            result => result,
        }
    }

    /// If `original` is an unmodified copy, records that `rebuilt`, which has the same content under
    /// other revisions, is one too. The record of a concurrent copy is kept.
    pub(super) async fn add_rebuilt_version(original: &Snapshot, rebuilt: &Manifest) -> Result<()> {
        let volume = original.get_volume();
        let (mut record, condition) = Self::read_record(volume).await?;
        if record.has_digest_of(original.get_manifest()) {
            record.digests.push(compute_digest(&rebuilt.metadata, record.source_id));
            record.nonce = volume.get_store().get_platform().generate_random();
            volume.get_store().put_if(COPY_RECORD_KEY, record.encode(), condition).await?;
        }
        Ok(())
    }
}

fn compute_digest(metadata: &[u8], source_id: u64) -> Vec<u8> {
    xxh3_128_with_seed(metadata, source_id).to_le_bytes().into()
}

/// Fails unless `source` continues from its `commit`, which the replica `target_id` has. `previous` is
/// a later manifest with that commit's files, if the caller has checked one.
pub(super) async fn check_continuation(
    source: &Snapshot,
    commit: &SourceCommit,
    previous: Option<&Manifest>,
    target_id: u64,
) -> Result<()> {
    let record = CopyRecord {
        location_digest: commit.location_digest.clone(),
        receipt_target_id: commit.receipt_origin.as_ref().map(|_| target_id),
        ..CopyRecord::default()
    };
    let origin = previous.map_or_else(|| commit.origin.clone(), Manifest::format_origin);
    let cause = record.find_divergence(source, &origin, commit.receipt_origin()).await?;
    cause.map_or(Ok(()), |cause| Err(refuse_followed_source(&cause, commit)))
}

pub(super) fn compute_location_digest(source: &Snapshot) -> Vec<u8> {
    let location = source.get_volume().get_store().format_location();
    compute_digest(location.as_bytes(), source.get_manifest().volume_id.0)
}

/// Whether `commit` was read at the URL and endpoint of `source`, in whichever volume.
pub(super) fn has_location_of(source: &Snapshot, commit: &SourceCommit) -> bool {
    let location = source.get_volume().get_store().format_location();
    compute_digest(location.as_bytes(), commit.source_id) == commit.location_digest
}

/// Returns the [`Namespace::source_versions`] of a copy of `source`.
pub(super) fn list_source_versions(source: &Manifest) -> Result<Vec<u64>> {
    let earlier_versions = Namespace::decode(source)?.source_versions;
    let versions = [source.sync_version.0].into_iter().chain(earlier_versions);
    Ok(versions.take(MAX_SOURCE_VERSIONS).collect())
}

/// Returns the files of `source`, with the versions that a copy or a branch of it accepts.
pub(super) fn derive_namespace(source: &Manifest) -> Result<Namespace> {
    let mut files = Namespace::decode(source)?;
    files.source_versions = list_source_versions(source)?;
    files.source_first_versions.splice(..0, source.first_version.map(|version| version.0));
    files.remove_unused_first_versions();
    Ok(files)
}

/// Returns the version of the volume `original` of which `backup` is an unmodified copy.
async fn find_copied_version(backup: &Snapshot, original: &Manifest) -> Option<Version> {
    let (record, _) = CopyRecord::read_record(backup.get_volume()).await.ok()?;
    let manifest = backup.get_manifest();
    let version = *Namespace::decode(manifest).ok()?.source_versions.first()?;
    (record.source_id == original.volume_id.0 && record.has_digest_of(manifest))
        .then_some(Version(version))
}

fn find_last_modification(manifest: &Manifest) -> Result<u64> {
    Ok(Namespace::decode(manifest)?.files.values().map(|file| file.modified_at).max().unwrap_or(0))
}

/// A version of one volume, and what is known about the volume that receives it.
pub struct CopySource {
    snapshot: Snapshot,
    last_copy: CopyRecord,
    /// Holds while the target has the record `last_copy`.
    record_condition: Condition,
    may_replace: bool,
    /// Why the source may lack the commit that `last_copy` names.
    divergence: Option<String>,
}

impl CopySource {
    /// Returns `options` with the settings for the target of a copy of `source`.
    pub fn build_target_options(source: &Snapshot, options: Options) -> Result<Options> {
        let (manifest, platform) =
            (source.get_manifest(), source.get_volume().get_store().get_platform());
        let used_versions = list_source_versions(manifest)?;
        Ok(Options {
            // A later copy then finds the changes by comparing the two indexes.
            new_volume_hash_seed: Some(manifest.hash_seed),
            version_offset: choose_series_start(&used_versions, || platform.generate_random()),
            version_offset_limit: Version(SERIES_LENGTH),
            ..options
        })
    }

    /// Reads the record of the last copy into `target`. Fences no one.
    pub async fn open(snapshot: Snapshot, target: &Volume, may_replace: bool) -> Result<Self> {
        let (last_copy, record_condition) = CopyRecord::read_record(target).await?;
        let divergence = last_copy.check_source(&snapshot, may_replace).await?;
        Ok(Self { snapshot, last_copy, record_condition, may_replace, divergence })
    }

    /// Reads the record of the last copy again, and returns whether it has changed.
    pub async fn refresh_record(&mut self, target: &Volume) -> Result<bool> {
        let current = Self::open(self.snapshot.clone(), target, self.may_replace).await?;
        Ok(std::mem::replace(self, current).record_condition != self.record_condition)
    }

    fn get_source_id(&self) -> u64 {
        self.snapshot.get_manifest().volume_id.0
    }

    fn is_unmodified_copy(&self, target: &Manifest) -> bool {
        self.last_copy.source_id == self.get_source_id() && self.last_copy.has_digest_of(target)
    }

    /// Accepts a manifest whose files this copy may replace. For [`Writer::open_if`].
    pub fn check_target(&self, target: &Manifest) -> Result<()> {
        let first_name = Namespace::decode(target)?.files.into_keys().next();
        let cause = match (first_name, &self.divergence) {
            _ if target.volume_id.0 == self.get_source_id() => {
                "the source and the target are the same volume; `pailfs restore` goes back to an \
                 earlier version"
                    .to_owned()
            }
            (None, _) => return Ok(()),
            _ if self.may_replace => return Ok(()),
            (_, Some(cause)) => return Err(refuse_source(cause)),
            _ if self.is_unmodified_copy(target) => return Ok(()),
            _ if self.last_copy.source_id == self.get_source_id() => {
                "the target has been changed since the last copy; pass --replace to discard its changes"
                    .to_owned()
            }
            (Some(name), _) => format!(
                "the target already has files that are no copy of the source, such as {name:?}; \
                 pass --replace to discard them"
            ),
        };
        Err(Error::InvalidArgument(cause))
    }

    /// Returns a head of `reader` that has every sync which completed before the call.
    async fn refresh_source(&self, reader: &Reader) -> Result<Snapshot> {
        let volume = self.snapshot.get_volume();
        let started_at = volume.get_time();
        loop {
            let head = reader.wait_for_head(Duration::ZERO).await?;
            if head.confirmed_at >= started_at {
                return Ok(head.snapshot);
            }
            // The store is unreachable. This waits for it, or fails.
            volume.read_manifest().await?;
        }
    }

    /// The record of an earlier release names no commit, so only the times of the files can show that
    /// the source is older than `target`. A refusal of the original ends with its next commit.
    async fn check_modification_times(&self, target: &Manifest) -> Result<()> {
        if self.may_replace
            || self.last_copy.source_origin.is_some()
            || !self.is_unmodified_copy(target)
        {
            return Ok(());
        }
        let newest = self.snapshot.get_volume().read_manifest().await?.0;
        let resolution = if newest.get_format() == Format::V1 {
            FORMAT_1_TIME_RESOLUTION_NANOSECONDS
        } else {
            0
        };
        match find_last_modification(&newest)?.saturating_add(resolution)
            < find_last_modification(target)?
        {
            true => Err(refuse_source(OLDER_SOURCE_CAUSE)),
            false => Ok(()),
        }
    }

    async fn store_record(
        &self,
        writer: &Writer,
        digests: Vec<Vec<u8>>,
        has_source_names: bool,
        origin: String,
    ) -> Result<()> {
        let target_id = writer.get_snapshot().get_manifest().volume_id.0;
        let receipt = CopyReceipt { target_id, origin };
        // The record that this one replaces stays in use if the copy is interrupted.
        let kept_origin = self.last_copy.get_required_origin(&self.snapshot, self.may_replace);
        let has_receipt = self.snapshot.get_volume().store_receipt(&receipt, kept_origin).await;
        let volume = writer.get_snapshot().get_volume().clone();
        let policy = RetryPolicy::persist_for(volume.get_options().sync_timeout);
        let store = volume.get_store().with_retry_policy(policy);
        let nonce = store.get_platform().generate_random();
        let record = CopyRecord {
            source_id: self.get_source_id(),
            digests,
            nonce,
            has_source_names,
            source_origin: Some(receipt.origin),
            receipt_target_id: has_receipt.then_some(target_id),
            location_digest: compute_location_digest(&self.snapshot),
        };
        let mut condition = self.record_condition.clone();
        while let PutOutcome::Superseded(other) =
            store.put_if(COPY_RECORD_KEY, record.encode(), condition).await?
        {
            // Unless this writer is fenced, `other` is the record of an earlier one.
            writer.confirm_ownership().await?;
            condition = Condition::from_object(other);
        }
        Ok(())
    }

    /// Publishes the files of `reader`, which has opened the source, as one version of the volume of
    /// `writer`. Without `verifies_target`, a corrupt object of the right size stays in use.
    pub async fn copy_files(
        &self,
        reader: &Reader,
        writer: &Writer,
        verifies_target: bool,
        progress: &impl Progress,
    ) -> Result<ReplacementReport> {
        writer.limit_compaction(0);
        writer.store_restore_point().await?;
        let snapshot = self.refresh_source(reader).await?;
        let current = ReplacedVersion::find_damage(writer.get_snapshot(), verifies_target).await?;
        let target = current.snapshot.get_manifest();
        // A restore can have replaced the source's version since `open`.
        if snapshot.get_manifest().sync_version != self.snapshot.get_manifest().sync_version
            && !Namespace::decode(target)?.files.is_empty()
            && let Some(cause) = self.last_copy.check_source(&snapshot, self.may_replace).await?
        {
            return Err(refuse_source(&cause));
        }
        let mut files = derive_namespace(snapshot.get_manifest())?;
        // The source can be a copy of the target.
        files.remove_source_series(target.version.0);
        let kept_name = match self.last_copy.has_source_names && !self.may_replace {
            true => None,
            false => keep_database_name(&mut files, &Namespace::decode(target)?),
        };
        let source_origin = snapshot.get_manifest().format_origin();
        let source = RestoreSource::new(snapshot.clone())?;
        let replacement =
            Replacement::upload_changes(&source, &files, writer, &current, progress).await?;
        if replacement.has_changed_files {
            self.check_modification_times(target).await?;
        }

        let previous = self.is_unmodified_copy(target).then_some(&target.metadata);
        let states = previous.into_iter().chain([&replacement.metadata]);
        let digests =
            states.map(|metadata| compute_digest(metadata, self.get_source_id())).collect();
        self.store_record(writer, digests, kept_name.is_none(), source_origin).await?;
        // Without `may_replace`, the source has every commit of the target.
        if self.may_replace && current.has_damaged_logs() && replacement.has_changed_files {
            let kept_version = find_copied_version(&snapshot, target).await;
            current.record_lost_commits(kept_version.unwrap_or(Version(0))).await?;
        }
        let copied_bytes = replacement.commit().await?;
        writer.limit_compaction(copied_bytes / COMPACTION_DIVISOR);
        Ok(ReplacementReport { copied_bytes, kept_name })
    }
}
