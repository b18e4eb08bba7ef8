//! Restore points: a complete one has all its objects, and is not deleted early.

use std::collections::BTreeMap;
use std::time::Duration;

use pailfs_engine::Version;
use pailfs_engine::format::{Envelope, HistorySummary, Manifest};

use super::Checker;
use crate::bucket::Bucket;

/// This many of the newest restore points are not thinned before they expire.
const UNTHINNED_POINT_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct RestorePoints {
    /// The version of each complete restore point, by object key.
    pub versions: BTreeMap<String, Version>,
    /// When each version was first stored as a complete restore point.
    completed_at: BTreeMap<Version, Duration>,
    summary: HistorySummary,
}

impl Checker {
    pub(super) fn record_history_write(&mut self, bucket: &Bucket, key: &str, now: Duration) {
        // A pending restore point and a time mark are no manifests.
        let Ok(manifest) = Manifest::decode(key, &bucket.objects[key].body) else { return };
        if self.restore_points.summary.is_point_deleted(manifest.version) {
            return self.count_event("late request for a deleted restore point");
        }
        self.check_objects_exist(bucket, manifest.version, key);
        self.restore_points.versions.insert(key.to_owned(), manifest.version);
        self.restore_points.completed_at.entry(manifest.version).or_insert(now);
        self.count_event(match manifest.epoch < self.head.manifest.epoch {
            true => "restore point completed by a fenced writer",
            false => "restore point",
        });
    }

    /// The summary deletes restore points before their objects are deleted.
    pub(super) fn check_history_summary(&mut self, bucket: &Bucket, key: &str, now: Duration) {
        let summary = HistorySummary::decode(key, &bucket.objects[key].body);
        self.restore_points.summary = summary.expect("a stored summary decodes");
        self.raise_journal_start(Version(self.restore_points.summary.journal_start), Some(now));
        for (key, version) in self.restore_points.versions.clone() {
            if self.restore_points.summary.is_point_deleted(version) {
                self.check_history_delete(&key, now);
            }
        }
    }

    pub(super) fn check_history_delete(&mut self, key: &str, now: Duration) {
        let points = &mut self.restore_points;
        let Some(version) = points.versions.remove(key) else { return };
        let retention = self.head.manifest.settings.retention;
        let later_times = points.completed_at.range(Version(version.0 + 1)..).map(|(_, time)| time);
        let superseded_at = later_times.clone().min();
        let may_be_deleted = superseded_at.is_some_and(|&time| {
            // A round deletes a point that it has listed as pending beside a newer complete one.
            points.completed_at[&version] >= time
                || now - time >= retention
                || later_times.count() >= UNTHINNED_POINT_COUNT
        });
        assert!(
            may_be_deleted || retention.is_zero(),
            "early delete: the restore point {key} was superseded at {superseded_at:?}"
        );
        self.count_event("delete of a restore point");
    }
}
