//! The whole journal, as `history --commits`, `repair` and `restore` need it: also if the manifest is lost
//! or rolled back, or a segment is unreadable.
//!
//! The newest segment then takes the manifest's role. A lost manifest can have had a later start than that
//! segment and the history summary, so a restore refers to no object of such a version.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::SegmentName;
use super::listing::JournalListing;
use super::segment::SEGMENT_PREFIX;
use crate::format::{Envelope, Manifest};
use crate::keys::MANIFEST_KEY;
use crate::rollback::ManifestOrigin;
use crate::{Error, Result, Version, Volume};

const CONCURRENT_SEGMENT_READS: usize = 32;
/// The keys of this many versions share a prefix. That is at most 417 segments, so one page lists them.
const VERSIONS_PER_PREFIX: u64 = 10_000;

impl Volume {
    async fn list_segments(&self, prefix: &str) -> Result<Vec<SegmentName>> {
        let objects = self.store.list(prefix).await?;
        Ok(objects.iter().filter_map(|object| SegmentName::parse_key(&object.key)).collect())
    }

    /// Returns those of `names` that can be successors of `origin`. That omits the segments of a history
    /// that a rollback has abandoned before `origin` was published, whatever their versions and epochs.
    async fn select_successors(
        &self,
        mut names: Vec<SegmentName>,
        origin: ManifestOrigin,
    ) -> Result<Vec<SegmentName>> {
        names.retain(|name| name.origin.version > origin.version);
        names.sort_by_key(|name| Reverse(name.origin.version));
        let mut successors = Vec::new();
        let mut is_successor_by_writer = BTreeMap::from([((origin.epoch, origin.writer_id), true)]);
        for name in names {
            let writer = (name.origin.epoch, name.origin.writer_id);
            let is_successor = match is_successor_by_writer.get(&writer) {
                Some(&is_successor) => is_successor,
                None if name.origin.epoch <= origin.epoch => false,
                // Only the body has the earlier writers. An unreadable segment counts as a successor.
                None => {
                    let (key, read) = (name.format_key(), self.read_segment(&name));
                    let segment = Box::pin(self.isolate_object_failure(&key, read)).await?;
                    segment.ok().flatten().is_none_or(|segment| segment.is_descendant_of(origin))
                }
            };
            is_successor_by_writer.insert(writer, is_successor);
            successors.extend(is_successor.then_some(name));
        }
        Ok(successors)
    }

    /// Lists the segments of at least the 5,000 versions after `origin`. A writer stores one about every
    /// 30, and a listing of them all would delay a takeover by seconds.
    pub(crate) async fn list_next_segments(
        &self,
        origin: ManifestOrigin,
    ) -> Result<Vec<SegmentName>> {
        let versions = [origin.version.0, origin.version.0 + VERSIONS_PER_PREFIX / 2];
        let format_prefix = |version| {
            format!("{SEGMENT_PREFIX}{}.{:016}", self.get_id(), version / VERSIONS_PER_PREFIX)
        };
        let prefixes = BTreeSet::from(versions.map(format_prefix));
        let names = try_join_all(prefixes.iter().map(|prefix| self.list_segments(prefix))).await?;
        self.select_successors(names.concat(), origin).await
    }

    /// Returns the newest manifest of the segment `name`, unless it has been deleted.
    pub(crate) async fn read_segment(&self, name: &SegmentName) -> Result<Option<Manifest>> {
        let key = name.format_key();
        let Some(object) = self.store.get(&key).await? else { return Ok(None) };
        let manifest = Manifest::decode(&key, &object.body)?;
        if SegmentName::new(&manifest).format_key() != key {
            let cause = format!("it holds another segment, of version {}", manifest.version);
            return Err(Error::corrupt(&key, cause));
        }
        Ok(Some(manifest))
    }

