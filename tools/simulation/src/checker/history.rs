//! The history of syncs: what each writer was asked to publish, what landed and what it reported.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::format::Manifest;
use pailfs_engine::{Epoch, Error::Fenced, FileId, Version};
use pailfs_vfs::{Error, Namespace, Result};

use super::Checker;
use crate::model::{Content, Files, check_listing};

/// A file as of its last flush. `id` and `revision` identify `content`.
#[derive(Clone)]
pub(crate) struct FlushedFile {
    pub id: FileId,
    pub revision: u64,
    pub content: Content,
    pub is_open: bool,
}

/// What a sync of the directory must publish, by name.
pub(crate) type FlushedState = BTreeMap<String, FlushedFile>;

/// The states that one writer has been in. Each version that it publishes must be one of them.
pub(super) struct WriterHistory {
    epoch: Epoch,
    states: Vec<FlushedState>,
    /// No later version may have an earlier state.
    published_index: usize,
    published: FlushedState,
    published_version: Version,
    /// The syncs that are running, or whose outcome the writer could not learn.
    pending_syncs: BTreeMap<SyncId, PendingSync>,
    sync_count: usize,
}

pub(crate) type SyncId = usize;

struct PendingSync {
    /// The sync must publish this state or a later one.
    state_index: usize,
    /// Whether a newer writer had opened when the sync started.
    started_after_takeover: bool,
    /// The first version that has all of the sync's changes.
    landed_version: Option<Version>,
    /// Whether a publish that started after this sync has landed.
    must_succeed: bool,
}

fn has_same_files(state: &FlushedState, namespace: &Namespace) -> bool {
    let actual = namespace.files.iter().map(|(name, file)| (name, file.id, file.revision));
    state.iter().map(|(name, file)| (name, file.id, file.revision)).eq(actual)
}

impl WriterHistory {
    /// Returns what an idle publish of `state` stores: an open, empty file keeps its published state.
    fn exclude_empty_files(&self, state: &FlushedState) -> FlushedState {
        let select_file = |(name, file): (&String, &FlushedFile)| {
            let file = match file.is_open && file.content.size == 0 {
                true => self.published.values().find(|published| published.id == file.id)?,
                false => file,
            };
            Some((name.clone(), file.clone()))
        };
        state.iter().filter_map(select_file).collect()
    }

    /// Completes the pending syncs if the last state is published. It can be, although a sync has
    /// changes: a later operation can undo them.
    fn record_unchanged_state(&mut self) {
        let list_files = |state: &FlushedState| -> Vec<_> {
            state.iter().map(|(name, file)| (name.clone(), file.id, file.revision)).collect()
        };
        if self.states.last().map(list_files) == Some(list_files(&self.published)) {
            for sync in self.pending_syncs.values_mut() {
                sync.landed_version.get_or_insert(self.published_version);
            }
        }
    }

    /// Returns the index and the files of the first state that can be published as `namespace`.
    fn find_state(&self, namespace: &Namespace) -> Option<(usize, FlushedState)> {
        (self.published_index..self.states.len()).find_map(|index| {
            let state = &self.states[index];
            let is_sync = self.pending_syncs.values().any(|sync| sync.state_index <= index);
            if is_sync && has_same_files(state, namespace) {
                return Some((index, state.clone()));
            }
            let idle_state = self.exclude_empty_files(state);
            has_same_files(&idle_state, namespace).then_some((index, idle_state))
        })
    }
}

impl Checker {
    /// Returns the expected files of `version`.
    pub fn get_files(&self, version: Version) -> Arc<Files> {
        assert!(
            version <= self.head.manifest.version,
            "wrong data: version {version} never landed"
        );
        self.synced_files.range(..=version).next_back().map(|(_, f)| f.clone()).unwrap_or_default()
    }

    /// Returns the version of the last sync that had reported success at `time`.
    pub fn get_completed_version(&self, time: Duration) -> Version {
        let completed =
            self.completed_syncs.iter().filter(|(completed_at, _)| *completed_at <= time);
        completed.map(|(_, version)| *version).max().unwrap_or_default()
    }

    fn get_history(&mut self, process_id: u64) -> &mut WriterHistory {
        self.writers.get_mut(&process_id).expect("the process has opened a writer")
    }

