//! Which volumes a follower may turn into a replica. The check is atomic with its takeover.

use pailfs_duckdb::version_series::is_same_series;
use pailfs_engine::format::{Format, Manifest, SourceCommit};
use pailfs_engine::{Error, Result, Snapshot, Volume};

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

/// Returns the version of the promotion of `manifest`, and the commit that it kept, if that is a
/// commit of `source`.
fn find_promotion<'a>(
    manifest: &'a Manifest,
    source: &Manifest,
) -> Option<(u64, &'a SourceCommit)> {
    let replication = manifest.replication.as_ref()?;
    let commit = replication.commit.as_ref().filter(|kept| kept.source_id == source.volume_id.0);
    replication.promotion_version.zip(commit)
}

pub(super) struct Admission<'a> {
    source: Snapshot,
    /// Decides for a target that no follower of this source has written.
    copy: CopySource,
    options: &'a FollowOptions,
}

impl<'a> Admission<'a> {
    pub async fn prepare(
        source: Snapshot,
        target: &Volume,
        options: &'a FollowOptions,
    ) -> Result<Self> {
        let copy = CopySource::open(source.clone(), target, options.may_replace).await?;
        Ok(Self { source, copy, options })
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
        let kept_commit = find_promotion(source, target).map(|(_, commit)| commit);
        self.check_promotion(target, kept_commit)?;
        match kept_commit {
            Some(kept) if kept.origin == target.format_origin() => Ok(()),
            Some(kept) if !self.options.may_replace => Err(Error::InvalidArgument(format!(
                "the source was promoted with version {} of the target, and lacks its commits up \
                 to version {}; save them with `pailfs snapshot create` or `pailfs export`, and pass \
                 --replace to discard them",
                kept.version,
                target.get_visible_version()
            ))),
            _ => self.copy.check_target(target),
        }
    }

    /// A supervisor restarts a follower with its old options, so `may_replace` alone must not undo a
    /// promotion. `kept_commit` is the target's commit with which the source was promoted.
    fn check_promotion(&self, target: &Manifest, kept_commit: Option<&SourceCommit>) -> Result<()> {
        let Some(replication) = &target.replication else { return Ok(()) };
        let Some(version) = replication.promotion_version else { return Ok(()) };
        let has_source_moved_on = kept_commit
            .is_some_and(|kept| is_same_series(kept.version, version) && kept.version >= version);
        if has_source_moved_on || self.options.undone_promotion == Some(version) {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "the target was promoted, and no longer follows {}; to discard its commits and follow \
             this source, pass --replace --undo-promotion {version}",
            replication.source_url
        )))
    }
}