    /// Returns the result of `read`, or `None` if only the segment `name` is unreadable.
    async fn skip_unreadable_segment(
        &self,
        name: &SegmentName,
        read: impl Future<Output = Result<Option<Manifest>>>,
    ) -> Result<Option<Manifest>> {
        let outcome = self.isolate_object_failure(&name.format_key(), read).await?;
        Ok(outcome.unwrap_or_else(|error| {
            tracing::warn!("{error}; the commits of that segment are omitted");
            None
        }))
    }

    /// Returns the newest readable segment that is a successor of `origin`. Without an `origin`, a segment
    /// must be a successor of the newest restore point, or have at most its version.
    pub(crate) async fn read_segment_after(
        &self,
        origin: Option<ManifestOrigin>,
    ) -> Result<Option<Manifest>> {
        // Without a manifest, only a restore point shows that a segment is an earlier volume's.
        if self.find_id().is_none() {
            for point in self.list_restore_points().await?.iter().rev() {
                if matches!(self.read_restore_point(point).await, Ok(Some(_))) {
                    break;
                }
            }
        }
        let mut names = self.list_segments(SEGMENT_PREFIX).await?;
        names.retain(|name| !self.is_other_volume(name.volume_id));
        if let Some(origin) = origin {
            names = self.select_successors(names, origin).await?;
        } else if let Some(point) = self.read_history().await?.get_newest_point() {
            let later = names.extract_if(.., |name| name.origin.version > point.version).collect();
            names.extend(self.select_successors(later, point).await?);
        }
        names.sort_by_key(|name| Reverse(name.origin.version));
        for name in &names {
            if let Some(head) = self.skip_unreadable_segment(name, self.read_segment(name)).await? {
                return self.accept_manifest(head).map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the manifest if it has reached `version`, and otherwise any later segment. The inner error is
    /// that of a lost manifest, without a segment.
    pub(super) async fn read_journal_head(&self, version: Version) -> Result<Result<Manifest>> {
        let current = self.read_manifest_or_loss().await?;
        let origin = current.as_ref().ok().map(Manifest::get_origin);
        if origin.map_or(Version(0), |origin| origin.version) >= version {
            return Ok(current);
        }
        Ok(self.read_segment_after(origin).await?.map_or(current, Ok))
    }

    /// Returns each manifest of the commit window, newest first, without taking a lease. There is none if the
    /// manifest is lost and no segment is readable.
    pub fn stream_commit_window(&self) -> impl Stream<Item = Result<Manifest>> {
        let list_journal = async move {
            match self.read_journal_head(Version(u64::MAX)).await? {
                Ok(head) => Ok(self.stream_journal(self.list_journal(head).await?).left_stream()),
                Err(_) => Ok::<_, Error>(stream::empty().right_stream()),
            }
        };
        stream::once(list_journal).try_flatten()
    }

    /// Returns each manifest of `journal`, newest first. One that two segments have occurs twice.
    pub(super) fn stream_journal(
        &self,
        JournalListing { head, start, names }: JournalListing,
    ) -> impl Stream<Item = Result<Manifest>> {
        let head_version = head.version;
        let read_segment = move |name: SegmentName| async move {
            let manifest = self.skip_unreadable_segment(&name, self.read_segment(&name)).await?;
            Ok((name.format_key(), manifest))
        };
        let names = names.into_iter().filter(move |name| name.origin.version != head_version);
        let segments = stream::iter(names).map(read_segment).buffered(CONCURRENT_SEGMENT_READS);
        let list_manifests = move |(key, newest): (String, Option<Manifest>)| {
            let find_predecessor = move |manifest: &Result<Manifest>| {
                manifest.as_ref().ok()?.clone().into_predecessor(&key).transpose()
            };
            let manifests = std::iter::successors(newest.map(Ok), find_predecessor);
            stream::iter(
                manifests.take_while(move |m| !m.as_ref().is_ok_and(|m| m.version < start)),
            )
        };
        let head = stream::iter([Ok::<_, Error>((MANIFEST_KEY.to_owned(), Some(head)))]);
        head.chain(segments).map_ok(list_manifests).try_flatten()
    }
}
