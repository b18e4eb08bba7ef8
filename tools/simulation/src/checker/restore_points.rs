//! Restore points: a complete one has all its objects, and is not deleted early.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pailfs_engine::Version;
use pailfs_engine::format::{Envelope, Manifest};

use super::Checker;
use crate::bucket::Bucket;

/// This many of the newest restore points are not thinned before they expire.
const UNTHINNED_POINT_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct RestorePoints {
    /// The version of each complete restore point, by object key.
    pub versions: BTreeMap<String, Version>,
    pub has_clock_stepped: bool,
    /// Whether both requests of a restore point have landed after its delete. Such a point can
    /// lack objects.
    pub has_recreated_point: bool,
    /// When each version was first stored as a complete restore point.
    completed_at: BTreeMap<Version, Duration>,
    deleted_keys: BTreeSet<String>,
}

impl Checker {
    pub(super) fn record_history_write(&mut self, bucket: &Bucket, key: &str, now: Duration) {
        // A pending restore point and a time mark are no manifests.
        let Ok(manifest) = Manifest::decode(key, &bucket.objects[key].body) else { return };
        if self.restore_points.deleted_keys.contains(key) {
            self.restore_points.has_recreated_point = true;
            return self.count_event("restore point recreated by two late requests");
        }
        self.check_objects_exist(bucket, manifest.version, key);
        self.restore_points.versions.insert(key.to_owned(), manifest.version);
        self.restore_points.completed_at.entry(manifest.version).or_insert(now);
        self.count_event(match manifest.epoch < self.head.manifest.epoch {
            true => "restore point completed by a fenced writer",
            false => "restore point",
        });
    }

    pub(super) fn check_history_delete(&mut self, key: &str, now: Duration) {
        let points = &mut self.restore_points;
        points.deleted_keys.insert(key.to_owned());
        let Some(version) = points.versions.remove(key) else { return };
        let retention = self.head.manifest.settings.retention;
        let later_times = points.completed_at.range(Version(version.0 + 1)..).map(|(_, time)| time);
        let superseded_at = later_times.clone().min();
        let may_be_deleted = superseded_at.is_some_and(|&time| {
            // A round deletes a point that it has listed as pending beside a newer complete one.
            points.completed_at[&version] >= time
                || now - time >= retention
                || later_times.count() >= UNTHINNED_POINT_COUNT
                || points.has_clock_stepped
        });
        assert!(
            may_be_deleted || retention.is_zero() || points.has_recreated_point,
            "early delete: the restore point {key} was superseded at {superseded_at:?}"
        );
        self.count_event("delete of a restore point");
    }
}
