//! Detecting that an older manifest was put back, for example from bucket versioning.
//!
//! Such a manifest does not know the objects of the later versions, so a sweep would delete them,
//! and a writer would publish those version numbers again. The records that
//! [`crate::evidence`] lists show it:
//!
//! - Each refers to a version that was published before it was stored. A manifest that is read
//!   *after* them therefore has at least that version.
//! - Most also record their writer, and a manifest the last version
//!   of each recent writer. This still shows the rollback after new versions have passed theirs.
//! - A writer or a collector that sees a rollback stores a reference to the last version that it knew.
//! - A writer that closes stores its last version in its heartbeat. The commands that omit an unreadable
//!   record use that instead.

use std::time::Duration;

use futures::future::try_join;
use pailfs_store::{Priority, StoreError};
use tokio::time::timeout;

use crate::evidence::StoredEvidence;
use crate::format::{Envelope, Format, Heartbeat, Manifest, WriterId};
use crate::keys::{HEARTBEAT_KEY, is_random_key};
use crate::lease::LeaseEtags;
use crate::{Epoch, Error, LeaseInfo, Result, Version, VersionSelector, Volume};

/// How long a command waits for one reference. MinIO throttles each read of a damaged object.
const READER_CHECK_TIMEOUT: Duration = Duration::from_secs(60);
/// How long it waits again, after the store has returned another object.
const REPEATED_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Identifies a published manifest, even if a rollback has caused its version to be used twice.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ManifestOrigin {
    pub version: Version,
    pub epoch: Epoch,
    pub writer_id: WriterId,
}

impl ManifestOrigin {
    /// Returns the part of a key that holds this origin. Such names sort by version.
    pub fn format_name(&self) -> String {
        format!("{:0>20}-{}-{}", self.version, self.epoch, self.writer_id)
    }

    /// Returns the origin whose [`Self::format_name`] is exactly `name`.
    pub fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.split('-');
        let origin = Self {
            version: Version(fields.next()?.parse().ok()?),
            epoch: Epoch(fields.next()?.parse().ok()?),
            writer_id: WriterId(u64::from_str_radix(fields.next()?, 16).ok()?),
        };
        (origin.format_name() == name).then_some(origin)
    }

    /// Like [`Self::format_name`], for one of several objects of this origin.
    pub fn format_unique_name(&self, random_id: u64) -> String {
        format!("{}.{random_id:016x}", self.format_name())
    }

    /// Returns the origin in a result of [`Self::format_unique_name`].
    pub fn parse_unique_name(name: &str) -> Option<Self> {
        let (origin, random_id) = name.split_once('.')?;
        Self::parse_name(origin).filter(|_| is_random_key(random_id, ""))
    }
}

impl Manifest {
    pub(crate) fn get_origin(&self) -> ManifestOrigin {
        ManifestOrigin { version: self.version, epoch: self.epoch, writer_id: self.writer_id }
    }

    /// Whether this manifest is `ancestor` or one of its successors. For a writer that it no longer
    /// records, only the versions are compared, so this detects a rollback and proves no ancestry.
    pub(crate) fn is_descendant_of(&self, ancestor: ManifestOrigin) -> bool {
        self.has_recorded_commit(ancestor).unwrap_or(ancestor.version <= self.version)
    }

    /// Fails unless this manifest continues from `ancestor`, which was read earlier.
    pub(crate) fn check_descent(&self, ancestor: ManifestOrigin) -> Result<()> {
        if self.is_descendant_of(ancestor) {
            return Ok(());
        }
        Err(Error::VolumeReplaced(format!(
            "its manifest has version {}, and does not continue from version {}, which it had before",
            self.version, ancestor.version
        )))
    }
}

/// Replaces any error but an outage or throttling with an empty result.
pub(crate) fn keep_outage<T: Default>(result: Result<T>) -> Result<T> {
    match result {
        Err(Error::Store(StoreError::Unreachable(_) | StoreError::Throttled(_))) => result,
        _ => Ok(result.unwrap_or_default()),
    }
}

