//! Detecting that an older manifest was put back, for example from bucket versioning.
//!
//! Such a manifest does not know the objects of the later versions, so a sweep would delete them,
//! and a writer would publish those version numbers again. Leases and named snapshots show it:
//!
//! - Each refers to a version that was published before it was stored. A manifest that is read
//!   *after* them therefore has at least that version.
//! - A named snapshot also records its writer, and a manifest the last version of each recent
//!   writer. This still shows the rollback after new versions have passed the snapshot's.

use futures::future::try_join;

use crate::format::{Manifest, WriterId};
use crate::{Epoch, Error, LeaseInfo, NamedSnapshotInfo, Result, Version, Volume};

/// Identifies a published manifest, even if a rollback has caused its version to be used twice.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ManifestOrigin {
    pub version: Version,
    pub epoch: Epoch,
    writer_id: WriterId,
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

    /// Fails if one of `leases` or `snapshots` refers to a version that is neither this manifest
    /// nor an ancestor. That proves a rollback only if this manifest was read after them.
    pub(crate) fn check_references(
        &self,
        leases: &[LeaseInfo],
        snapshots: &[NamedSnapshotInfo],
    ) -> Result<()> {
        let newer_snapshot = snapshots
            .iter()
            .find(|snapshot| !self.is_descendant_of(snapshot.origin))
            .map(|snapshot| (snapshot.name.format_key(), snapshot.version));
        // An expired lease counts too, or else a restart loop would outlast the evidence.
        let newer_lease = leases.iter().find_map(|lease| {
            let version = lease.record.as_ref().ok()?.version;
            (version > self.version).then(|| (lease.key.clone(), version))
        });
        match newer_snapshot.or(newer_lease) {
            Some((key, version)) => {
                Err(Error::RolledBack { key, version, manifest_version: self.version })
            }
            None => Ok(()),
        }
    }
}

impl Volume {
    /// Fails if a lease or a named snapshot shows a rollback. `manifest` was read before the call.
    pub(crate) async fn check_rollback(&self, manifest: &Manifest) -> Result<()> {
        // A new volume has an empty prefix.
        if manifest.epoch == Epoch(0) {
            return Ok(());
        }
        let (leases, snapshots) = try_join(self.read_leases(), self.read_named_snapshots()).await?;
        // A damaged record stops collection, and must not keep a writer from opening as well.
        let snapshots: Vec<_> = snapshots.into_iter().flatten().collect();
        if manifest.check_references(&leases, &snapshots).is_ok() {
            return Ok(());
        }
        self.read_manifest().await?.0.check_references(&leases, &snapshots)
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
