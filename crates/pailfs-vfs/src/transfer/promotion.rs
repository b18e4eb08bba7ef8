//! Turning a replica into an ordinary volume.
//!
//! Invariants:
//!
//! - A promotion is one takeover, which fences the follower and keeps the last published sync.
//! - That manifest counts as a sync in a [series](pailfs_duckdb::version_series) above the source's.
//!   Running readers thus advance to it, and refuse each later version of the source.
//! - It keeps a damaged replica too, which can be the only copy, and reports what a listing shows.
//! - It reads and writes nothing of the source, so it cannot fence the source's writer.

use std::sync::Arc;
use std::time::Duration;

use pailfs_duckdb::version_series::{choose_later_series_start, is_same_series};
use pailfs_engine::format::{Envelope, FollowerRecord, Format, Manifest, Replication};
use pailfs_engine::{
    Error, FOLLOWER_RECORD_KEY, Options, Platform, Reader, ReplicaTakeover, Result, Version,
    Volume, Writer,
};
use pailfs_store::StoreError;
use tokio::time::timeout;

use super::copy::list_source_versions;
use crate::Namespace;

/// The search for damage delays the report of a promotion, and no writer, by at most this.
const DAMAGE_CHECK_TIMEOUT: Duration = Duration::from_secs(30);

/// What a promotion has kept, and what it knows to have lost.
#[derive(Debug)]
pub struct PromotionReport {
    /// The source, its kept commit, and the version of the promotion.
    pub replication: Replication,
    /// The newest version that the follower has reported for the source.
    pub last_source_version: Option<Version>,
    /// False if an earlier promotion had completed.
    pub is_new: bool,
}

impl PromotionReport {
    /// Returns the keys of the missing and truncated objects that the newest version of `volume` needs. Reads
    /// the index and a listing, and no chunk. Fails after a timeout.
    pub async fn find_damaged_keys(volume: &Arc<Volume>) -> Result<Vec<String>> {
        let check = async {
            // The next writer can already be moving and collecting objects.
            let reader = Reader::open(volume).await?;
            let snapshot = reader.get_head().snapshot;
            let result = snapshot.find_incomplete_logs().await;
            reader.close().await;
            let format_key = |id| snapshot.get_manifest().format_object_key(id);
            match result {
                Err(Error::Corrupt { key, .. }) => Ok(vec![key]),
                result => Ok(result?.into_iter().map(format_key).collect()),
            }
        };
        timeout(DAMAGE_CHECK_TIMEOUT, check).await.unwrap_or_else(|_| {
            let cause = format!("the check has not ended within {DAMAGE_CHECK_TIMEOUT:?}");
            Err(StoreError::Throttled(cause.into()).into())
        })
    }
}

/// Moves `manifest` into a series above its own and that of the first of `source_versions`, which
/// contains none of them.
pub(super) fn skip_to_later_series(
    manifest: &mut Manifest,
    source_versions: &[u64],
    platform: &dyn Platform,
) {
    let highest_version = manifest.version.0.max(source_versions.first().copied().unwrap_or(0));
    let start =
        choose_later_series_start(highest_version, source_versions, || platform.generate_random());
    (manifest.version, manifest.first_version) = (Version(start), Some(Version(start)));
}

/// Makes the files of `manifest`, into which no sync has been copied, meet the versions that they had before
/// the follower's takeover, unless the source's lost commits can have the same numbers.
fn record_kept_versions(manifest: &mut Manifest, mut files: Namespace) {
    files.source_versions = match manifest.is_replacing_series() {
        true => Vec::new(),
        false => list_source_versions(manifest).unwrap_or_default(),
    };
    files.remove_source_series(manifest.version.0);
    manifest.metadata = Namespace { published_branch_id: None, ..files }.encode(Format::V3);
}

/// Returns `options` with the settings for the volume of [`promote_replica`].
pub fn build_promotion_options(platform: Arc<dyn Platform>, options: Options) -> Options {
    let promote = move |manifest: &mut Manifest| {
        // The check of the takeover has decoded the same metadata.
        let files = Namespace::decode(manifest).unwrap_or_default();
        let source_versions = &files.source_versions;
        let copied_version = manifest.get_source_commit().map_or(0, |commit| commit.version);
        let is_shared = |&version: &u64| is_same_series(version, manifest.version.0);
        // The follower has chosen a later series, unless its source has changed since.
        if copied_version > manifest.version.0 || source_versions.iter().any(is_shared) {
            skip_to_later_series(manifest, source_versions, &*platform);
        }
        if manifest.is_awaiting_first_copy() && !manifest.metadata.is_empty() {
            record_kept_versions(manifest, files);
        }
        manifest.sync_version = manifest.version;
        if let Some(replication) = &mut manifest.replication {
            replication.promotion_version = Some(manifest.version.0);
        }
    };
    Options { replica_takeover: Some(ReplicaTakeover(Arc::new(promote))), ..options }
}

/// Promotes `volume`, which must have a result of [`build_promotion_options`]. A repeat changes
/// nothing, and fences no writer.
pub async fn promote_replica(volume: &Arc<Volume>) -> Result<PromotionReport> {
    let check_replica = |manifest: &Manifest| match manifest.get_replica_state() {
        Some(_) => Namespace::decode(manifest).map(drop),
        None if manifest.version == Version(0) => Err(Error::VolumeNotFound),
        None => Err(Error::InvalidArgument(
            "the volume is no replica: no `pailfs copy --follow` has it as its target".into(),
        )),
    };
    let (opened, record) = tokio::join!(
        Writer::open_if(volume, check_replica),
        volume.get_store().get(FOLLOWER_RECORD_KEY)
    );
    let is_new = opened.is_ok();
    let replication = match opened {
        Ok(writer) => {
            // The next writer runs the maintenance, which would only delay it here.
            writer.fail(Error::Closed);
            writer.close().await;
            writer.get_snapshot().get_manifest().replication.clone()
        }
        // An earlier or a concurrent promotion has landed, or this one without its reply.
        Err(error @ (Error::InvalidArgument(_) | Error::Fenced(_))) => {
            drop(volume.get_store().wait_for_probe_deletes().await);
            let replication = volume.read_manifest().await?.0.replication;
            Some(replication.filter(|state| state.promotion_version.is_some()).ok_or(error)?)
        }
        Err(error) => return Err(error),
    };
    let record = record.ok().flatten();
    let record =
        record.and_then(|object| FollowerRecord::decode(FOLLOWER_RECORD_KEY, &object.body).ok());
    Ok(PromotionReport {
        replication: replication.unwrap_or_default(),
        last_source_version: record.map(|record| Version(record.source_version)),
        is_new,
    })
}
