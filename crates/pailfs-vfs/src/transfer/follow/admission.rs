//! Which volumes a follower may turn into a replica. The check is atomic with its takeover.
//!
//! A supervisor restarts a follower with its old options. So `may_replace` alone discards no commit of a
//! promoted volume, and none that the source has lost: an option must name the version or the promotion.

use pailfs_duckdb::version_series::is_same_series;
use pailfs_engine::format::{Format, Manifest, SourceCommit};
use pailfs_engine::{Ancestry, Error, Result, Snapshot, Version, Volume};

use super::FollowOptions;
use crate::transfer::CopySource;
use crate::transfer::copy::{has_location_of, refuse_followed_source};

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
    options: &'a FollowOptions,
}

impl<'a> Admission<'a> {
    pub async fn prepare(
        source: Snapshot,
        target: &Volume,
        options: &'a FollowOptions,
    ) -> Result<Self> {
        let copy = CopySource::open(source.clone(), target, options.may_replace).await?;
        let promotion_loss = match source.get_manifest().get_promotion_version() {
            Some(version) => source.get_volume().find_loss(Version(version)).await,
            None => Ok(None),
        };
        Ok(Self { source, copy, promotion_loss, options })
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

    /// Accepts a promoted target only if the source has followed it since, or an option names its promotion
    /// or its version. `kept_commit` is the target's commit with which the source was promoted.
    fn check_promotion(&self, target: &Manifest, kept_commit: Option<&SourceCommit>) -> Result<()> {
        let Some(replication) = &target.replication else { return Ok(()) };
        let Some(version) = replication.promotion_version else { return Ok(()) };
        let has_source_moved_on = kept_commit
            .is_some_and(|kept| is_same_series(kept.version, version) && kept.version >= version);
        if has_source_moved_on
            || self.options.undone_promotion == Some(version)
            || self.options.may_discard_version(target.sync_version.0)
        {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "the target was promoted, and no longer follows {}; to discard its commits and follow \
             this source, pass --replace --undo-promotion {version}",
            replication.source_url
        )))
    }
}
