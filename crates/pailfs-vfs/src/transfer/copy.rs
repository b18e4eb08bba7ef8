//! Copying one version of a volume into another volume.
//!
//! Invariants:
//!
//! - Without `may_replace`, a copy replaces only an empty volume, or files that a copy from the same
//!   source has published. That check is atomic with the takeover of the target.
//! - The target's [`CopyRecord`] is stored before the commit, and names the files both before and
//!   after it. A copy that is interrupted at any step can therefore be repeated.
//! - A record that is lost, damaged or outdated causes a refusal, never an overwrite. Its PUT is
//!   conditional, so a late one changes nothing.
//! - The newest version of the source is chosen after the takeover of the target. It therefore
//!   includes whatever an overlapping copy has published.

use std::time::Duration;

use pailfs_engine::format::{Envelope, Manifest, TaggedRecord};
use pailfs_engine::{COPY_RECORD_KEY, Error, Reader, Result, Snapshot, Volume, Writer};
use pailfs_store::{Condition, Object, PutOutcome, RetryPolicy};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::database_name::keep_database_name;
use super::replace::{COMPACTION_DIVISOR, ReplacedVersion, Replacement};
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
    /// Gives each record its own ETag.
    #[prost(fixed64, tag = "3")]
    pub nonce: u64,
}

impl TaggedRecord for CopyRecord {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsCP";
}

/// A version of one volume, and what is known about the volume that receives it.
pub struct CopySource {
    snapshot: Snapshot,
    last_copy: CopyRecord,
    /// Holds while the target has the record `last_copy`.
    record_condition: Condition,
    may_replace: bool,
}

impl CopySource {
    /// Reads the record of the last copy into `target`. Fences no one.
    pub async fn open(snapshot: Snapshot, target: &Volume, may_replace: bool) -> Result<Self> {
        let object = target.get_store().get(COPY_RECORD_KEY).await?;
        let decode_record = |object: &Object| Envelope::decode(COPY_RECORD_KEY, &object.body).ok();
        let last_copy = object.as_ref().and_then(decode_record).unwrap_or_default();
        Ok(Self {
            snapshot,
            last_copy,
            record_condition: Condition::from_object(object),
            may_replace,
        })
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

    async fn store_record(&self, writer: &Writer, digests: Vec<Vec<u8>>) -> Result<()> {
        let volume = writer.get_snapshot().get_volume().clone();
        let policy = RetryPolicy::persist_for(volume.get_options().sync_timeout);
        let store = volume.get_store().with_retry_policy(policy);
        let nonce = store.get_platform().generate_random();
        let record = CopyRecord { source_id: self.get_source_id(), digests, nonce };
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
    /// `writer`.
    pub async fn copy_files(
        &self,
        reader: &Reader,
        writer: &Writer,
        progress: &impl Progress,
    ) -> Result<ReplacementReport> {
        writer.limit_compaction(0);
        writer.store_restore_point().await?;
        let snapshot = self.refresh_source(reader).await?;
        // A plain repeat transfers only the changes, so it does not download the target.
        let current = ReplacedVersion::find_damage(writer.get_snapshot(), self.may_replace).await?;
        let target = current.snapshot.get_manifest();
        let mut files = Namespace::decode(snapshot.get_manifest())?;
        let kept_name = keep_database_name(&mut files, &Namespace::decode(target)?);
        let source = RestoreSource::new(snapshot)?;
        let replacement =
            Replacement::upload_changes(&source, &files, writer, &current, progress).await?;

        let previous = self.is_unmodified_copy(target).then_some(&target.metadata);
        let states = previous.into_iter().chain([&replacement.metadata]);
        let digests = states.map(|metadata| self.compute_digest(metadata)).collect();
        self.store_record(writer, digests).await?;
        let copied_bytes = replacement.commit().await?;
        writer.limit_compaction(copied_bytes / COMPACTION_DIVISOR);
        Ok(ReplacementReport { copied_bytes, kept_name })
    }
}
