//! Opening a version of the journal under a lease.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::{try_join, try_join3};
use pailfs_store::ETag;

use super::listing::JournalListing;
use crate::evidence::Evidence;
use crate::format::{Format, Manifest};
use crate::keys::MANIFEST_KEY;
use crate::stored_version::StoredManifest;
use crate::{Error, HistoryGap, Reader, Result, TimeSelector, Version, Volume};

/// A version can expire between the listing and the lease.
const MAX_SELECTION_ATTEMPTS: usize = 3;
/// A restore point's time is rounded up by as much as a second, and a commit's time can be 2 s early.
const POINT_TIME_TOLERANCE: Duration = Duration::from_secs(4);

/// The result of looking for a time in the journal.
pub(crate) enum CommitSelection {
    /// The newest commit of all has a gap, which a later one can enter.
    Opened(Reader, Option<HistoryGap>),
    /// The journal does not have that time, or the time names a restore point.
    NotCovered,
    /// The manifest is lost or rolled back.
    ManifestLost,
    /// The oldest segments are missing, and no other has that time.
    SegmentLost,
    /// Each selected version has expired before its lease was stored.
    Expired,
    /// The segment that has that time cannot be read.
    Unreadable(Error),
}

impl Manifest {
    /// Whether the volume has had the files of this manifest at `version`, which is at most its own.
    pub(crate) fn has_files_of(&self, version: Version) -> bool {
        // A takeover that begins a series keeps the earlier files, and skips the numbers up to its own.
        let is_skipped_by = |first_version| {
            let last_versions = self.previous_writers.iter().map(|writer| writer.last_version);
            let last_version = last_versions.filter(|last| *last < first_version).max();
            version < first_version && version > last_version.unwrap_or(self.sync_version)
        };
        self.sync_version <= version
            && !self.first_version.is_some_and(is_skipped_by)
            && !self.may_have_skipped(version)
    }
}

impl Volume {
    /// Whether the journal still protects `manifest`, as of a time during the call.
    pub(crate) async fn is_in_journal(&self, manifest: &Manifest) -> Result<bool> {
        let (Ok(head), start) =
            try_join(self.read_journal_head(manifest.version), self.read_journal_start(manifest))
                .await?
        else {
            return Ok(false);
        };
        Ok(head.is_descendant_of(manifest.get_origin())
            && manifest.version >= start.max(head.get_journal_start()))
    }

    /// Returns the gap of the restore point that `selector` names and that has `sync_version`, if the journal
    /// shows that the point lacks a commit from well before its time. Its upload was then slow.
    pub async fn find_upload_gap(
        &self,
        selector: TimeSelector,
        sync_version: Version,
    ) -> Result<Option<HistoryGap>> {
        let (head, points) =
            try_join(self.read_manifest_or_loss(), self.list_restore_points()).await?;
        let point = points.into_iter().rfind(|point| point.is_named_by(selector));
        let (Ok(head), Some(point)) = (head, point) else { return Ok(None) };
        // After a step of the store's clock, the times of commits and restore points are not comparable.
        if head.get_journal().is_none_or(|journal| journal.step_microseconds.is_some()) {
            return Ok(None);
        }
        let journal = self.list_journal(head).await?;
        let end_time = point.time - POINT_TIME_TOLERANCE;
        let commit = journal.find_time(self, end_time).await?;
        Ok(commit.is_some_and(|commit| commit.sync_version > sync_version).then(|| {
            let gap = HistoryGap::after_commit(sync_version, Some(end_time));
            HistoryGap { point: Some(point), is_volume_idle: false, ..gap }
        }))
    }

