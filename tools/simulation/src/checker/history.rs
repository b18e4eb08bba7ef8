//! The history of syncs: what each writer was asked to publish, what landed and what it reported.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::{Epoch, Error::Fenced, Version};
use pailfs_vfs::{Error, Namespace, Result};

use super::Checker;
use crate::model::{Files, check_listing};

/// A sync that is running, or whose outcome its writer could not learn.
pub(super) struct PendingSync {
    files: Arc<Files>,
    /// Whether a newer writer had opened when the sync started.
    started_after_takeover: bool,
    /// The version that was current when the sync started.
    base_version: Version,
    landed_version: Option<Version>,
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

    pub fn start_sync(&mut self, process_id: u64, epoch: Epoch, files: Files) {
        let sync = PendingSync {
            files: Arc::new(files),
            started_after_takeover: self.head.manifest.epoch > epoch,
            base_version: self.head.manifest.version,
            landed_version: None,
        };
        self.pending_syncs.insert(process_id, sync);
    }

    /// Records that the head, which has `namespace`, is a sync by `process_id`.
    pub(super) fn record_landed_sync(&mut self, process_id: u64, namespace: &Namespace) {
        let version = self.head.manifest.version;
        let sync = self.pending_syncs.get_mut(&process_id);
        let Some(sync) = sync.filter(|s| s.landed_version.is_none() && !s.started_after_takeover)
        else {
            panic!("fencing: version {version} is a sync that process {process_id} may not publish")
        };
        check_listing(&sync.files, &namespace.files);
        sync.landed_version = Some(version);
        self.synced_files.insert(version, sync.files.clone());
    }

    pub fn finish_sync(&mut self, process_id: u64, result: &Result<()>, now: Duration) {
        if !matches!(result, Ok(()) | Err(Error::Engine(Fenced(_)))) {
            return self.count_event("sync with an unknown outcome");
        }
        let sync = self.pending_syncs.remove(&process_id).expect("the sync was started");
        match (result, sync.landed_version) {
            (Err(_), Some(version)) => {
                panic!("sync outcome: version {version} landed, and was reported as fenced")
            }
            (Err(_), None) => self.count_event("fenced sync"),
            (Ok(()), _) if sync.started_after_takeover => {
                panic!("fencing: a sync of process {process_id} succeeded after a takeover")
            }
            (Ok(()), Some(version)) => {
                self.completed_syncs.push((now, version));
                let is_replaced = self.writer_process_id != process_id;
                self.count_event(if is_replaced { "sync overlapping a takeover" } else { "sync" });
            }
            (Ok(()), None) => {
                assert!(
                    sync.files == self.get_files(sync.base_version),
                    "sync outcome: a sync of process {process_id} succeeded, and did not land"
                );
                self.count_event("empty sync");
            }
        }
    }
}
