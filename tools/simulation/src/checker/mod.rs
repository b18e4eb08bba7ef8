//! Observes every write and delete as it lands, and panics when an invariant is violated.

mod damage;
mod history;
mod index;
mod journal;
mod manifest;
mod protection;
mod restore_points;
mod settings;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use damage::DamageState;
use history::WriterHistory;
pub(crate) use history::{FlushedFile, FlushedState};
pub(crate) use journal::SEGMENT_PREFIX;
use manifest::DecodedManifest;
use pailfs_engine::format::{Envelope, Manifest, ObjectId};
use pailfs_engine::{Epoch, Options, Version};
use pailfs_store::ETag;
use pailfs_vfs::{Namespace, SnapshotDirectory};
pub(crate) use protection::HeldSnapshot;
use protection::LeaseInterval;

use crate::bucket::Bucket;
use crate::model::Files;
use crate::world::Coverage;

pub(crate) const RELEASE_PREFIX: &str = "leases/released-";

#[derive(Default)]
pub(crate) struct Checker {
    pub coverage: Coverage,
    /// Ends all checks of writes and deletes.
    pub is_stopped: bool,
    /// The manifest that landed last.
    pub head: DecodedManifest,
    /// The process that wrote the head.
    pub writer_process_id: u64,
    pub held_snapshots: Vec<Weak<HeldSnapshot>>,
    pub leaseless_snapshots: Vec<Weak<SnapshotDirectory>>,
    pub leaseless_process_ids: BTreeSet<u64>,
    /// The version of each confirmed named snapshot, by object key.
    pub named_versions: BTreeMap<String, Version>,
    pub restore_points: restore_points::RestorePoints,
    pub journal: journal::Journal,
    /// When the first manifest of each epoch landed.
    pub epoch_start_times: BTreeMap<Epoch, Duration>,
    /// Set from the injection of damage until its repair.
    damage: Option<DamageState>,
    options: Options,
    required_objects: BTreeMap<Version, BTreeSet<ObjectId>>,
    /// The ETag of every log object and table that was ever written.
    object_etags: BTreeMap<ObjectId, ETag>,
    synced_files: BTreeMap<Version, Arc<Files>>,
    /// By process id.
    writers: BTreeMap<u64, WriterHistory>,
    completed_syncs: Vec<(Duration, Version)>,
    /// The leases of each process, by object key.
    leases: BTreeMap<u64, BTreeMap<String, LeaseInterval>>,
}

impl Checker {
    pub fn new(options: Options) -> Self {
        Self { options, ..Self::default() }
    }

    pub fn count_event(&mut self, name: &str) {
        match self.coverage.get_mut(name) {
            Some(count) => *count += 1,
            None => drop(self.coverage.insert(name.to_owned(), 1)),
        }
    }

    pub fn parse_key(&self, key: &str) -> Option<ObjectId> {
        ObjectId::parse_key(key, self.head.manifest.volume_id)
    }

    /// Checks the object `key`, which `process_id` has just written to `bucket`.
    pub fn check_put(&mut self, bucket: &Bucket, process_id: u64, key: &str, now: Duration) {
        if self.is_stopped {
            return;
        }
        if key == "manifest" && self.damage.is_some() {
            self.check_manifest_after_damage(bucket);
            self.check_journal(bucket, now);
        } else if key == "manifest" {
            self.check_manifest(bucket, process_id);
            self.check_journal(bucket, now);
            self.epoch_start_times.entry(self.head.manifest.epoch).or_insert(now);
        } else if key == "history-summary" {
            self.check_history_summary(bucket, key, now);
        } else if key.starts_with(RELEASE_PREFIX) {
            self.count_event("release of a lease with a request in flight");
        } else if key.starts_with("leases/") {
            self.record_lease_write(process_id, key, now);
        } else if key.starts_with("snapshots/") {
            self.record_named_snapshot(bucket, key);
        } else if key.starts_with("history/") {
            self.record_history_write(bucket, key, now);
        } else if key.starts_with(SEGMENT_PREFIX) {
            self.record_segment(bucket, key);
        } else if let Some(object_id) = self.parse_key(key) {
            let etag = &bucket.objects[key].etag;
            let first_etag = self.object_etags.entry(object_id).or_insert_with(|| etag.clone());
            assert_eq!(first_etag, etag, "repeated name: {key} was written with two bodies");
        }
        self.check_written_format(bucket, process_id, key);
    }

    /// Checks the object `key`, which has just been deleted.
    pub fn check_delete(&mut self, key: &str, now: Duration) {
        if self.is_stopped {
            return;
        }
        assert!(key != "manifest" && !key.starts_with("snapshots/"), "early delete: {key}");
        if key.starts_with("history/") {
            self.check_history_delete(key, now);
        } else if key.starts_with(SEGMENT_PREFIX) {
            self.check_segment_delete(key);
        } else if let Some(object_id) = self.parse_key(key) {
            self.check_unreferenced(key, object_id, now);
            self.check_min_age(key, object_id);
            self.check_not_journaled(key, object_id);
            self.count_event(match self.head.records.contains_key(&object_id) {
                true => "delete of a retired object",
                false if object_id.epoch < self.head.manifest.epoch => "delete of an older orphan",
                false => "delete of an orphan of the current epoch",
            });
        }
    }

    fn check_manifest(&mut self, bucket: &Bucket, process_id: u64) {
        let body = &bucket.objects["manifest"].body;
        let manifest = Manifest::decode("manifest", body).expect("a stored manifest decodes");
        if self.check_settings(&manifest) {
            return;
        }
        let (version, sync_version) = (manifest.version, manifest.sync_version);
        let namespace = Namespace::decode(&manifest).expect("a stored namespace decodes");
        let decoded = DecodedManifest::new(bucket, manifest);
        decoded.check_succession(&self.head);
        decoded.check_liveness();
        decoded.check_chunk_owners(&namespace);
        decoded.check_size(body.len() as u64, &self.options);
        decoded.list_events(&self.head).for_each(|name| self.count_event(name));
        self.required_objects.insert(version, decoded.list_required_objects());
        let is_first = self.head.manifest.version == Version(0);
        (self.head, self.writer_process_id) = (decoded, process_id);
        self.check_objects_exist(bucket, version, "the manifest");
        if sync_version == version && !is_first {
            self.record_landed_sync(process_id, &namespace);
        }
    }

    fn check_objects_exist(&self, bucket: &Bucket, version: Version, referrer: &str) {
        // `check_delete` has kept the objects of the previous head, so only new ones need a look.
        let previous = self.required_objects.get(&Version(version.0 - 1));
        let previous = previous.filter(|_| version == self.head.manifest.version);
        for object_id in &self.required_objects[&version] {
            if previous.is_none_or(|previous| !previous.contains(object_id)) {
                let key = object_id.format_key(self.head.manifest.volume_id);
                assert!(
                    bucket.objects.contains_key(&key),
                    "missing object: {referrer} has version {version}, which refers to {key}"
                );
            }
        }
    }
}
