//! Copying one version of a volume into another volume.
//!
//! Invariants:
//!
//! - Without `may_replace`, a copy replaces only an empty volume, or files that a copy from the same
//!   source has published. That check is atomic with the takeover of the target.
//! - The target's [`CopyRecord`] is stored before the commit, and names the files both before and
//!   after it. A copy that is interrupted at any step can therefore be repeated.
//! - A record that is lost, damaged or outdated causes a refusal, never an overwrite.

use pailfs_engine::format::{Envelope, Manifest, TaggedRecord};
use pailfs_engine::{COPY_RECORD_KEY, Error, Result, Snapshot, Volume, Writer};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::database_name::keep_database_name;
use super::replace::{COMPACTION_DIVISOR, Replacement};
use super::{Progress, ReplacementReport, RestoreSource};
use crate::Namespace;

/// Which files of a volume are the unmodified result of a copy.
#[derive(Clone, prost::Message)]
pub struct CopyRecord {
    /// The id of the volume that was copied.
    #[prost(fixed64, tag = "1")]
    pub source_id: u64,
    /// Digests of the manifest's metadata, in which any write changes a file's revision.
    #[prost(bytes = "vec", repeated, tag = "2")]
    pub digests: Vec<Vec<u8>>,
}

impl TaggedRecord for CopyRecord {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsCP";
}

/// A version of one volume, and what is known about the volume that receives it.
pub struct CopySource {
    snapshot: Snapshot,
    last_copy: CopyRecord,
    may_replace: bool,
}

impl CopySource {
    /// Reads the record of the last copy into `target`. Fences no one.
    pub async fn open(snapshot: Snapshot, target: &Volume, may_replace: bool) -> Result<Self> {
        let object = target.get_store().get(COPY_RECORD_KEY).await?;
        let record = object.and_then(|object| Envelope::decode(COPY_RECORD_KEY, &object.body).ok());
        Ok(Self { snapshot, last_copy: record.unwrap_or_default(), may_replace })
    }

    fn get_source_id(&self) -> u64 {
        self.snapshot.get_manifest().volume_id.0
    }

    fn compute_digest(&self, metadata: &[u8]) -> Vec<u8> {
        xxh3_128_with_seed(metadata, self.get_source_id()).to_le_bytes().into()
    }

    fn is_unmodified_copy(&self, target: &Manifest) -> bool {
        self.last_copy.digests.contains(&self.compute_digest(&target.metadata))
    }

    /// Accepts a manifest whose files this copy may replace. For [`Writer::open_if`].
    pub fn check_target(&self, target: &Manifest) -> Result<()> {
        let first_name = Namespace::decode(target)?.files.into_keys().next();
        let cause = match first_name {
            _ if target.volume_id.0 == self.get_source_id() => {
                "the source and the target are the same volume; `pailfs restore` goes back to an \
                 earlier version"
                    .to_owned()
            }
            None => return Ok(()),
            Some(_) if self.may_replace || self.is_unmodified_copy(target) => return Ok(()),
            Some(_) if self.last_copy.source_id == self.get_source_id() => {
                "the target has been changed since the last copy; pass --replace to discard its changes"
                    .to_owned()
            }
            Some(name) => format!(
                "the target already has files that are no copy of the source, such as {name:?}; \
                 pass --replace to discard them"
            ),
        };
        Err(Error::InvalidArgument(cause))
    }

    /// Publishes the source's files as one version of the volume of `writer`.
    pub async fn copy_files(
        &self,
        writer: &Writer,
        progress: &impl Progress,
    ) -> Result<ReplacementReport> {
        writer.limit_compaction(0);
        writer.store_restore_point().await?;
        let current = writer.get_snapshot();
        let target = current.get_manifest();
        let mut files = Namespace::decode(self.snapshot.get_manifest())?;
        let kept_name = keep_database_name(&mut files, &Namespace::decode(target)?);
        let source = RestoreSource::new(self.snapshot.clone())?;
        let replacement = Replacement::upload_changes(&source, &files, writer, progress).await?;

        let previous = self.is_unmodified_copy(target).then_some(&target.metadata);
        let states = previous.into_iter().chain([&replacement.metadata]);
        let digests = states.map(|metadata| self.compute_digest(metadata)).collect();
        let record = CopyRecord { source_id: self.get_source_id(), digests };
        current.get_volume().get_store().put(COPY_RECORD_KEY, record.encode()).await?;
        let copied_bytes = replacement.commit().await?;
        writer.limit_compaction(copied_bytes / COMPACTION_DIVISOR);
        Ok(ReplacementReport { copied_bytes, kept_name })
    }
}
