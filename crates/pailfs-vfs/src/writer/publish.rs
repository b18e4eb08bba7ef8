//! Publishing: syncs, and the idle publish of changes that no sync follows.
//!
//! Invariants:
//!
//! - One publish runs at a time. It completes every sync that was requested before it started, so
//!   concurrent syncs share a round trip, and a sync that has been published does not fail.
//! - An idle publish stores what a sync of the directory would store at that instant, except that
//!   it leaves out a file that is open and still empty. Each file is thus at or after its last sync,
//!   and the names are current, which is a state that a crash on a local disk can leave.
//! - An idle publish has no timeout. A sync that waits for it has one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use pailfs_engine::{Batch, FileId, Volume, Writer};

use super::changes::{Changes, FileState};
use super::{DirectoryState, WritableDirectory};
use crate::{FileRecord, Namespace, Result};

const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A change wakes the volume, so this check only ends the task of a dropped directory.
const DORMANT_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// An idle publish starts once this many consecutive checks have found changes and no sync. A sync
/// that follows sooner carries the changes, and does not queue behind a second manifest write.
const IDLE_CHECK_COUNT: u32 = 5;

/// The result of the last publish.
pub(super) struct Published {
    pub namespace: Namespace,
    /// The syncs up to this sequence number have succeeded.
    pub completed_sync_count: u64,
}

