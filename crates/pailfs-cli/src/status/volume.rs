//! The state of a volume in its bucket.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::Result;
use pailfs_engine::format::Manifest;
use pailfs_engine::{Epoch, LeaseSummary, Version, Volume};
use pailfs_store::VolumeUrl;
use pailfs_vfs::{FileRecord, Namespace};
use serde::{Deserialize, Serialize};

use super::replica::FollowerSummary;

/// What one manifest says.
#[derive(Serialize, Deserialize)]
pub struct VolumeStatus {
    pub url: String,
    /// The storage format. A mount of an older release reports none.
    pub format: Option<u32>,
    /// The URL of the parent, if the volume is a branch. The byte counts include the shared objects.
    pub parent: Option<String>,
    /// The version of the last sync, which is the source's in a replica.
    pub version: Version,
    /// The source's URL, while the volume is a replica.
    pub replica_of: Option<String>,
    pub manifest_version: Version,
    pub epoch: Epoch,
    pub writer_host: String,
    /// The size of each file.
    pub files: BTreeMap<String, u64>,
    /// The three byte counts are as of the writer's last flush.
    pub live_bytes: u64,
    pub stored_bytes: u64,
    pub retired_bytes: u64,
}

impl VolumeStatus {
    pub(super) fn new(
        url: &str,
        manifest: &Manifest,
        files: impl IntoIterator<Item = (String, FileRecord)>,
    ) -> Self {
        let table_bytes: u64 = manifest.list_tables().map(|(_, size)| u64::from(size)).sum();
        Self {
            url: url.to_owned(),
            format: Some(manifest.get_format() as u32),
            parent: manifest
                .bases
                .last()
                .zip(url.parse().ok())
                .map(|(base, url)| VolumeUrl { prefix: base.prefix.clone(), ..url }.to_string()),
            version: manifest.get_visible_version(),
            replica_of: manifest.get_replica_state().map(|state| state.source_url.clone()),
            manifest_version: manifest.version,
            epoch: manifest.epoch,
            writer_host: manifest.writer_host.clone(),
            files: files.into_iter().map(|(name, file)| (name, file.size)).collect(),
            live_bytes: manifest.usage.live_bytes,
            stored_bytes: manifest.usage.log_bytes + manifest.usage.retired_bytes + table_bytes,
            retired_bytes: manifest.usage.retired_bytes,
        }
    }
}

/// What the bucket says about a volume.
#[derive(Serialize)]
pub struct BucketStatus {
    #[serde(flatten)]
    pub volume: VolumeStatus,
    /// Their ages use this machine's clock, so that reading the status needs no write access.
    pub leases: Vec<LeaseSummary>,
    /// `None` unless the volume is a replica.
    pub follower: Option<FollowerSummary>,
}

impl BucketStatus {
    pub async fn collect(volume: &Volume, url: &str) -> Result<Self> {
        let ((manifest, _), leases) =
            tokio::try_join!(volume.read_manifest(), volume.read_leases())?;
        let now = SystemTime::now();
        let leases = leases.iter().map(|lease| lease.summarize(now, manifest.epoch));
        Ok(Self {
            volume: VolumeStatus::new(url, &manifest, Namespace::decode(&manifest)?.files),
            leases: leases.collect(),
            follower: FollowerSummary::read(volume, &manifest).await?,
        })
    }
}
