//! `restore`, whatever is wrong with the newest version.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use pailfs_engine::format::{Format, Manifest, ObjectId, TableRef};
use pailfs_engine::{
    ChunkKey, Error, HistoryGap, LostManifest, Reader, ResetSource, RestorePoint, Result, Snapshot,
    VersionSelector, Volume, Writer,
};

use super::repair::rebuild_tables;
use super::repair_plan::ignore_damage;
use super::sessions::Sessions;
use super::{Progress, RestoreSource};
use crate::Namespace;

/// A reset skips a random number of revisions up to this. A file can have had later revisions than
/// any readable version shows, and its id and revision must keep identifying its content.
const MAX_REVISION_GAP: u64 = 1 << 44;
/// The file ids that are skipped after a lost manifest.
const FILE_ID_GAP: u64 = 1 << 24;
/// The store's times are in whole seconds.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(1);

/// Restores or repairs one volume. Call [`Recovery::close`] after a failure or a cancellation.
pub struct Recovery {
    pub(super) sessions: Sessions,
}

/// The result of a restore.
pub struct RestoreReport {
    /// The version whose files were restored.
    pub source_version: pailfs_engine::Version,
    /// The new version.
    pub snapshot: Snapshot,
    /// The content size of the chunks that were copied.
    pub copied_bytes: u64,
    /// The pinned restore point of the version that was replaced, if history is on.
    pub previous_point: Option<RestorePoint>,
}

/// Returns the table of the chunk index of `snapshot` that `error` reports as damaged.
fn find_damaged_table<'a>(error: &Error, snapshot: &'a Snapshot) -> Option<&'a TableRef<ChunkKey>> {
    let (Error::Corrupt { key, .. }, manifest) = (error, snapshot.get_manifest()) else {
        return None;
    };
    manifest.chunks.list_tables().find(|table| manifest.format_object_key(table.object_id) == *key)
}

impl Recovery {
    /// Creates a recovery of `volume` without sending a request.
    pub fn new(volume: &Arc<Volume>) -> Self {
        Self { sessions: Sessions::new(volume.clone()) }
    }

    /// Releases the leases of an operation that has not succeeded.
    pub async fn close(&self) {
        self.sessions.close_all(false).await;
    }

    /// Publishes the files of the version that `selector` chooses. It checks the chunks that it
    /// copies or drops, and no others. A running writer is refused unless `fences_writer`.
    ///
    /// If that version can lack commits from before the selected time, an error of `check_gap` ends the
    /// restore before it fences anyone.
    pub async fn restore_version(
        &self,
        selector: &VersionSelector,
        fences_writer: bool,
        check_gap: impl Fn(HistoryGap) -> Result<()>,
        progress: &impl Progress,
    ) -> Result<RestoreReport> {
        let volume = &self.sessions.volume;
        let (reader, mut gap) = match selector {
            VersionSelector::At(time) => Reader::open_at(volume, *time).await?,
            _ => (Reader::open_version(volume, selector).await?, None),
        };
        let source = self.sessions.add_reader(reader);
        if let (VersionSelector::At(time), None) = (selector, &gap) {
            // Damage of the journal must not prevent the restore of a restore point.
            let search = volume.find_upload_gap(*time, source.get_manifest().sync_version);
            gap = Box::pin(search).await.unwrap_or_default();
        }
        let mut previous_point = None;
        let publish = async {
            let lost = volume.find_lost_manifest().await?;
            gap.take_if(|gap| !gap.is_volume_idle || lost.is_some()).map(&check_gap).transpose()?;
            if let Some(lost) = lost {
                if let Some((_, newest)) = self.sessions.open_newest_stored().await? {
                    RestoreSource::record_lost_commits(&source, newest).await?;
                }
                return self.replace_lost_manifest(&lost, &source).await;
            }
            self.check_source(&source).await?;
            // A volume that was idle can get a commit until the takeover.
            let check_still_idle = |manifest: &Manifest| match &gap {
                Some(gap) if !gap.is_empty_in(manifest) => check_gap(gap.clone()),
                _ => Ok(()),
            };
            let writer = self.sessions.open_writer(fences_writer, check_still_idle).await?;
            writer.restore_newest_settings().await?;
            previous_point = self.store_previous_point(&writer).await?;
            RestoreSource::record_lost_commits(&source, writer.get_snapshot()).await?;
            let copied_bytes = self.replace_files(&writer, &source, progress).await?;
            Ok((writer, copied_bytes))
        };
        // The objects of an expired snapshot may have been collected, which is not damage.
        let (writer, copied_bytes) =
            publish.await.or_else(|error| source.check_lease().and(Err(error)))?;
        let snapshot = writer.get_snapshot();
        self.sessions.close_all(true).await;
        let source_version = source.get_manifest().sync_version;
        Ok(RestoreReport { snapshot, source_version, copied_bytes, previous_point })
    }