    pub fn start_writer(&mut self, process_id: u64, manifest: &Manifest, state: FlushedState) {
        let history = WriterHistory {
            epoch: manifest.epoch,
            published_version: manifest.sync_version,
            states: vec![state.clone()],
            published_index: 0,
            published: state,
            pending_syncs: BTreeMap::new(),
            sync_count: 0,
        };
        self.writers.insert(process_id, history);
    }

    pub fn record_state(&mut self, process_id: u64, state: FlushedState) {
        let history = self.get_history(process_id);
        history.states.push(state);
        history.record_unchanged_state();
    }

    /// Registers a sync of the last recorded state.
    pub fn start_sync(&mut self, process_id: u64) -> SyncId {
        let epoch = self.head.manifest.epoch;
        let history = self.get_history(process_id);
        let sync = PendingSync {
            state_index: history.states.len() - 1,
            started_after_takeover: epoch > history.epoch,
            landed_version: None,
            must_succeed: false,
        };
        history.sync_count += 1;
        history.pending_syncs.insert(history.sync_count, sync);
        history.record_unchanged_state();
        history.sync_count
    }

    /// Records that the head, which has `namespace`, was published by `process_id`.
    pub(super) fn record_landed_sync(&mut self, process_id: u64, namespace: &Namespace) {
        let version = self.head.manifest.version;
        let history = self.get_history(process_id);
        let Some((index, state)) = history.find_state(namespace) else {
            panic!(
                "wrong state: process {process_id} may not publish the files of version {version}"
            )
        };
        let files: Files =
            state.iter().map(|(n, file)| (n.clone(), file.content.clone())).collect();
        check_listing(&files, &namespace.files);
        let mut completed_count = 0;
        for sync in history.pending_syncs.values_mut() {
            let states = &history.states[sync.state_index..];
            if states.iter().any(|state| has_same_files(state, namespace)) {
                sync.landed_version.get_or_insert(version);
                // An earlier state with equal files can belong to a publish that started earlier.
                sync.must_succeed |= index >= sync.state_index;
                completed_count += usize::from(index >= sync.state_index);
            }
        }
        let is_idle = history.pending_syncs.is_empty();
        let has_exclusion = !has_same_files(&history.states[index], namespace);
        (history.published_index, history.published) = (index, state);
        history.published_version = version;
        self.synced_files.insert(version, Arc::new(files));
        let events = [
            ("idle publish", is_idle),
            ("idle publish without an empty file", has_exclusion),
            ("version shared by several syncs", completed_count > 1),
        ];
        events.iter().filter(|event| event.1).for_each(|(name, _)| self.count_event(name));
    }

    /// Panics unless the head has everything that an idle `process_id` must publish.
    pub fn check_idle_writer(&mut self, process_id: u64) {
        let namespace = Namespace::decode(&self.head.manifest).expect("a stored namespace decodes");
        let history = self.get_history(process_id);
        let expected = history.exclude_empty_files(history.states.last().expect("it has opened"));
        assert!(
            has_same_files(&expected, &namespace),
            "progress: the idle writer in process {process_id} has unpublished changes"
        );
    }

    pub fn finish_sync(&mut self, process_id: u64, id: SyncId, result: &Result<()>, now: Duration) {
        if !matches!(result, Ok(()) | Err(Error::Engine(Fenced(_)))) {
            return self.count_event("sync with an unknown outcome");
        }
        let history = self.get_history(process_id);
        let sync = history.pending_syncs.remove(&id).expect("the sync was started");
        if result.is_ok() {
            history.published_index = history.published_index.max(sync.state_index);
        }
        match (result, sync.landed_version) {
            (Err(_), Some(version)) if sync.must_succeed => {
                panic!("sync outcome: version {version} landed, and was reported as fenced")
            }
            (Err(_), _) => self.count_event("fenced sync"),
            (Ok(()), _) if sync.started_after_takeover => {
                panic!("fencing: a sync of process {process_id} succeeded after a takeover")
            }
            (Ok(()), Some(version)) => {
                self.completed_syncs.push((now, version));
                self.count_event(match (sync.must_succeed, self.writer_process_id == process_id) {
                    (false, _) => "sync without changes of its own",
                    (true, true) => "sync",
                    (true, false) => "sync overlapping a takeover",
                });
            }
            (Ok(()), None) => {
                panic!("sync outcome: a sync of process {process_id} succeeded, and did not land")
            }
        }
    }
}
