//! The checks of manifests from the injection of damage until its repair.

use std::sync::Arc;

use pailfs_engine::Version;
use pailfs_engine::format::{Envelope, Manifest, ObjectId};
use pailfs_vfs::Namespace;

use super::Checker;
use super::manifest::DecodedManifest;
use crate::bucket::Bucket;
use crate::model::{Files, check_listing};

pub(super) struct DamageState {
    /// The damaged log object or table, which no version can be expected to have.
    object_id: Option<ObjectId>,
    is_manifest_lost: bool,
    /// The files of any version that changes them.
    expected_files: Arc<Files>,
}

impl Checker {
    /// Records that `key` has been damaged. Returns the versions that required it.
    pub fn start_damage(&mut self, key: &str) -> Vec<Version> {
        let object_id = self.parse_key(key);
        let expected_files = self.get_files(self.head.manifest.version);
        let is_manifest_lost = key == "manifest";
        self.damage = Some(DamageState { object_id, is_manifest_lost, expected_files });
        self.named_versions.remove(key);
        self.journal.record_damage(object_id);
        self.restore_points.versions.remove(key);
        let mut versions = Vec::new();
        for (version, objects) in &mut self.required_objects {
            versions.extend(object_id.is_some_and(|id| objects.remove(&id)).then_some(*version));
        }
        versions
    }

    /// Expects the files of `version` in each later version that changes files.
    pub fn expect_restore(&mut self, version: Version) {
        let files = self.get_files(version);
        self.damage.as_mut().expect("damage was injected").expected_files = files;
    }

    /// Returns to the full checks. Panics unless the head has all of its objects.
    pub fn end_damage(&mut self, bucket: &Bucket) {
        self.damage = None;
        self.head = DecodedManifest::new(bucket, self.head.manifest.clone());
        self.head.check_liveness();
        let (version, objects) = (self.head.manifest.version, self.head.list_required_objects());
        for object_id in &objects {
            let key = object_id.format_key(self.head.manifest.volume_id);
            assert!(bucket.objects.contains_key(&key), "missing object: the repair left {key}");
        }
        self.required_objects.insert(version, objects);
    }

    pub(super) fn check_manifest_after_damage(&mut self, bucket: &Bucket) {
        let body = &bucket.objects["manifest"].body;
        let manifest = Manifest::decode("manifest", body).expect("a stored manifest decodes");
        let (previous, version) = (&self.head.manifest, manifest.version);
        let damage = self.damage.as_mut().expect("damage was injected");
        let is_takeover = manifest.writer_id != previous.writer_id;
        assert!(
            manifest.get_sequence_key() > previous.get_sequence_key()
                && manifest.epoch.0 >= previous.epoch.0 + u64::from(is_takeover),
            "fencing: version {version} of epoch {} follows version {} of epoch {}",
            manifest.epoch,
            previous.version,
            previous.epoch
        );
        assert_eq!(manifest.get_format(), previous.get_format(), "format: a recovery changed it");
        if manifest.sync_version == version {
            let namespace = Namespace::decode(&manifest).expect("a stored namespace decodes");
            check_listing(&damage.expected_files, &namespace.files);
            self.synced_files.insert(version, damage.expected_files.clone());
        }
        let was_lost = std::mem::take(&mut damage.is_manifest_lost);
        let damaged_id = damage.object_id;
        let mut required;
        if manifest.list_tables().any(|(id, _)| Some(id) == damaged_id) {
            required = manifest.list_tables().map(|(id, _)| id).collect();
            self.head = DecodedManifest::default();
            self.head.manifest = manifest;
        } else {
            self.head = DecodedManifest::new(bucket, manifest);
            self.head.check_liveness();
            required = self.head.list_required_objects();
        }
        required.retain(|id| Some(*id) != damaged_id);
        self.required_objects.insert(version, required);
        self.check_objects_exist(bucket, version, "the manifest");
        if was_lost {
            self.raise_journal_start(version, None);
        }
        if was_lost {
            self.count_event("reset of a lost manifest");
        }
    }
}
