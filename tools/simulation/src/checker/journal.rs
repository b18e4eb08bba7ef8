//! The commit journal: each version of the window can be rebuilt exactly, keeps its objects, and does
//! not expire early.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use pailfs_engine::Version;
use pailfs_engine::format::{Envelope, Manifest, ObjectId};

use super::Checker;
use crate::bucket::Bucket;

pub(crate) const SEGMENT_PREFIX: &str = "commits/";

struct PublishedVersion {
    manifest: Manifest,
    landed_at: Duration,
    /// The objects of its chunks and its tables, including the inline ones.
    object_ids: BTreeSet<ObjectId>,
}

#[derive(Default)]
pub(crate) struct Journal {
    /// The highest start that a manifest or the summary has had.
    pub start: Version,
    /// The versions of each stored segment, by object key.
    pub segments: BTreeMap<String, RangeInclusive<Version>>,
    /// The versions from `start` on.
    versions: BTreeMap<Version, PublishedVersion>,
}

fn get_version_range(manifest: &Manifest) -> RangeInclusive<Version> {
    let first_entry = manifest.get_journal().and_then(|journal| journal.entries.first());
    first_entry.map_or(manifest.version, |entry| Version(entry.version))..=manifest.version
}

impl Journal {
    /// Returns the versions of the window, each with its sync version.
    pub fn list_versions(&self) -> Vec<(Version, Version)> {
        self.versions.iter().map(|(version, v)| (*version, v.manifest.sync_version)).collect()
    }

    /// Exempts the damaged object `object_id` from the checks.
    pub(super) fn record_damage(&mut self, object_id: Option<ObjectId>) {
        for published in self.versions.values_mut() {
            published.object_ids.retain(|id| Some(*id) != object_id);
        }
    }

    /// Compares `rebuilt` with the published manifest. It may omit an inline object that is stored.
    fn check_rebuilt(&self, bucket: &Bucket, rebuilt: &Manifest) {
        let Some(published) = self.versions.get(&rebuilt.version) else { return };
        let mut expected = Manifest {
            journal: rebuilt.journal.clone(),
            settings: rebuilt.settings.clone(),
            ..published.manifest.clone()
        };
        expected.inline_objects.retain(|id, _| {
            rebuilt.inline_objects.contains_key(id)
                || !bucket.objects.contains_key(&id.format_key(rebuilt.volume_id))
        });
        assert!(
            expected.encode() == rebuilt.encode()
                && published.manifest.get_commit_time() == rebuilt.get_commit_time(),
            "journal: version {} is rebuilt differently",
            rebuilt.version
        );
    }
}

impl Checker {
    /// Checks the journal of the head, which has just landed.
    pub(super) fn check_journal(&mut self, bucket: &Bucket, now: Duration) {
        let manifest = self.head.manifest.clone();
        let log_ids = self.head.chunks.values().map(|chunk| chunk.location.object_id);
        let object_ids = log_ids.chain(manifest.list_tables().map(|(id, _)| id)).collect();
        let published = PublishedVersion { manifest: manifest.clone(), landed_at: now, object_ids };
        self.journal.versions.entry(manifest.version).or_insert(published);
        // The first versions in a new format can have been prepared in the old one.
        let is_continued = self.journal.versions.values().any(|v| v.manifest.journal.is_some());
        self.raise_journal_start(manifest.get_journal_start(), is_continued.then_some(now));
        self.check_coverage();
        if let Some(previous) = manifest.into_predecessor("manifest").expect("an entry decodes") {
            self.journal.check_rebuilt(bucket, &previous);
        }
    }

    /// Expires the versions before `start`. With `now`, each of their commits must have been superseded
    /// for the whole window.
    pub(super) fn raise_journal_start(&mut self, start: Version, now: Option<Duration>) {
        let (journal, window) =
            (&mut self.journal, self.head.manifest.settings.get_commit_window());
        if start <= journal.start {
            return;
        }
        let kept_versions = journal.versions.split_off(&start);
        let expired_versions = std::mem::replace(&mut journal.versions, kept_versions);
        journal.start = start;
        let (Some(now), Some((_, oldest))) = (now, journal.versions.first_key_value()) else {
            return;
        };
        let sync_version = oldest.manifest.sync_version;
        if expired_versions.values().any(|v| v.manifest.sync_version < sync_version) {
            let age = now - expired_versions.get(&sync_version).unwrap_or(oldest).landed_at;
            assert!(age >= window, "early expiry: version {sync_version} has the age {age:?}");
            self.count_event("expiry of a commit");
        }
    }

    pub(super) fn record_segment(&mut self, bucket: &Bucket, key: &str) {
        let manifest = Manifest::decode(key, &bucket.objects[key].body).expect("a segment decodes");
        self.count_event(match manifest.version <= self.journal.start {
            true => "segment that lands after its expiry",
            false => "segment",
        });
        self.journal.segments.insert(key.to_owned(), get_version_range(&manifest));
        let mut next = Some(manifest);
        while let Some(rebuilt) = next {
            self.journal.check_rebuilt(bucket, &rebuilt);
            next = rebuilt.into_predecessor(key).expect("an entry decodes");
        }
    }

    pub(super) fn check_segment_delete(&mut self, key: &str) {
        self.journal.segments.remove(key);
        self.check_coverage();
        self.count_event("delete of a segment");
    }

    fn check_coverage(&self) {
        let (journal, head_versions) = (&self.journal, get_version_range(&self.head.manifest));
        for (version, _) in journal.versions.range(..head_versions.start()) {
            assert!(
                journal.segments.values().any(|versions| versions.contains(version)),
                "journal: neither the manifest nor a segment has version {version}"
            );
        }
    }

    /// Panics if a version of the window needs the object `key`.
    pub(super) fn check_not_journaled(&self, key: &str, object_id: ObjectId) {
        for (version, published) in &self.journal.versions {
            assert!(
                !published.object_ids.contains(&object_id),
                "early delete: version {version} is in the commit window, and needs {key}"
            );
        }
    }
}
