//! The one task that replaces the manifest, which is the only commit point.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use pailfs_store::{Condition, ETag, Priority, PutOutcome};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::{LogObject, ObjectPin, Writer, WriterState};
use crate::format::{Envelope, FeatureRole, Manifest, ObjectId};
use crate::keys::MANIFEST_KEY;
use crate::{Error, Result, Snapshot, Version};

/// More recent layers than this are flushed at once, to keep the manifest and lookups small.
const MAX_RECENT_LAYERS: usize = 48;

type ApplyEdit = Box<dyn FnOnce(&mut Manifest) + Send>;

/// A change to the manifest, with the pins on the objects that it starts to refer to.
pub(crate) struct Edit {
    apply: Option<ApplyEdit>,
    /// How long the edit may wait to share a manifest with a sync, instead of delaying one.
    pub max_delay: Duration,
    /// Objects for the manifest to carry until their upload is confirmed.
    pub inline_objects: Vec<(Arc<LogObject>, Bytes)>,
    pub log_objects: Vec<Arc<LogObject>>,
    pub table_pins: Vec<ObjectPin>,
    /// Released when the edit is settled, even if its caller has been cancelled.
    pub guard: Option<Box<dyn Send>>,
}

impl Edit {
    /// `apply` gets the next manifest, which already has its version.
    pub fn new(apply: impl FnOnce(&mut Manifest) + Send + 'static) -> Self {
        Self {
            apply: Some(Box::new(apply)),
            max_delay: Duration::ZERO,
            inline_objects: Vec::new(),
            log_objects: Vec::new(),
            table_pins: Vec::new(),
            guard: None,
        }
    }
}

pub(super) type Requests = mpsc::UnboundedReceiver<Request>;

pub(super) enum Request {
    Publish(Edit, oneshot::Sender<Result<Version>>),
    /// Ends the wait of a delayed edit.
    Expedite,
}

impl WriterState {
    /// Publishes `edit`, and returns the version that has it.
    pub async fn publish(&self, edit: Edit) -> Result<Version> {
        let object_ids = Vec::from_iter(edit.log_objects.iter().map(|object| object.get_id()));
        self.unsettled_objects.lock().extend(&object_ids);
        // An ended writer can have read that list already, and be deleting these objects.
        self.check_failure()?;
        let (sender, receiver) = oneshot::channel();
        // Both channels close only when the committer ends, which is after the writer has failed.
        drop(self.edits.send(Request::Publish(edit, sender)));
        let version = receiver.await.map_err(|_| self.fail(Error::Closed))??;
        let mut unsettled_ids = self.unsettled_objects.lock();
        for object_id in &object_ids {
            unsettled_ids.remove(object_id);
        }
        Ok(version)
    }

    /// Whether the recent layers are too many or too large to wait for the next round.
    pub fn needs_flush(&self) -> bool {
        let snapshot = self.get_snapshot();
        let recent_layers = snapshot.get_manifest().chunks.get_recent_layers();
        let inline_entry_count: usize = recent_layers.iter().map(|layer| layer.entries.len()).sum();
        recent_layers.len() > MAX_RECENT_LAYERS
            || inline_entry_count > self.volume.options.max_inline_entries * 2
    }

    /// Publishes a delayed edit now.
    pub fn expedite_edits(&self) {
        drop(self.edits.send(Request::Expedite));
    }

    /// Returns the successor of `previous` that has `edits`.
    fn apply_edits<'a>(
        &self,
        previous: &Manifest,
        edits: impl Iterator<Item = &'a mut Edit>,
    ) -> Manifest {
        let mut manifest = previous.create_successor();
        // An earlier release's change of the settings drops this field.
        manifest.has_owner_record = Some(self.owner_etag.lock().is_some());
        let mut inline_uploads = self.journal.inline_uploads.lock();
        for edit in edits {
            edit.apply.take().into_iter().for_each(|apply| apply(&mut manifest));
            for (object, body) in &edit.inline_objects {
                manifest.inline_objects.insert(object.get_id(), body.clone());
                inline_uploads.insert(object.get_id(), object.stored.clone());
            }
        }
        let stored_uploads = inline_uploads.extract_if(.., |_, stored| stored.initialized());
        let stored_ids: BTreeSet<ObjectId> = stored_uploads.map(|(id, _)| id).collect();
        manifest.inline_objects.retain(|object_id, _| !stored_ids.contains(object_id));
        self.journal.update_journal(&mut manifest, previous, &stored_ids, self.volume.get_time());
        manifest
    }

    /// Makes `manifest`, whose PUT was first sent at `sent_at`, the head.
    fn record_publication(&self, manifest: Manifest, etag: ETag, sent_at: Duration) {
        *self.head.lock() = (Snapshot::new(&self.volume, manifest, &self.version_pins), etag);
        self.record_confirmation(sent_at);
        self.journal.head_changed.notify_one();
        if self.needs_flush() {
            self.flush_needed.notify_one();
        }
    }

    /// Makes `manifest` the head if it is the head with newer settings.
    pub(super) fn adopt_settings(&self, manifest: Manifest, etag: ETag) {
        let mut head = self.head.lock();
        let (version, revision) = head.0.get_manifest().get_sequence_key();
        if manifest.version == version && manifest.settings.revision > revision {
            *head = (Snapshot::new(&self.volume, manifest, &self.version_pins), etag);
        }
    }

    /// Returns the error that `manifest`, read from the store, means for this writer, if any.
    pub(super) fn check_owner(&self, manifest: &Manifest) -> Result<()> {
        if manifest.writer_id == self.allocator.writer_id {
            manifest.check_features(FeatureRole::Writer)
        } else if manifest.epoch > self.allocator.epoch {
            Err(Error::Fenced(manifest.epoch))
        } else {
            Err(Error::VolumeReplaced(format!(
                "its manifest has epoch {} and writer {}, and this is writer {} of epoch {}",
                manifest.epoch, manifest.writer_id, self.allocator.writer_id, self.allocator.epoch
            )))
        }
    }
}

