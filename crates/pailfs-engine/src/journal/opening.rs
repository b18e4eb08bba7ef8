//! Opening a version of the journal under a lease.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::try_join;
use pailfs_store::ETag;

use super::listing::JournalListing;
use crate::format::{Format, Manifest};
use crate::keys::MANIFEST_KEY;
use crate::stored_version::StoredManifest;
use crate::{Error, HistoryGap, Reader, Result, TimeSelector, Version, Volume};

/// A version can expire between the listing and the lease.
const MAX_SELECTION_ATTEMPTS: usize = 3;

impl Volume {
    /// Whether the journal still protects `manifest`, as of a time during the call.
    pub(crate) async fn is_in_journal(&self, manifest: &Manifest) -> Result<bool> {
        let (Ok(head), start) =
            try_join(self.read_manifest_or_loss(), self.read_journal_start(manifest)).await?
        else {
            return Ok(false);
        };
        Ok(head.is_descendant_of(manifest.get_origin())
            && manifest.version >= start.max(head.get_journal_start()))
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
        let mut missing_error = Error::LeaseExpired;
        for _ in 0..MAX_SELECTION_ATTEMPTS {
            let journal = match volume.read_manifest_or_loss().await? {
                Ok(head) => volume.list_journal(head).await?,
                Err(error) => {
                    missing_error = error;
                    break;
                }
            };
            missing_error = Volume::report_missing_version(version, &journal);
            match journal.find_version(volume, version).await {
                Ok(Some(manifest)) => match Self::open_journaled(volume, manifest).await? {
                    Some(reader) => return Ok(reader),
                    None => missing_error = Error::LeaseExpired,
                },
                // Its segment can have expired since the listing.
                Ok(None) if (journal.start..journal.head.version).contains(&version) => {}
                Ok(None) => break,
                Err(error @ Error::Corrupt { .. }) => {
                    missing_error = error;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Self::open_stored_copy(volume, version).await?.ok_or(missing_error)
    }

    /// Opens the restore point or named snapshot that has the files of `version`, if there is one.
    async fn open_stored_copy(volume: &Arc<Volume>, version: Version) -> Result<Option<Self>> {
        let stored_versions = volume.list_stored_versions().await?.versions;
        for stored in stored_versions.iter().rev().filter(|s| s.get_version() >= version) {
            let Some(reader) = stored.open_reader(volume).await? else { continue };
            let snapshot = reader.get_head().snapshot;
            let manifest = snapshot.get_manifest();
            if manifest.sync_version <= version && !manifest.may_have_skipped(version) {
                return Ok(Some(reader));
            }
            reader.close().await;
            break;
        }
        Ok(None)
    }

    /// Opens the newest commit at or before `selector`. Returns `None` if the journal does not cover that
    /// time, or if it names a restore point. The newest commit of all has a gap, which a later one can enter.
    pub(crate) async fn open_commit_at(
        volume: &Arc<Volume>,
        selector: TimeSelector,
    ) -> Result<Option<(Self, Option<HistoryGap>)>> {
        let (started_at, mut resolved_time) = (volume.get_time(), None);
        for _ in 0..MAX_SELECTION_ATTEMPTS {
            let Some(journal) = list_journal_for(volume, selector).await? else { break };
            let time = match (resolved_time, selector) {
                (Some(time), _) | (None, TimeSelector::Absolute(time)) => time,
                (None, TimeSelector::Age(age)) => {
                    let now = volume.read_store_clock_as_reader().await?.estimate_time(started_at);
                    now.checked_sub(age).unwrap_or(SystemTime::UNIX_EPOCH)
                }
            };
            resolved_time = Some(time);
            let manifest = match journal.find_time(volume, time).await {
                Ok(Some(manifest)) => manifest,
                Ok(None) => break,
                Err(error @ Error::Corrupt { .. }) => {
                    tracing::warn!("{error}; a restore point is selected instead of a commit");
                    break;
                }
                Err(error) => return Err(error),
            };
            let has_gap = manifest.sync_version == journal.head.sync_version
                && manifest.get_commit_time() != Some(time);
            let gap = has_gap.then(|| HistoryGap::after_commit(manifest.sync_version, time));
            if let Some(reader) = Self::open_journaled(volume, manifest).await? {
                return Ok(Some((reader, gap)));
            }
        }
        Ok(None)
    }
}

/// Returns the journal, unless `selector` names a restore point, or the manifest has no journal, is lost,
/// or lacks the version of a restore point.
async fn list_journal_for(
    volume: &Volume,
    selector: TimeSelector,
) -> Result<Option<JournalListing>> {
    if selector == TimeSelector::Age(Duration::ZERO) {
        return Ok(None);
    }
    let head = volume.read_manifest_or_loss().await?;
    let Some(head) = head.ok().filter(|head| head.get_journal().is_some()) else { return Ok(None) };
    let (journal, history) = try_join(volume.list_journal(head), volume.read_history()).await?;
    if history.list_restore_points().iter().any(|point| point.is_named_by(selector)) {
        return Ok(None);
    }
    match volume.confirm_rollback(&journal.head, |m| m.check_references(&[], &[], &history)).await {
        Err(Error::RolledBack { .. }) => Ok(None),
        result => result.map(|()| Some(journal)),
    }
}