    /// Returns the error for a `version` that neither `journal` nor a stored version has.
    fn report_missing_version(version: Version, journal: &JournalListing) -> Error {
        let head = &journal.head;
        let cause = if head.get_replica_state().is_some() {
            "the replica has not copied that version within its commit window; see `pailfs history URL \
             --commits`".into()
        } else if version > head.version {
            format!("the volume's newest version is {}", head.sync_version)
        } else if let Err(error) = head.require_format(Format::V3, "reading any recent commit") {
            format!("no restore point or named snapshot has it; {error}")
        } else if version < journal.start {
            format!(
                "it precedes the commit window, which starts at version {}, and no restore point or \
                 named snapshot has it; see `pailfs history URL` and `pailfs retention URL`",
                journal.start
            )
        } else {
            "the volume has skipped that number, or a segment of its journal is missing; see `pailfs \
             history URL --commits`"
                .into()
        };
        Error::InvalidArgument(format!("cannot read version {version}: {cause}"))
    }
}

impl Reader {
    /// Takes a lease on `manifest`, and then returns `None` unless the journal still has its version.
    pub(crate) async fn open_journaled(
        volume: &Arc<Volume>,
        manifest: Manifest,
    ) -> Result<Option<Self>> {
        let manifest = Manifest { journal: None, ..manifest };
        let stored =
            StoredManifest { key: MANIFEST_KEY.into(), manifest, etag: ETag("absent".into()) };
        match Self::open_stored(volume, stored, Error::LeaseExpired).await {
            Err(Error::LeaseExpired) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Opens the files of `version`, from the journal, a restore point or a named snapshot.
    pub(crate) async fn open_commit(volume: &Arc<Volume>, version: Version) -> Result<Self> {
        let mut head = None;
        let reader = Self::find_commit(volume, version, &mut head).await?;
        let snapshot = reader.get_head().snapshot;
        if let Some(Err(error)) =
            head.map(|head| head.check_selected_history(snapshot.get_manifest(), version))
        {
            reader.close().await;
            return Err(error);
        }
        Ok(reader)
    }

    /// Opens the newest files that have had `version`. Sets `last_head` to the newest manifest that it has read.
    async fn find_commit(
        volume: &Arc<Volume>,
        version: Version,
        last_head: &mut Option<Manifest>,
    ) -> Result<Self> {
        let (mut missing_error, mut head_origin) = (Error::LeaseExpired, None);
        for _ in 0..MAX_SELECTION_ATTEMPTS {
            let journal = match volume.read_manifest_or_loss().await? {
                Ok(head) => volume.list_journal(head).await?,
                Err(error) => {
                    missing_error = error;
                    break;
                }
            };
            head_origin = Some(journal.head.get_origin());
            *last_head = Some(journal.head.clone());
            missing_error = Volume::report_missing_version(version, &journal);
            match journal.find_version(volume, version).await {
                Ok(Some(manifest)) => match Self::open_journaled(volume, manifest).await? {
                    Some(reader) => return Ok(reader),
                    None => missing_error = Error::LeaseExpired,
                },
                // Its segment can have expired since the listing.
                Ok(None) if (journal.start..journal.head.version).contains(&version) => {}
                Ok(None) => break,
                Err(error @ (Error::Corrupt { .. } | Error::Store(_))) => {
                    missing_error = error;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(reader) = Self::open_stored_copy(volume, version).await? {
            return Ok(reader);
        }
        // The segments outlive a manifest that is lost or rolled back.
        if head_origin.is_none_or(|origin| version > origin.version)
            && let Some(head) = volume.read_segment_after(head_origin).await?
            && let Some(found) =
                volume.list_journal(head.clone()).await?.find_version(volume, version).await?
        {
            *last_head = Some(head);
            return Self::open_journaled(volume, found).await?.ok_or(missing_error);
        }
        Err(missing_error)
    }

    /// Opens the restore point or named snapshot that has the files of `version`, if there is one.
    async fn open_stored_copy(volume: &Arc<Volume>, version: Version) -> Result<Option<Self>> {
        let stored_versions = volume.list_stored_versions().await?.versions;
        for stored in stored_versions.iter().rev().filter(|s| s.get_version() >= version) {
            let Some(reader) = stored.open_reader(volume).await? else { continue };
            let snapshot = reader.get_head().snapshot;
            let manifest = snapshot.get_manifest();
            if manifest.has_files_of(version) {
                return Ok(Some(reader));
            }
            reader.close().await;
            break;
        }
        Ok(None)
    }

    /// Opens the newest commit at or before `selector`, or says why a restore point must be selected.
    pub(crate) async fn open_commit_at(
        volume: &Arc<Volume>,
        selector: TimeSelector,
    ) -> Result<CommitSelection> {
        let (started_at, mut resolved_time) = (volume.get_time(), None);
        for _ in 0..MAX_SELECTION_ATTEMPTS {
            let journal = match list_journal_for(volume, selector).await? {
                Ok(journal) => journal,
                Err(selection) => return Ok(selection),
            };
            let time = match (resolved_time, selector) {
                (Some(time), _) | (None, TimeSelector::Absolute(time)) => time,
                (None, TimeSelector::Age(age)) => {
                    let now = volume.read_store_clock_as_reader().await?.estimate_time(started_at);
                    if let Some(journal) = journal.head.get_journal().filter(|_| !age.is_zero()) {
                        journal.check_age(volume, age, now, started_at)?;
                    }
                    now.checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH)
                }
            };
            resolved_time = Some(time);
            let found = match selector {
                // Every published commit precedes the present, whatever the clocks show.
                TimeSelector::NOW => Ok(Some(journal.head.clone())),
                _ => journal.find_time(volume, time).await,
            };
            let manifest = match found {
                Ok(Some(manifest)) => manifest,
                Ok(None) if journal.names.iter().all(|name| name.first_version > journal.start) => {
                    return Ok(CommitSelection::SegmentLost);
                }
                Ok(None) => return Ok(CommitSelection::NotCovered),
                Err(error @ (Error::Corrupt { .. } | Error::Store(_))) => {
                    return Ok(CommitSelection::Unreadable(error));
                }
                Err(error) => return Err(error),
            };
            let has_gap = manifest.sync_version == journal.head.sync_version
                && manifest.get_commit_time() != Some(time);
            let gap = has_gap.then(|| HistoryGap::after_commit(manifest.sync_version, Some(time)));
            if let Some(reader) = Self::open_journaled(volume, manifest).await? {
                return Ok(CommitSelection::Opened(reader, gap));
            }
        }
        if selector == TimeSelector::NOW {
            // Without a commit window, each of a busy writer's commits expires with the next one.
            let reader = Box::pin(Self::open_newest_commit(volume)).await?;
            let sync_version = reader.get_head().snapshot.get_manifest().sync_version;
            let gap = HistoryGap::after_commit(sync_version, resolved_time);
            return Ok(CommitSelection::Opened(reader, Some(gap)));
        }
        Ok(CommitSelection::Expired)
    }
}

/// Returns the journal, unless `selector` names a restore point, or the manifest is lost or rolled back.
/// A manifest without a journal has only the newest commit.
async fn list_journal_for(
    volume: &Volume,
    selector: TimeSelector,
) -> Result<std::result::Result<JournalListing, CommitSelection>> {
    let has_commit = |head: &Manifest| match selector {
        TimeSelector::NOW => head.get_format() > Format::V1,
        _ => head.get_journal().is_some(),
    };
    let head = match volume.read_manifest_or_loss().await? {
        Ok(head) if has_commit(&head) => head,
        Ok(_) => return Ok(Err(CommitSelection::NotCovered)),
        Err(_) => return Ok(Err(CommitSelection::ManifestLost)),
    };
    let list_segments = volume.list_next_segments(head.get_origin());
    let (journal, history, segments) =
        try_join3(volume.list_journal(head), volume.read_history(), list_segments).await?;
    if history.list_restore_points().iter().any(|point| point.is_named_by(selector)) {
        return Ok(Err(CommitSelection::NotCovered));
    }
    // Hundreds of readers cannot each read all leases. A command checks the other records too.
    let evidence = Evidence { history, segments, ..Evidence::default() };
    match volume.confirm_rollback(&journal.head, |head| evidence.check_manifest(head)).await {
        Err(Error::RolledBack { .. }) => Ok(Err(CommitSelection::ManifestLost)),
        Err(error) => Err(error),
        Ok(()) => Ok(Ok(journal)),
    }
}