/// The sequence number of a requested sync.
#[must_use = "the sync has only been requested"]
pub(super) struct SyncRequest(u64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trigger {
    Sync,
    Idle,
}

impl Trigger {
    /// Whether `file` keeps its published state. DuckDB cannot open an empty database file, and one
    /// is empty between its creation or truncation and its first sync or close.
    fn excludes(self, file: &FileState) -> bool {
        self == Self::Idle && file.is_open() && file.closed_record.size == 0
    }
}

impl DirectoryState {
    pub(super) fn request_sync(&mut self) -> SyncRequest {
        self.requested_sync_count += 1;
        SyncRequest(self.requested_sync_count)
    }

    /// Returns the files of the version that follows `published`.
    fn select_files(
        &self,
        published: &Namespace,
        trigger: Trigger,
    ) -> BTreeMap<String, FileRecord> {
        let select_file = |(name, file_id): (&String, &FileId)| {
            let file = &self.files[file_id];
            let is_excluded = trigger.excludes(file);
            let record = match file.replaced_id {
                Some(id) if is_excluded || file.closed_record.revision == 0 => {
                    self.files[&id].closed_record
                }
                _ if is_excluded => *published.files.values().find(|own| own.id == *file_id)?,
                _ => file.closed_record,
            };
            Some((name.clone(), record))
        };
        self.names.iter().filter_map(select_file).collect()
    }

    fn has_idle_changes(&self, published: &Namespace) -> bool {
        let is_closed = |file_id| !self.files.get(file_id).is_some_and(FileState::is_open);
        published.unlinked_files.iter().any(is_closed)
            || self.select_files(published, Trigger::Idle) != published.files
    }

    /// Whether a linked file has changed since its last close or sync.
    fn has_open_changes(&self) -> bool {
        self.names.values().map(|id| &self.files[id]).any(|file| file.record != file.closed_record)
    }

    /// Moves the closed changes into a batch, and returns it with the namespace that goes with it.
    fn start_commit(&mut self, published: &Namespace, trigger: Trigger) -> (Batch, Namespace) {
        let mut batch = Batch::default();
        let mut namespace = Namespace {
            next_file_id: self.next_file_id,
            files: self.select_files(published, trigger),
            source_versions: published.source_versions.clone(),
            source_first_versions: published.source_first_versions.clone(),
            ..Namespace::default()
        };
        for record in namespace.files.values() {
            let file = self.files.get_mut(&record.id).expect("a linked file has a state");
            file.replaced_id = None;
            namespace.hints.extend(file.recorder.build_hints().map(|hints| (record.id, hints)));
            if *record != file.closed_record {
                continue;
            }
            let changes = std::mem::take(&mut file.closed_changes);
            batch.truncations.extend(changes.truncated_from.map(|index| (record.id, index)));
            let chunks = changes.chunks.iter();
            batch
                .chunks
                .extend(chunks.map(|(&index, chunk)| (record.get_chunk_key(index), chunk.clone())));
            file.committing_changes = changes;
        }
        let replaced_ids = self.names.values().filter_map(|id| self.files[id].replaced_id);
        let linked_ids: BTreeSet<FileId> =
            self.names.values().copied().chain(replaced_ids).collect();
        self.files.retain(|file_id, file| linked_ids.contains(file_id) || file.is_open());
        for file_id in published.list_file_ids().filter(|file_id| !linked_ids.contains(file_id)) {
            if self.files.contains_key(&file_id) {
                namespace.unlinked_files.push(file_id);
            } else {
                batch.truncations.insert(file_id, 0);
            }
        }
        (batch, namespace)
    }
}

impl WritableDirectory {
    /// Publishes the names, and the writes that preceded a close. Fails if the writer has been
    /// fenced, even if there is nothing to publish.
    pub async fn sync_directory(self: &Arc<Self>) -> Result<()> {
        let request = self.state.lock().request_sync();
        self.complete_sync(request).await
    }

    /// Whether [`Self::sync_directory`] would change a name or a file. Waits for a running publish.
    pub async fn has_closed_changes(&self) -> bool {
        let published = self.writer.run_with_timeout(self.published.lock().map(Ok)).await;
        let Ok(Published { namespace, .. }) = published.as_deref() else { return true };
        self.state.lock().select_files(namespace, Trigger::Sync) != namespace.files
    }

    /// Publishes all writes to all files as one version.
    pub async fn sync_all_files(self: &Arc<Self>) -> Result<()> {
        // In the order of their ids, so that concurrent calls take the write locks in one order.
        let file_ids: BTreeSet<FileId> = self.state.lock().names.values().copied().collect();
        let files = file_ids.iter().map(|&id| self.open_file(id)).collect::<Result<Vec<_>>>()?;
        let mut write_guards = Vec::new();
        for file in files {
            write_guards.push(file.prepare_close().await?);
        }
        let request = {
            let mut state = self.state.lock();
            let files = state.files.iter_mut().filter(|(id, _)| file_ids.contains(id));
            files.for_each(|(_, file)| file.close_changes());
            state.request_sync()
        };
        drop(write_guards);
        self.complete_sync(request).await
    }

    pub(super) async fn complete_sync(
        &self,
        SyncRequest(sequence_number): SyncRequest,
    ) -> Result<()> {
        let mut published = match self.writer.run_with_timeout(self.published.lock().map(Ok)).await
        {
            Ok(published) => published,
            // The writer has failed, which ends the running publish. It may have succeeded.
            Err(_) => self.published.lock().await,
        };
        if published.completed_sync_count >= sequence_number {
            return Ok(());
        }
        self.publish_changes(&mut published).await
    }

    async fn publish_changes(&self, published: &mut Published) -> Result<()> {
        self.writer.check_failure()?;
        let (sync_count, trigger, (mut batch, namespace)) = {
            let mut state = self.state.lock();
            let is_requested = state.requested_sync_count > published.completed_sync_count;
            let trigger = if is_requested { Trigger::Sync } else { Trigger::Idle };
            (state.requested_sync_count, trigger, state.start_commit(&published.namespace, trigger))
        };
        if !namespace.has_same_files(&published.namespace) {
            batch.metadata =
                namespace.encode(self.writer.get_snapshot().get_manifest().get_format());
            // If this future is dropped, it is unknown whether the batch was published.
            let abandoned = AbandonGuard(&self.writer);
            let result = match trigger {
                Trigger::Sync => self.writer.commit(batch).await,
                Trigger::Idle => self.writer.commit_without_timeout(batch).await,
            };
            std::mem::forget(abandoned);
            result?;
            published.namespace = namespace;
            let mut state = self.state.lock();
            state.files.values_mut().for_each(|file| file.committing_changes = Changes::default());
        } else if trigger == Trigger::Sync {
            self.writer.confirm_ownership().await?;
        }
        published.completed_sync_count = sync_count;
        Ok(())
    }
}

/// Publishes the changes that no sync follows. Ends when the directory is dropped or has failed.
pub(super) async fn run_idle_publisher(volume: Arc<Volume>, directory: Weak<WritableDirectory>) {
    let (mut check_count, mut sync_count) = (0, 0);
    loop {
        volume.sleep_interval(IDLE_CHECK_INTERVAL, DORMANT_CHECK_INTERVAL).await;
        let Some(directory) = directory.upgrade() else { return };
        if directory.writer.check_failure().is_err() {
            return;
        }
        let mut published = directory.published.lock().await;
        if published.completed_sync_count != sync_count {
            (check_count, sync_count) = (0, published.completed_sync_count);
        }
        let has_changes = directory.state.lock().has_idle_changes(&published.namespace);
        if has_changes || directory.state.lock().has_open_changes() {
            volume.record_use();
        }
        check_count = if has_changes { check_count + 1 } else { 0 };
        if check_count == IDLE_CHECK_COUNT {
            check_count = 0;
            // Any error has failed the writer, which reports it.
            drop(directory.publish_changes(&mut published).await);
        }
    }
}

struct AbandonGuard<'a>(&'a Writer);

impl Drop for AbandonGuard<'_> {
    fn drop(&mut self) {
        self.0.fail(pailfs_engine::Error::Closed);
    }
}