impl Volume {
    /// Stores a reference to `known` if `manifest`, which was requested later, does not continue from
    /// it. Nothing else in the bucket may show that version.
    pub(crate) async fn record_rollback(&self, manifest: &Manifest, known: ManifestOrigin) {
        if manifest.is_descendant_of(known) {
            return;
        }
        let store = self.get_persistent_store(Priority::Control);
        let outcome = match self.get_format() {
            Format::V1 => self.put_expired_lease(&store, known.version).await,
            Format::V2 | Format::V3 => self.put_time_mark(&store, known).await,
        };
        self.record_outcome("history", &outcome);
    }

    /// Fails if a stored reference shows a rollback. `manifest` was read before the call.
    pub(crate) async fn check_rollback(&self, manifest: &Manifest) -> Result<()> {
        self.check_rollback_except(manifest, &LeaseEtags::new(), |_| false).await.map(drop)
    }

    /// Fails if a reference that can be read shows a rollback, or if an outage prevents the check. A
    /// damaged record, or credentials that allow no listing, must not prevent a backup of `manifest`,
    /// which was read before the call.
    pub async fn check_readable_references(&self, manifest: &Manifest) -> Result<()> {
        let check_records = async {
            let evidence = Box::pin(self.read_available_evidence(manifest.get_origin())).await?;
            self.confirm_rollback(manifest, |manifest| evidence.check_manifest(manifest)).await
        };
        let (_, heartbeat_outcome) =
            try_join(check_records, self.check_heartbeat(manifest)).await?;
        let Err(rollback) = heartbeat_outcome else { return Ok(()) };
        // If every record is readable and none shows the rollback, writers and `repair` accept it too.
        let outcome = timeout(REPEATED_READ_TIMEOUT, Box::pin(self.check_all_records(manifest)));
        if matches!(outcome.await, Ok(Ok(()))) { Ok(()) } else { Err(rollback) }
    }

    /// Runs [`Self::check_readable_references`] if `selected`, the result of `selector`, was chosen because
    /// the manifest has no later commit.
    pub async fn check_selected_version(
        &self,
        selected: &Manifest,
        selector: &VersionSelector,
    ) -> Result<()> {
        match selector {
            VersionSelector::Latest => self.check_readable_references(selected).await,
            VersionSelector::At(time) => {
                let (head, points) =
                    try_join(self.read_manifest_or_loss(), self.list_restore_points()).await?;
                // A time that a restore point names or follows does not depend on the manifest.
                let depends_on = |head: &Manifest| {
                    !points.iter().any(|p| p.is_named_by(*time) || p.version > head.version)
                };
                match head {
                    Ok(head) if head.sync_version == selected.sync_version && depends_on(&head) => {
                        self.check_readable_references(&head).await
                    }
                    _ => Ok(()),
                }
            }
            VersionSelector::Named(_) | VersionSelector::Version(_) => Ok(()),
        }
    }

    /// Returns the outcome of comparing `manifest` with the last version of a closed writer.
    pub(crate) async fn check_heartbeat(&self, manifest: &Manifest) -> Result<Result<()>> {
        let read = || async { Ok(self.store.get_optional(HEARTBEAT_KEY).await?) };
        let object = self.read_or_skip(HEARTBEAT_KEY, read).await?;
        let heartbeat = object.and_then(|o| Heartbeat::decode(HEARTBEAT_KEY, &o.body).ok());
        let record = heartbeat.and_then(|heartbeat| heartbeat.last_manifest);
        let check =
            |manifest: &Manifest| manifest.check_owner_record(HEARTBEAT_KEY, record.as_ref());
        match self.confirm_rollback(manifest, check).await {
            rollback @ Err(Error::RolledBack { .. }) => Ok(rollback),
            outcome => outcome.map(Ok),
        }
    }

