//! Which snapshots must stay readable: those under a live lease, and named snapshots.

use std::sync::{Arc, Weak};
use std::time::Duration;

use pailfs_engine::Version;
use pailfs_engine::format::{Envelope, NamedSnapshotRecord, NamedSnapshotState, ObjectId};
use pailfs_vfs::SnapshotDirectory;

use super::Checker;
use crate::bucket::Bucket;
use crate::network::Connection;

/// The interval in which the writes of one lease landed without a gap longer than its validity.
pub(super) struct LeaseInterval {
    first_landed_at: Duration,
    last_landed_at: Duration,
}

/// A snapshot that a client of a reader is using.
pub(crate) struct HeldSnapshot {
    pub directory: Arc<SnapshotDirectory>,
    pub connection: Arc<Connection>,
    /// When the reader last confirmed it to be the newest, in simulated time.
    pub confirmed_at: Duration,
}

impl Checker {
    pub(super) fn record_lease_write(&mut self, process_id: u64, key: &str, now: Duration) {
        let leases = self.leases.entry(process_id).or_default();
        // The first lease must cover whatever the process exposes, whenever that was read.
        let first_landed_at = if leases.is_empty() { Duration::ZERO } else { now };
        let new_lease = LeaseInterval { first_landed_at, last_landed_at: now };
        let lease = leases.entry(key.to_owned()).or_insert(new_lease);
        if now - lease.last_landed_at <= self.options.get_lease_validity() {
            lease.last_landed_at = now;
        }
    }

    /// Whether `held` must be readable at `now`: for the lease duration, unless its process was
    /// paused or cut off and its lease has run out.
    pub fn is_protected(&self, held: &HeldSnapshot, now: Duration) -> bool {
        let connection = &held.connection;
        let leases = self.leases.get(&connection.process.id).into_iter();
        let has_live_lease = leases.flat_map(|leases| leases.values()).any(|lease| {
            lease.first_landed_at <= held.confirmed_at
                && now - lease.last_landed_at <= self.options.get_lease_validity()
        });
        now - held.confirmed_at <= self.options.lease_duration
            && (has_live_lease || !connection.history.lock().was_disrupted)
    }

    pub(super) fn record_named_snapshot(&mut self, bucket: &Bucket, key: &str) {
        let record = NamedSnapshotRecord::decode(key, &bucket.objects[key].body);
        let state = record.expect("a stored named snapshot decodes").state;
        let previous = self.named_versions.remove(key);
        assert!(
            previous.is_none() || matches!(state, NamedSnapshotState::Deleted),
            "named snapshot: {key} was confirmed, and has been overwritten"
        );
        if let NamedSnapshotState::Confirmed(manifest) = state {
            self.check_objects_exist(bucket, manifest.version, key);
            self.named_versions.insert(key.to_owned(), manifest.version);
            self.count_event("named snapshot");
        }
    }

    /// Panics if the head, a stored version or a protected snapshot needs the object `key`.
    pub(super) fn check_unreferenced(&mut self, key: &str, object_id: ObjectId, now: Duration) {
        self.held_snapshots.retain(|held| held.strong_count() > 0);
        let is_required = |version: Version| self.required_objects[&version].contains(&object_id);
        assert!(!is_required(self.head.manifest.version), "early delete: the head needs {key}");
        for (name, &version) in self.named_versions.iter().chain(&self.restore_points.versions) {
            assert!(!is_required(version), "early delete: {name} needs {key}");
        }
        for held in self.held_snapshots.iter().filter_map(Weak::upgrade) {
            let Ok(snapshot) = held.directory.get_snapshot() else { continue };
            let version = snapshot.get_manifest().version;
            assert!(
                !(is_required(version) && self.is_protected(&held, now)),
                "early delete: version {version} is under a live lease, and needs {key}"
            );
        }
    }
}
