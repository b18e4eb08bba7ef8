//! Opening the named snapshot, the restore point or the commit that an earlier process had open, by its version.

use std::sync::Arc;

use pailfs_store::ETag;

use super::{Reader, ReopenSource};
use crate::format::{Format, Manifest};
use crate::stored_version::StoredManifest;
use crate::{Error, Result, VersionSelector, Volume};

impl Reader {
    /// Opens the version of `source`, which `selector` once chose. Since then, its record can have
    /// been deleted, its name moved, or a later restore point stored.
    pub async fn reopen_version(
        volume: &Arc<Volume>,
        selector: &VersionSelector,
        source: &ReopenSource<'_>,
    ) -> Result<Self> {
        let manifest = volume.accept_manifest(source.decode_manifest()?)?;
        if let Some(stored) = find_record(volume, selector, &manifest).await? {
            match Self::open_stored(volume, stored, Error::LeaseExpired).await {
                Err(Error::LeaseExpired) => {}
                result => return result,
            }
        }
        if !matches!(selector, VersionSelector::Named(_))
            && manifest.get_format() >= Format::V3
            && let Some(reader) = Self::open_journaled(volume, manifest.clone()).await?
        {
            return Ok(reader);
        }
        Self::open_under_lease(volume, manifest, source).await
    }

    /// Opens the newest commit without following the volume. Unlike [`Self::open_journaled`], it takes a lease
    /// before it selects the commit, so it needs no commit window.
    pub(crate) async fn open_newest_commit(volume: &Arc<Volume>) -> Result<Self> {
        let follower = Self::open(volume).await?;
        let (snapshot, now) = (follower.get_head().snapshot, volume.get_time());
        let open_commit = async {
            let lease = snapshot.get_lease_id().zip(snapshot.get_lease_remaining());
            let (lease_id, remaining) = lease.ok_or_else(|| {
                Error::InvalidArgument(
                    "cannot select `now`: the writer keeps replacing the newest commit, and neither a \
                     commit window nor a lease protects it; omit the time to read the newest version"
                        .into(),
                )
            })?;
            let encoded_manifest = &snapshot.encode_manifest();
            let source =
                ReopenSource { encoded_manifest, lease_id, lease_ends_at: now + remaining };
            Self::open_under_lease(volume, snapshot.get_manifest().clone(), &source).await
        };
        let result = open_commit.await;
        follower.close().await;
        result
    }

    /// Opens `manifest`, which only the lease of `source` protects, so it expires with the reader's lease.
    async fn open_under_lease(
        volume: &Arc<Volume>,
        manifest: Manifest,
        source: &ReopenSource<'_>,
    ) -> Result<Self> {
        let stored_version = Some((pailfs_store::UNWRITTEN_KEY.into(), Error::LeaseExpired));
        Self::start(volume, stored_version, manifest, ETag("absent".into()), Some(source)).await
    }
}

/// Returns the record of the kind of `selector` that has `manifest`, if it still exists.
async fn find_record(
    volume: &Volume,
    selector: &VersionSelector,
    manifest: &Manifest,
) -> Result<Option<StoredManifest>> {
    let stored = if let VersionSelector::Named(name) = selector {
        volume.read_named_manifest(name).await?
    } else {
        let points = volume.list_restore_points().await?;
        let Some(point) = points.iter().rfind(|point| point.version == manifest.version) else {
            return Ok(None);
        };
        volume.read_stored_restore_point(point).await?
    };
    let identify = |manifest: &Manifest| (manifest.volume_id, manifest.version, manifest.writer_id);
    Ok(stored.filter(|stored| identify(&stored.manifest) == identify(manifest)))
}
