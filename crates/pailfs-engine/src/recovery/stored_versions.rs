//! The named snapshots, restore points and commits, as sources of a restore or a repair.

use std::cmp::Reverse;
use std::fmt;
use std::sync::Arc;

use futures::future::try_join;

use crate::format::Manifest;
use crate::{Error, NamedSnapshotInfo, Reader, RestorePoint, Result, Version, Volume, format_time};

/// A version whose manifest has a copy.
#[derive(Debug, Clone)]
pub enum StoredVersion {
    /// A confirmed named snapshot.
    Named(NamedSnapshotInfo),
    /// A restore point.
    Point(RestorePoint),
    /// A manifest of [`Volume::stream_commit_window`].
    Commit(Arc<Manifest>),
}

/// One listing of the stored versions.
pub struct StoredVersions {
    /// The stored versions, newest first.
    pub versions: Vec<StoredVersion>,
    /// The error of each named snapshot that cannot be decoded.
    pub damaged_snapshots: Vec<Error>,
}

impl StoredVersion {
    /// Returns the version of the manifest.
    pub fn get_version(&self) -> Version {
        match self {
            Self::Named(named) => named.version,
            Self::Point(point) => point.version,
            Self::Commit(manifest) => manifest.version,
        }
    }

    /// Opens the version under a lease. Returns `None` if it is damaged or has been deleted.
    pub async fn open_reader(&self, volume: &Arc<Volume>) -> Result<Option<Reader>> {
        let opened = match self {
            Self::Named(named) => Reader::open_named(volume, &named.name).await,
            Self::Point(point) => Reader::open_restore_point(volume, point).await,
            Self::Commit(manifest) => {
                return Reader::open_journaled(volume, Manifest::clone(manifest)).await;
            }
        };
        match opened {
            Err(
                Error::Corrupt { .. } | Error::InvalidArgument(_) | Error::RestorePointDeleted(_),
            ) => Ok(None),
            opened => opened.map(Some),
        }
    }
}

impl fmt::Display for StoredVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(named) => write!(formatter, "snapshot {}", named.name),
            Self::Commit(manifest) => write!(formatter, "commit {}", manifest.sync_version),
            Self::Point(point) => {
                write!(formatter, "the restore point of {}", format_time(point.time))
            }
        }
    }
}

impl StoredVersions {
    /// Returns the versions that a name or a time selects. A restore point hides the older ones
    /// that do not have an earlier time.
    pub fn list_selectable(&self) -> impl Iterator<Item = &StoredVersion> {
        let mut earliest_time = None;
        self.versions.iter().filter(move |stored| {
            let StoredVersion::Point(point) = stored else { return true };
            let is_selectable = earliest_time.is_none_or(|time| point.time < time);
            earliest_time = if is_selectable { Some(point.time) } else { earliest_time };
            is_selectable
        })
    }
}

impl Volume {
    /// Lists the named snapshots and the restore points. Reads no manifest.
    pub async fn list_stored_versions(&self) -> Result<StoredVersions> {
        let (snapshots, points) =
            try_join(self.read_named_snapshots(), self.list_restore_points()).await?;
        let (mut versions, mut damaged_snapshots) = (Vec::new(), Vec::new());
        for snapshot in snapshots {
            match snapshot {
                Ok(named) => {
                    versions.extend(named.is_confirmed.then_some(StoredVersion::Named(named)))
                }
                Err(error @ Error::Corrupt { .. }) => damaged_snapshots.push(error),
                Err(error) => return Err(error),
            }
        }
        versions.extend(points.into_iter().map(StoredVersion::Point));
        versions.sort_by_key(|stored| Reverse(stored.get_version()));
        Ok(StoredVersions { versions, damaged_snapshots })
    }
}
