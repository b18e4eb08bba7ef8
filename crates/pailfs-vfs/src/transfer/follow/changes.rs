//! Publishing one sync of the source in the replica.
//!
//! While the replica has the files of an earlier snapshot of the source, the changes come from those
//! two snapshots, which share their index. Otherwise the indexes of both volumes are compared.

use std::collections::BTreeMap;

use futures::future::join;
use pailfs_engine::format::{CopyReceipt, Manifest, SERIES_LENGTH, SourceCommit};
use pailfs_engine::{Error, Result, Snapshot, Writer};
use parking_lot::Mutex;

use super::status::FollowerProgress;
use crate::transfer::chunk_output::ChunkOutput;
use crate::transfer::copy::{compute_location_digest, derive_namespace};
use crate::transfer::replace::{ChunkSource, FilePlan, ReplacedVersion, Replacement};
use crate::transfer::{Progress, RestoreSource};
use crate::{FileRecord, Namespace};

struct FollowedSource<'a> {
    source: RestoreSource,
    /// The snapshot of the source whose files the replica has.
    previous: Option<ReplacedVersion>,
    /// [`SourceCommit::file_ids`] of the last sync, if it came from this source.
    file_ids: Option<&'a BTreeMap<u64, u64>>,
}

impl FollowedSource<'_> {
    fn find_target_id(&self, source: &FileRecord) -> Option<u64> {
        self.file_ids?.get(&source.id.0).copied()
    }
}

impl ChunkSource for FollowedSource<'_> {
    type Error = Error;

    fn has_file_ids_of(&self, _: &Manifest) -> bool {
        false
    }

    /// Readers take a file id for the identity of a database, so it changes when the source's does.
    fn select_base<'a>(
        &self,
        source: &FileRecord,
        published: &'a Namespace,
        by_name: Option<&'a FileRecord>,
    ) -> Option<&'a FileRecord> {
        let is_mapped = |file: &&FileRecord| self.find_target_id(source) == Some(file.id.0);
        self.file_ids.map_or(by_name, |_| published.files.values().find(is_mapped))
    }

    /// A follower shows no total, which would need a second comparison.
    async fn count_bytes(&self, _: FilePlan, _: &ReplacedVersion) -> Result<u64> {
        Ok(0)
    }

    async fn write_file(
        &self,
        mut plan: FilePlan,
        current: &ReplacedVersion,
        output: &mut ChunkOutput<'_, '_, impl Progress>,
    ) -> Result<()> {
        let mut compared = current;
        if let Some(previous) = &self.previous
            && self.find_target_id(&plan.source) == Some(plan.target.id.0)
        {
            (plan.target, compared) = (plan.source, previous);
        }
        self.source.write_file(plan, compared, output).await
    }
}

/// Stores the receipt of the replica `target_id` for `snapshot` in the source, and returns its origin.
/// Returns `last_origin`, whose receipt remains, if the source does not accept it.
async fn renew_receipt(
    snapshot: &Snapshot,
    target_id: u64,
    last_origin: Option<&str>,
) -> Option<String> {
    let receipt = CopyReceipt { target_id, origin: snapshot.get_manifest().format_origin() };
    match snapshot.get_volume().store_receipt(&receipt, last_origin).await {
        true => Some(receipt.origin),
        false => last_origin.map(str::to_owned),
    }
}

/// Publishes the files of `snapshot` in the volume of `writer`, whose version is `current`. If
/// `previous` is given, `current` has its files.
pub(super) async fn publish_changes(
    snapshot: &Snapshot,
    previous: Option<&Snapshot>,
    writer: &Writer,
    current: &ReplacedVersion,
    is_receipt_due: bool,
    progress: &Mutex<FollowerProgress>,
) -> Result<()> {
    let manifest = snapshot.get_manifest();
    let last_commit = current.snapshot.get_manifest().get_source_commit();
    let last_commit = last_commit.filter(|commit| commit.source_id == manifest.volume_id.0);
    let source = FollowedSource {
        source: RestoreSource::new(snapshot.clone())?,
        previous: previous.cloned().map(ReplacedVersion::assume_intact),
        file_ids: last_commit.map(|commit| &commit.file_ids),
    };
    let files = derive_namespace(manifest)?;
    let last_origin = last_commit.and_then(|commit| commit.receipt_origin.as_deref());
    let target_id = current.snapshot.get_manifest().volume_id.0;
    let receipt = async {
        match is_receipt_due {
            true => renew_receipt(snapshot, target_id, last_origin).await,
            false => last_origin.map(str::to_owned),
        }
    };
    let upload = Replacement::upload_changes(&source, &files, writer, current, progress);
    let (replacement, receipt_origin) = join(upload, receipt).await;
    if let Err(Error::Corrupt { .. }) = replacement {
        // A delete of the source removes its objects despite the lease, which is no damage.
        snapshot.get_volume().read_manifest().await?;
    }
    let replacement = replacement?;

    let metadata = replacement.metadata.clone();
    let copied_files = Namespace::decode(&Manifest { metadata, ..Manifest::default() })?.files;
    let file_pairs = files.files.values().zip(copied_files.values());
    let (author_id, is_author_exact) = manifest.find_author();
    let mut commit = SourceCommit {
        source_id: manifest.volume_id.0,
        version: manifest.sync_version.0,
        author_id: author_id.0,
        is_author_exact,
        origin: manifest.format_origin(),
        writer_host: manifest.writer_host.clone(),
        location_digest: compute_location_digest(snapshot),
        file_ids: file_pairs.map(|(source, target)| (source.id.0, target.id.0)).collect(),
        receipt_origin,
        series_id: last_commit.and_then(|commit| commit.series_id),
        root_volume_id: manifest
            .find_root_volume_id()
            .filter(|_| manifest.sync_version.0 >= SERIES_LENGTH),
    };
    if let Some(last) = last_commit {
        let target = current.snapshot.get_manifest();
        if target.is_replacing_series() && last.origin != commit.origin {
            commit.series_id = Some(target.writer_id.0);
        } else if last.version == commit.version {
            // The source no longer names the author of an old sync, and readers compare the origins.
            commit.origin.clone_from(&last.origin);
            (commit.author_id, commit.is_author_exact) = (last.author_id, last.is_author_exact);
        }
    }
    replacement.commit_in_replica(commit).await
}
