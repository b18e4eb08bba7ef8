//! Which volumes a follower may turn into a replica. The check is atomic with its takeover.
//!
//! A supervisor restarts a follower with its old options. So `may_replace` alone discards no commit of a
//! promoted volume, and none that the source has lost: an option must name the version or the promotion.
//!
//! The manifests cannot show whether a follower into a promoted volume begins a failback, or is left from the last
//! one. But only the latter is also started while its source is that volume's replica, so it records that refusal.

use pailfs_duckdb::version_series::is_same_series;
use pailfs_engine::format::{Envelope, FollowerRecord, Format, Manifest, SourceCommit};
use pailfs_engine::{Ancestry, Error, FOLLOWER_RECORD_KEY, Result, Snapshot, Version, Volume};
use pailfs_store::{Condition, Object};

use super::FollowOptions;
use crate::transfer::CopySource;
use crate::transfer::copy::{has_location_of, refuse_followed_source};

// The engine cannot depend on the crate that defines the series.
const _: () =
    assert!(pailfs_engine::format::SERIES_LENGTH == pailfs_duckdb::version_series::SERIES_LENGTH);

const RECREATED_SOURCE_CAUSE: &str =
    "the volume that was last copied has been deleted, and the source's URL has another";

/// A chain would have to add the lag of each link, and a cycle would have no writer.
pub(super) fn refuse_replica_source(source: &Manifest) -> Result<()> {
    source.get_replica_state().map_or(Ok(()), |state| {
        Err(Error::InvalidArgument(format!(
            "the source is itself a replica of {}; follow that volume, or promote the source",
            state.source_url
        )))
    })
}

fn decode_record(object: Option<&Object>) -> FollowerRecord {
    let record = object.and_then(|object| Envelope::decode(FOLLOWER_RECORD_KEY, &object.body).ok());
    record.unwrap_or_default()
}

/// Sets [`FollowerRecord::refused_promotion_version`] in `target`, if that is promoted and `source` is its replica.
pub(super) async fn record_refused_cycle(source: &Manifest, target: &Volume) -> Result<()> {
    let Some(commit) = source.get_source_commit() else { return Ok(()) };
    // This read comes first, so that the PUT cannot replace the record of a later follower.
    let object = target.get_store().get_optional(FOLLOWER_RECORD_KEY).await?;
    let manifest = match target.read_manifest().await {
        Err(Error::VolumeNotFound) => return Ok(()),
        result => result?.0,
    };
    let version =
        manifest.get_promotion_version().filter(|_| manifest.volume_id.0 == commit.source_id);
    let record = decode_record(object.as_ref());
    if version.is_some() && record.refused_promotion_version != version {
        let body = FollowerRecord { refused_promotion_version: version, ..record }.encode();
        target
            .get_store()
            .put_if(FOLLOWER_RECORD_KEY, body, Condition::from_object(object))
            .await?;
    }
    Ok(())
}

/// Returns the commit that the promotion of `manifest` has kept, if that is a commit of `source`.
pub(super) fn find_kept_commit<'a>(
    manifest: &'a Manifest,
    source: &Manifest,
) -> Option<&'a SourceCommit> {
    let commit = manifest.replication.as_ref()?.commit.as_ref()?;
    (manifest.get_promotion_version().is_some() && commit.source_id == source.volume_id.0)
        .then_some(commit)
}

/// Whether a follower with `options` would replace files of `target` whose version numbers are unrelated to
/// those of `source`. Without `may_replace`, it accepts only related files.
pub(super) fn is_replacing_series(
    snapshot: &Snapshot,
    target: &Manifest,
    options: &FollowOptions,
) -> bool {
    let source = snapshot.get_manifest();
    let last_commit = target.replication.as_ref().and_then(|state| state.commit.as_ref());
    let has_followed_source =
        last_commit.is_some_and(|commit| commit.source_id == source.volume_id.0);
    let is_related = match target.get_source_commit() {
        Some(commit) => has_followed_source && !options.may_discard(snapshot, commit),
        None => has_followed_source || find_kept_commit(source, target).is_some(),
    };
    options.may_replace && !is_related && !target.metadata.is_empty()
}

pub(super) struct Admission<'a> {
    source: Snapshot,
    /// Decides for a target that no follower of this source has written.
    copy: CopySource,
    /// Set if the source was promoted, and can have lost that version by damage. An error concerns only the
    /// way back.
    promotion_loss: Result<Option<Ancestry>>,
    /// The target's [`FollowerRecord::refused_promotion_version`], if the source was promoted.
    refused_promotion_version: Option<u64>,
    options: &'a FollowOptions,
}