    pub(super) async fn replace_lost_manifest(
        &self,
        lost: &LostManifest,
        source: &Snapshot,
    ) -> Result<(Arc<Writer>, u64)> {
        let files = Namespace::decode(source.get_manifest())?;
        let later =
            Namespace { next_file_id: files.next_file_id + FILE_ID_GAP, ..Namespace::default() };
        let copied_objects = self.list_unprotected_objects(source, &files).await?;
        let create_source = |format| ResetSource {
            copied_objects,
            ..self.create_reset_source(source, files, &later, format)
        };
        let (writer, copied_bytes) =
            Writer::replace_lost_manifest(lost, source, create_source).await?;
        Ok((self.sessions.set_writer(writer), copied_bytes))
    }

    /// Returns the log objects of the `files` of `source`, unless it is a stored version. The lost manifest
    /// can have expired a commit, whose objects a paused collector can then still delete.
    async fn list_unprotected_objects(
        &self,
        source: &Snapshot,
        files: &Namespace,
    ) -> Result<BTreeSet<ObjectId>> {
        let stored = self.sessions.volume.list_stored_versions().await?.versions;
        if stored.iter().any(|stored| stored.get_version() == source.get_manifest().version) {
            return Ok(BTreeSet::new());
        }
        let file_ids = Vec::from_iter(files.files.values().map(|file| file.id));
        let entries = stream::iter(file_ids).flat_map(|file_id| source.scan_file(file_id));
        entries.map_ok(|(_, chunk)| chunk.location.object_id).try_collect().await
    }

    /// Fails if an object is missing that the restore would copy from, before anyone is fenced.
    /// A table of `snapshot` is rebuilt if it can be.
    async fn check_source(&self, snapshot: &Snapshot) -> Result<()> {
        let volume = &self.sessions.volume;
        // A running writer can delete the tables of `current`, which only skips this check.
        let current = Snapshot::new_unprotected(volume, volume.read_manifest().await?.0);
        let source = RestoreSource::new(snapshot.clone())?;
        let Err(error) = source.check_objects_exist(&current).await else { return Ok(()) };
        let is_recoverable = match find_damaged_table(&error, snapshot) {
            Some(table) => rebuild_tables(snapshot, std::slice::from_ref(table)).await?,
            None => find_damaged_table(&error, &current).is_some(),
        };
        if is_recoverable { Ok(()) } else { Err(error) }
    }

    /// Returns a pinned restore point of the writer's version, once every later one gets a later time.
    async fn store_previous_point(&self, writer: &Writer) -> Result<Option<RestorePoint>> {
        let volume = &self.sessions.volume;
        if writer.get_snapshot().get_manifest().settings.retention.is_zero() {
            return Ok(None);
        }
        writer.store_new_restore_point().await?;
        let epoch = writer.get_snapshot().get_manifest().epoch;
        let point = volume.list_restore_points().await?.pop();
        let Some(point) = point.filter(|point| point.epoch == epoch) else { return Ok(None) };
        let (pinned, store_time) =
            join(volume.pin_restore_point(&point), volume.get_store().read_store_time()).await;
        pinned?;
        let delay = point.get_earliest_time().duration_since(store_time?);
        tokio::time::sleep(delay.unwrap_or_default().min(TIMESTAMP_RESOLUTION)).await;
        Ok(Some(RestorePoint { time: point.get_latest_time(), ..point }))
    }

    /// Commits the differences, or makes a reset commit if an index of the writer's version is
    /// damaged. Returns the number of bytes copied.
    async fn replace_files(
        &self,
        writer: &Writer,
        snapshot: &Snapshot,
        progress: &impl Progress,
    ) -> Result<u64> {
        let current = writer.get_snapshot();
        if ignore_damage(current.check_liveness_tables().await)?.is_some() {
            match RestoreSource::new(snapshot.clone())?.restore_files(writer, progress).await {
                Err(error) if find_damaged_table(&error, &current).is_some() => {}
                result => return result,
            }
        }
        let files = Namespace::decode(snapshot.get_manifest())?;
        let (later, format) =
            (Namespace::decode(current.get_manifest())?, current.get_manifest().get_format());
        writer.commit_reset(&self.create_reset_source(snapshot, files, &later, format)).await
    }

    /// Returns `snapshot` and its files `restored`, with counters above those of `later`.
    fn create_reset_source(
        &self,
        snapshot: &Snapshot,
        mut restored: Namespace,
        later: &Namespace,
        format: Format,
    ) -> ResetSource {
        let gap =
            self.sessions.volume.get_store().get_platform().generate_random() % MAX_REVISION_GAP;
        for file in restored.files.values_mut() {
            let same_files = later.files.values().filter(|other| other.id == file.id);
            file.revision =
                same_files.map(|other| other.revision).fold(file.revision, u64::max) + gap;
            file.raise_revision(&self.sessions.volume);
        }
        restored.next_file_id = restored.next_file_id.max(later.next_file_id);
        let omitted_files = std::mem::take(&mut restored.unlinked_files);
        ResetSource {
            snapshot: snapshot.clone(),
            metadata: Some(restored.encode(format)),
            copied_objects: BTreeSet::new(),
            omitted_files,
        }
    }
}