impl Writer {
    /// Returns how long a commit would wait for the store to admit the next manifest.
    pub fn get_commit_delay(&self) -> Duration {
        let ready_at = self.state.volume.store.find_next_write_time(MANIFEST_KEY);
        ready_at.map_or(Duration::ZERO, |ready_at| ready_at - Instant::now())
    }
}

pub(super) async fn run_committer(state: Arc<WriterState>, mut requests: Requests) {
    while let Some(first_request) = requests.recv().await {
        let Request::Publish(edit, reply) = first_request else { continue };
        let max_delay = edit.max_delay;
        let mut group = vec![(edit, reply)];
        let mut next_request = None;
        // The `Expedite` of a close can have preceded this edit.
        if !max_delay.is_zero() && !state.is_closing.load(SeqCst) {
            next_request = timeout(max_delay, requests.recv()).await.ok().flatten();
        }
        // The edits that arrive until the store admits the next manifest share it.
        if let Some(deadline) = state.volume.store.find_next_write_time(MANIFEST_KEY) {
            sleep_until(deadline).await;
        }
        state.journal.is_clock_ready.wait().await;
        let paused_until = state.paused_until.lock().take();
        if let Some(deadline) = paused_until {
            sleep_until(deadline).await;
        }
        while let Some(request) = next_request.take().or_else(|| requests.try_recv().ok()) {
            if let Request::Publish(edit, reply) = request {
                group.push((edit, reply));
            }
        }

        let (snapshot, etag) = state.head.lock().clone();
        let edits = group.iter_mut().map(|(edit, _)| edit);
        let manifest = state.apply_edits(snapshot.get_manifest(), edits);
        drop(snapshot);
        let version = manifest.version;
        let (is_published, failure) = replace_manifest(&state, manifest, etag).await;
        if let Some(error) = failure {
            state.fail(error);
        }
        for (edit, reply) in group {
            drop(edit);
            if !matches!(is_published, Ok(false)) {
                // The caller may have timed out.
                reply.send(is_published.clone().map(|_| version)).unwrap_or(());
            }
        }
        if state.check_failure().is_err() {
            return;
        }
    }
}

/// Returns whether `manifest` was published, and the error if the writer cannot go on. Both can
/// hold: the write can land just before a takeover, with its reply lost.
async fn replace_manifest(
    state: &WriterState,
    mut manifest: Manifest,
    mut etag: ETag,
) -> (Result<bool>, Option<Error>) {
    let (store, sent_at) = (state.get_store(Priority::Control), state.volume.get_time());
    let current = loop {
        let outcome = store.put_if(MANIFEST_KEY, manifest.encode(), Condition::IfMatch(etag)).await;
        let outcome = match outcome {
            Ok(applied @ PutOutcome::Applied(_)) => {
                let superseded = state.advance_owner_record(&store, &manifest).await;
                superseded.map(|superseded| superseded.unwrap_or(applied))
            }
            outcome => outcome.map_err(Error::from),
        };
        let current = match outcome {
            Ok(PutOutcome::Applied(etag)) => {
                state.record_publication(manifest, etag, sent_at);
                return (Ok(true), None);
            }
            Ok(PutOutcome::Superseded(current)) => state.volume.decode_manifest(current),
            Err(error) => Err(error),
        };
        let (current, current_etag) = match current {
            Ok(current) => current,
            Err(error) => return (Ok(false), Some(error)),
        };
        // Another process may have changed the settings, before or after this write landed.
        let has_new_settings = current.writer_id == manifest.writer_id
            && current.settings.revision > manifest.settings.revision;
        if has_new_settings && current.version == manifest.version {
            let recorded = state.advance_owner_record(&store, &current).await;
            let failure = recorded.and(state.check_owner(&current)).err();
            state.record_publication(current, current_etag, sent_at);
            return (Ok(true), failure);
        }
        let is_predecessor = has_new_settings && current.version.0 + 1 == manifest.version.0;
        if !is_predecessor || state.check_owner(&current).is_err() {
            break current;
        }
        // The new settings can enable the commit journal, which then starts with `current`.
        let unrecorded_predecessor = manifest.get_journal().is_none().then(|| current.clone());
        (manifest.settings, etag) = (current.settings, current_etag);
        if let Some(previous) = unrecorded_predecessor {
            state.journal.update_journal(&mut manifest, &previous, &BTreeSet::new(), sent_at);
        }
    };
    let published = state.get_snapshot().get_manifest().get_origin();
    state.volume.record_rollback(&current, published).await;
    let create_replaced_error = || {
        Error::VolumeReplaced(format!(
            "its manifest was overwritten with version {}, while this writer was publishing version {}",
            current.version, manifest.version
        ))
    };
    let failure = state.check_owner(&current).err().unwrap_or_else(create_replaced_error);
    let last_version = current.find_last_version(manifest.writer_id);
    if let (None, Error::Fenced(epoch)) = (last_version, &failure) {
        let takeover_count = epoch.0 - manifest.epoch.0;
        return (Err(Error::UnknownOutcome(takeover_count)), Some(failure));
    }
    let is_published = last_version == Some(manifest.version);
    if is_published {
        // The successor can have ended before it stored its record. This writer has failed anyway.
        drop(state.advance_owner_record(&store, &manifest).await);
        state.head.lock().0 = Snapshot::new(&state.volume, manifest, &state.version_pins);
    }
    (Ok(is_published), Some(failure))
}