    /// Like [`Volume::check_rollback`], but a damaged lease or named snapshot fails too.
    async fn check_all_records(&self, manifest: &Manifest) -> Result<()> {
        let StoredEvidence { evidence, snapshot_error, .. } =
            self.read_evidence(manifest.get_origin(), &LeaseEtags::new(), |_| false).await?;
        let lease_error = evidence.leases.iter().find_map(|lease| lease.record.clone().err());
        snapshot_error.or(lease_error).map_or(Ok(()), Err)?;
        self.confirm_rollback(manifest, |manifest| evidence.check_manifest(manifest)).await
    }

    /// Returns the result of `read`, or an empty one if the object `key` is refused or damaged. It counts
    /// as damaged only if it still fails after the store has returned the manifest.
    pub(crate) async fn read_or_skip<T: Default, F: Future<Output = Result<T>>>(
        &self,
        key: &str,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let outcome = timeout(READER_CHECK_TIMEOUT, Box::pin(read())).await;
        if let Ok(Ok(value)) = outcome.map(keep_outage) {
            return Ok(value);
        }
        self.read_manifest().await?;
        let outcome = timeout(REPEATED_READ_TIMEOUT, Box::pin(read())).await;
        if let Ok(Ok(value)) = outcome.map(keep_outage) {
            return Ok(value);
        }
        tracing::warn!("the store does not return {key}; the check for a rollback omits it");
        Ok(T::default())
    }

    /// Fails if `check` fails for `manifest`, and then for the current one: a writer can have published
    /// the versions that `check` requires since `manifest` was read.
    pub(crate) async fn confirm_rollback(
        &self,
        manifest: &Manifest,
        check: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<()> {
        if check(manifest).is_ok() {
            return Ok(());
        }
        check(&self.read_manifest().await?.0)
    }

    /// Like [`Volume::check_rollback`], but reads neither `checked_leases` nor a lease whose key
    /// `is_own`. Returns the read leases that can show no rollback of a successor of `manifest`.
    pub(crate) async fn check_rollback_except(
        &self,
        manifest: &Manifest,
        checked_leases: &LeaseEtags,
        is_own: impl Fn(&str) -> bool,
    ) -> Result<LeaseEtags> {
        // A new volume has an empty prefix.
        if manifest.epoch == Epoch(0) {
            return Ok(LeaseEtags::new());
        }
        // A damaged record stops collection, and must not keep a writer from opening as well.
        let StoredEvidence { evidence, lease_etags: mut etags, .. } =
            self.read_evidence(manifest.get_origin(), checked_leases, is_own).await?;
        self.confirm_rollback(manifest, |manifest| evidence.check_manifest(manifest)).await?;
        let is_covered = |lease: &&LeaseInfo| {
            lease.record.as_ref().is_ok_and(|record| record.version <= manifest.version)
        };
        let leases = evidence.leases.iter().filter(is_covered);
        Ok(leases.filter_map(|lease| etags.remove_entry(&lease.key)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_writer(manifest: &Manifest, writer_id: u64) -> Manifest {
        manifest.create_takeover(WriterId(writer_id), "host")
    }

    #[test]
    fn descent_excludes_versions_that_a_rollback_abandoned() {
        let restored = open_writer(&Manifest::default(), 1).create_successor();
        let same_writer = restored.create_successor();
        let next_writer = open_writer(&same_writer, 2);
        let mut current = restored.clone();
        for writer_id in 3..19 {
            for abandoned in [&same_writer, &next_writer] {
                assert!(!current.is_descendant_of(abandoned.get_origin()));
            }
            assert!(current.is_descendant_of(restored.get_origin()));
            current = open_writer(&current, writer_id).create_successor();
        }
        let later = open_writer(&current, 19);
        assert!(later.is_descendant_of(restored.get_origin()), "its writer is not recorded");
    }
}