impl<'a> Admission<'a> {
    pub async fn prepare(
        source: Snapshot,
        target: &Volume,
        options: &'a FollowOptions,
    ) -> Result<Self> {
        let copy = CopySource::open(source.clone(), target, options.may_replace).await?;
        let (promotion_loss, record) = match source.get_manifest().get_promotion_version() {
            Some(version) => (
                source.get_volume().find_loss(Version(version)).await,
                target.get_store().get_optional(FOLLOWER_RECORD_KEY).await?,
            ),
            None => (Ok(None), None),
        };
        let FollowerRecord { refused_promotion_version, .. } = decode_record(record.as_ref());
        Ok(Self { source, copy, promotion_loss, refused_promotion_version, options })
    }

    /// Accepts a manifest whose files the follower may replace.
    pub fn check_target(&self, target: &Manifest) -> Result<()> {
        let source = self.source.get_manifest();
        target.require_format(Format::V3, "the target of --follow")?;
        if let Some(commit) = target.get_source_commit() {
            if commit.source_id == source.volume_id.0 {
                return Ok(());
            }
            if has_location_of(&self.source, commit)
                && !self.options.may_discard(&self.source, commit)
            {
                return Err(refuse_followed_source(RECREATED_SOURCE_CAUSE, commit));
            }
        }
        // The way back: the source was a replica of the target, after any promotion of the target.
        let kept_commit = find_kept_commit(source, target);
        self.check_promotion(target, kept_commit)?;
        match kept_commit {
            Some(kept) => self.check_failback(target, kept),
            _ => self.copy.check_target(target),
        }
    }

    /// Accepts a target that has no commit which the source lacks, or whose loss the options allow. `kept`
    /// is the target's commit with which the source was promoted.
    fn check_failback(&self, target: &Manifest, kept: &SourceCommit) -> Result<()> {
        let (kept_version, version) = (kept.version, target.get_visible_version().0);
        if self.options.may_discard_version(version) {
            return Ok(());
        }
        let promotion_version = target.get_promotion_version();
        let is_promoted =
            promotion_version.is_some() && promotion_version != self.options.undone_promotion;
        let (loss, needs_version) = match self.promotion_loss.clone()? {
            Some(Ancestry::Unknown(cause)) => (format!("but {cause}, so it can lack"), true),
            Some(_) => {
                ("has replaced that version because it was damaged, and can lack".into(), true)
            }
            None if target.is_last_sync(kept) => return Ok(()),
            None if self.options.may_replace && !is_promoted => return Ok(()),
            None => ("and lacks".into(), is_promoted),
        };
        let version_option =
            if needs_version { format!(" --discard-version {version}") } else { String::new() };
        Err(Error::InvalidArgument(format!(
            "the source was promoted with version {kept_version} of the target, {loss} its commits up \
             to version {version}; save them with `pailfs snapshot create` or `pailfs export`, and pass \
             --replace{version_option} to discard them"
        )))
    }

    /// Accepts a promoted target only if the source has followed it since without a refused cycle, or an option names its promotion
    /// or its version. `kept_commit` is the target's commit with which the source was promoted.
    fn check_promotion(&self, target: &Manifest, kept_commit: Option<&SourceCommit>) -> Result<()> {
        let Some(replication) = &target.replication else { return Ok(()) };
        let Some(version) = replication.promotion_version else { return Ok(()) };
        let has_source_moved_on = kept_commit
            .is_some_and(|kept| is_same_series(kept.version, version) && kept.version >= version);
        let was_refused = self.refused_promotion_version == Some(version);
        if (has_source_moved_on && !was_refused)
            || self.options.undone_promotion == Some(version)
            || self.options.may_discard_version(target.sync_version.0)
        {
            return Ok(());
        }
        if has_source_moved_on {
            return Err(Error::InvalidArgument(format!(
                "the target was promoted, and a follower from this source was already started while that was \
                 the target's replica, so it can be left from an earlier failback; remove it from its \
                 supervisor, or pass --replace --undo-promotion {version} to make the target a replica"
            )));
        }
        Err(Error::InvalidArgument(format!(
            "the target was promoted, and no longer follows {}; to discard its commits and follow \
             this source, pass --replace --undo-promotion {version}",
            replication.source_url
        )))
    }
}
