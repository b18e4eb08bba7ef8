//! Detecting that an older manifest was put back, for example from bucket versioning.
//!
//! Such a manifest does not know the objects of the later versions, so a sweep would delete them,
//! and a writer would publish those version numbers again. Leases, named snapshots and the
//! history show it:
//!
//! - Each refers to a version that was published before it was stored. A manifest that is read
//!   *after* them therefore has at least that version.
//! - A named snapshot and a restore point also record their writer, and a manifest the last version
//!   of each recent writer. This still shows the rollback after new versions have passed theirs.
//! - A writer or a collector that sees a rollback stores a reference to the last version that it knew.

use futures::future::try_join3;
use pailfs_store::Priority;

use crate::format::{Format, Manifest, WriterId};
use crate::history::History;
use crate::keys::is_random_key;
use crate::lease::LeaseEtags;
use crate::{Epoch, Error, LeaseInfo, NamedSnapshotInfo, Result, Version, Volume};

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

    /// Whether this manifest is `ancestor` or one of its successors. For a writer that
    /// `previous_writers` no longer records, only the versions are compared.
    fn is_descendant_of(&self, ancestor: ManifestOrigin) -> bool {
        let Some(epoch_distance) = self.epoch.0.checked_sub(ancestor.epoch.0) else { return false };
        let previous = self.previous_writers.iter().rev();
        let mut writers = std::iter::once((self.writer_id, self.version))
            .chain(previous.map(|record| (record.writer_id, record.last_version)));
        let (writer_id, last_version) =
            writers.nth(epoch_distance as usize).unwrap_or((ancestor.writer_id, self.version));
        writer_id == ancestor.writer_id && ancestor.version <= last_version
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

    /// Fails if `leases`, `snapshots` or `history` refer to a version that is neither this manifest
    /// nor an ancestor. That proves a rollback only if this manifest was read after them.
    pub(crate) fn check_references(
        &self,
        leases: &[LeaseInfo],
        snapshots: &[NamedSnapshotInfo],
        history: &History,
    ) -> Result<()> {
        match self.find_later_reference(leases, snapshots, history) {
            Some((key, version)) => {
                Err(Error::RolledBack { key, version, manifest_version: self.version })
            }
            None => Ok(()),
        }
    }

    /// Returns the key and the version of a reference to neither this manifest nor an ancestor.
    pub(crate) fn find_later_reference(
        &self,
        leases: &[LeaseInfo],
        snapshots: &[NamedSnapshotInfo],
        history: &History,
    ) -> Option<(String, Version)> {
        let newer_snapshot = snapshots
            .iter()
            .find(|snapshot| !self.is_descendant_of(snapshot.origin))
            .map(|snapshot| (snapshot.name.format_key(), snapshot.version));
        let newer_entry = history
            .list_origins()
            .find(|(_, origin)| !self.is_descendant_of(*origin))
            .map(|(key, origin)| (key.clone(), origin.version));
        // An expired lease counts too, or else a restart loop would outlast the evidence.
        let newer_lease = leases.iter().find_map(|lease| {
            let version = lease.record.as_ref().ok()?.version;
            (version > self.version).then(|| (lease.key.clone(), version))
        });
        newer_snapshot.or(newer_entry).or(newer_lease)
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
            Format::V2 => self.put_time_mark(&store, known).await,
        };
        self.record_outcome("history", &outcome);
    }

    /// Fails if a stored reference shows a rollback. `manifest` was read before the call.
    pub(crate) async fn check_rollback(&self, manifest: &Manifest) -> Result<()> {
        self.check_rollback_except(manifest, &LeaseEtags::new()).await
    }

    /// Like [`Volume::check_rollback`], but does not read `checked_leases` again.
    pub(crate) async fn check_rollback_except(
        &self,
        manifest: &Manifest,
        checked_leases: &LeaseEtags,
    ) -> Result<()> {
        // A new volume has an empty prefix.
        if manifest.epoch == Epoch(0) {
            return Ok(());
        }
        let (leases, snapshots, history) = try_join3(
            self.read_changed_leases(checked_leases),
            self.read_named_snapshots(),
            self.read_history(),
        )
        .await?;
        // A damaged record stops collection, and must not keep a writer from opening as well.
        let snapshots: Vec<_> = snapshots.into_iter().flatten().collect();
        if manifest.check_references(&leases, &snapshots, &history).is_ok() {
            return Ok(());
        }
        self.read_manifest().await?.0.check_references(&leases, &snapshots, &history)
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
