//! Checks of changes of the settings, and of the readers that rely on the minimum age.

use std::sync::Weak;

use pailfs_engine::format::{Envelope, Format, Manifest, ObjectId, Settings};

use super::{Checker, RELEASE_PREFIX};
use crate::bucket::Bucket;

impl Checker {
    /// Checks the settings of `manifest`, which has just landed. Returns whether it changes only them.
    pub(super) fn check_settings(&mut self, manifest: &Manifest) -> bool {
        let head = &mut self.head.manifest;
        let (old, new) = (head.settings.clone(), &manifest.settings);
        if manifest.version != head.version {
            assert!(
                head.version.0 == 0
                    || (new.revision, new.format, new.min_age)
                        == (old.revision, old.format, old.min_age),
                "lost settings: version {} has {new:?}, and its predecessor {old:?}",
                manifest.version
            );
            return false;
        }
        head.settings = Settings { revision: old.revision + 1, ..new.clone() };
        assert!(
            new.format >= old.format.max(Format::V2) && head.encode() == manifest.encode(),
            "fencing: version {} was replaced with more than new settings",
            manifest.version
        );
        self.count_event(if old.format < new.format {
            "upgrade"
        } else {
            "change of the settings"
        });
        true
    }

    /// Checks that an older release could read `key`, and that its writer may write.
    pub(super) fn check_written_format(&self, bucket: &Bucket, process_id: u64, key: &str) {
        assert!(
            !self.leaseless_process_ids.contains(&process_id),
            "a reader without a lease wrote {key}"
        );
        let is_format_1 = bucket.objects[key].body.get(8) == Some(&(Format::V1 as u8));
        let prefixes = ["manifest", "leases/", "snapshots/", "history/", "tables/", "takeover"];
        // No process reads the object that marks a lease as released.
        let is_checked = prefixes.iter().any(|prefix| key.starts_with(prefix))
            && !key.starts_with(RELEASE_PREFIX);
        assert!(
            self.head.manifest.get_format() >= Format::V2 || is_format_1 || !is_checked,
            "wrong format: {key} was written to a volume of format 1"
        );
    }

    /// Panics if a reader without a lease still relies on the object `key`.
    pub(super) fn check_min_age(&mut self, key: &str, object_id: ObjectId) {
        self.leaseless_snapshots.retain(|directory| directory.strong_count() > 0);
        for directory in self.leaseless_snapshots.iter().filter_map(Weak::upgrade) {
            let Ok(snapshot) = directory.get_snapshot() else { continue };
            let version = snapshot.get_manifest().version;
            assert!(
                snapshot.check_lease().is_err()
                    || !self.required_objects[&version].contains(&object_id),
                "early delete: a reader without a lease uses version {version}, which needs {key}"
            );
        }
    }
}
