//! Finding versions in the journal. Nothing here takes a lease.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::SystemTime;

use futures::TryStreamExt;
use futures::future::try_join;

use super::SegmentName;
use super::segment::SEGMENT_PREFIX;
use crate::format::{Format, Manifest};
use crate::keys::MANIFEST_KEY;
use crate::{Error, Result, Version, Volume};

/// The journal of one manifest.
pub(super) struct JournalListing {
    pub head: Manifest,
    /// The oldest version that had not expired.
    pub start: Version,
    /// The head and the unexpired segments, newest first.
    pub names: Vec<SegmentName>,
}

impl Volume {
    /// Returns the start of the journal of `manifest`, as of a time during the call.
    pub(super) async fn read_journal_start(&self, manifest: &Manifest) -> Result<Version> {
        let recorded_start = Version(self.read_history_summary().await?.record.journal_start);
        Ok(manifest.get_journal_start().max(recorded_start))
    }

    /// Lists the journal of `head`, which was read before the call. The segments that have the entries
    /// which it omits were stored before it.
    pub(super) async fn list_journal(&self, head: Manifest) -> Result<JournalListing> {
        let list_objects = async { Ok(self.store.list(SEGMENT_PREFIX).await?) };
        let (objects, start) = try_join(list_objects, self.read_journal_start(&head)).await?;
        let segments = objects.iter().filter_map(|object| SegmentName::parse_key(&object.key));
        let segments = segments.filter(|name| {
            name.volume_id == head.volume_id
                && head.is_descendant_of(name.origin)
                && !name.is_expired(head.volume_id, start)
                && name.origin.version < head.version
        });
        let mut names = Vec::from_iter(segments.chain([SegmentName::new(&head)]));
        names.sort_by_key(|name| Reverse(name.origin.version));
        Ok(JournalListing { head, start, names })
    }

    /// Returns the result of `describe` for each commit of the window, oldest first. `describe` gets the
    /// commit's last manifest, which has no commit time if the commit preceded the journal. Fails unless
    /// the volume has format 3.
    pub async fn list_commits<T>(
        &self,
        describe: impl Fn(&Manifest) -> Result<T>,
    ) -> Result<Vec<T>> {
        let head = self.read_journal_head(Version(u64::MAX)).await??;
        head.require_format(Format::V3, "the list of commits")?;
        let mut manifests = pin!(self.stream_journal(self.list_journal(head).await?));
        let mut commits = BTreeMap::new();
        while let Some(manifest) = manifests.try_next().await? {
            // A new volume has no metadata before its first commit.
            let is_commit = manifest.get_commit_time().is_some() || !manifest.metadata.is_empty();
            if is_commit && !commits.contains_key(&manifest.sync_version) {
                commits.insert(manifest.sync_version, describe(&manifest)?);
            }
        }
        Ok(commits.into_values().collect())
    }
}

impl JournalListing {
    /// Returns the key of `name` and its newest manifest, unless it has been deleted since the listing.
    async fn read_segment(
        &self,
        volume: &Volume,
        name: &SegmentName,
    ) -> Result<(String, Option<Manifest>)> {
        if name.origin.version == self.head.version {
            return Ok((MANIFEST_KEY.into(), Some(self.head.clone())));
        }
        Ok((name.format_key(), volume.read_segment(name).await?))
    }

    /// Returns the newest manifest of `name` that `is_selected` accepts, unless it has expired.
    async fn search_segment(
        &self,
        volume: &Volume,
        name: &SegmentName,
        is_selected: impl Fn(&Manifest) -> bool,
    ) -> Result<Option<Manifest>> {
        let (key, mut next) = self.read_segment(volume, name).await?;
        while let Some(manifest) = next.take_if(|manifest| !is_selected(manifest)) {
            next = manifest.into_predecessor(&key)?;
        }
        Ok(next.filter(|manifest| manifest.version >= self.start))
    }

    /// Returns the last manifest that has the files of `version`. It outlives the earlier ones.
    pub async fn find_version(
        &self,
        volume: &Volume,
        version: Version,
    ) -> Result<Option<Manifest>> {
        if self.head.replication.is_some()
            && let Some(manifest) = self.find_source_version(volume, version).await?
        {
            return Ok(Some(manifest));
        }
        let name = self.names.iter().find(|name| name.first_sync_version <= version);
        let Some(name) = name else { return Ok(None) };
        let found = self.search_segment(volume, name, |m| m.sync_version <= version).await?;
        // An earlier one shows that `version` was skipped, or that its segment is missing.
        Ok(found.filter(|manifest| manifest.version >= version && manifest.has_files_of(version)))
    }

    /// Returns the last manifest in which a replica has had `version` of its source. Each follower of another
    /// series has set [`Manifest::first_version`], and only the versions between two of those are in order.
    async fn find_source_version(
        &self,
        volume: &Volume,
        version: Version,
    ) -> Result<Option<Manifest>> {
        let has_version =
            |m: &Manifest| m.get_source_commit().is_some_and(|c| c.version == version.0);
        let mut remaining = &self.names[..];
        while let Some(newest) = remaining.first() {
            let (_, manifest) = self.read_segment(volume, newest).await?;
            let first_version = manifest.and_then(|manifest| manifest.first_version);
            let count =
                remaining.partition_point(|name| Some(name.origin.version) >= first_version);
            let (names, older) = remaining.split_at(count.max(1));
            let index = self.find_first_later_segment(volume, names, version).await?;
            // The oldest segment also has the end of the earlier series.
            for index in BTreeSet::from([index, names.len() - 1]) {
                let found = self.search_segment(volume, &names[index], has_version).await?;
                if found.is_some() {
                    return Ok(found);
                }
            }
            remaining = older;
        }
        Ok(None)
    }

    /// Returns the index of the oldest of `names` that ends after the source's `version`, or 0. Keys do not
    /// show the source's versions, so this is a binary search.
    async fn find_first_later_segment(
        &self,
        volume: &Volume,
        names: &[SegmentName],
        version: Version,
    ) -> Result<usize> {
        let is_later = |manifest: Manifest| {
            let commit = manifest.get_source_commit().filter(|_| !manifest.is_replacing_series());
            manifest.get_promotion_version().is_some()
                || commit.is_some_and(|commit| commit.version > version.0)
        };
        let (mut low, mut high) = (0, names.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            let (_, manifest) = self.read_segment(volume, &names[middle]).await?;
            if manifest.is_some_and(is_later) { low = middle } else { high = middle }
        }
        Ok(low)
    }

    /// Returns the last manifest of the newest commit at or before `time`.
    pub async fn find_time(&self, volume: &Volume, time: SystemTime) -> Result<Option<Manifest>> {
        let is_in_time = |other: Option<SystemTime>| other.is_some_and(|other| other <= time);
        let index = self.names.iter().position(|name| is_in_time(name.get_earliest_time()));
        let Some(index) = index else { return Ok(None) };
        let name = &self.names[index];
        let found = self.search_segment(volume, name, |m| is_in_time(m.get_commit_time())).await?;
        // Otherwise a missing segment can have a later commit from before `time`.
        let has_successor = |manifest: &Manifest| {
            manifest.version < name.origin.version
                || self.names[..index].iter().any(|next| next.first_version <= manifest.version)
        };
        match found {
            Some(manifest) if index > 0 && !has_successor(&manifest) => {
                let cause = format!("the segment after version {} is missing", manifest.version);
                Err(Error::corrupt(SEGMENT_PREFIX, cause))
            }
            found => Ok(found),
        }
    }
}
