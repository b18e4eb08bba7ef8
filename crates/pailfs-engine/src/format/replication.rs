//! What a replica stores about its source and its follower. `docs/internals/replication.md` has the
//! protocol.

use std::collections::BTreeMap;

use super::{Manifest, TaggedRecord, WriterId};
use crate::{Error, Result, Version};

/// The reader feature of a replica. An earlier reader would report its staleness without the lag.
pub(super) const REPLICA_FEATURE: &str = "replica";
/// The number of versions in a series. Only within one can two histories use the same number.
pub const SERIES_LENGTH: u64 = 1_000_000_000_000;

/// The manifest's record of the `copy --follow` that writes the volume, or that wrote it last.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Replication {
    /// The URL that the follower has given for the source.
    #[prost(string, tag = "1")]
    pub source_url: String,
    /// The last sync that was copied. Before the first one, the volume still has its own files.
    #[prost(message, optional, tag = "2")]
    pub commit: Option<SourceCommit>,
    /// The version that `pailfs promote` has published. Without one, the volume is a replica.
    #[prost(uint64, optional, tag = "3")]
    pub promotion_version: Option<u64>,
    /// Whether the follower is about to replace files that are no version of its source, and whose numbers
    /// therefore say nothing about that source's. Its first sync clears this.
    #[prost(bool, tag = "4")]
    pub is_replacing_series: bool,
}

/// One sync of a replica's source.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct SourceCommit {
    /// The source's volume id.
    #[prost(fixed64, tag = "1")]
    pub source_id: u64,
    /// The source's `sync_version`.
    #[prost(uint64, tag = "2")]
    pub version: u64,
    /// The first result of the source's [`Manifest::find_author`].
    #[prost(fixed64, tag = "3")]
    pub author_id: u64,
    /// The second result of the source's [`Manifest::find_author`].
    #[prost(bool, tag = "4")]
    pub is_author_exact: bool,
    /// The source's [`Manifest::format_origin`].
    #[prost(string, tag = "5")]
    pub origin: String,
    /// The host and process of the source's writer, for operators.
    #[prost(string, tag = "6")]
    pub writer_host: String,
    /// The digest of the source's URL and endpoint.
    #[prost(bytes = "vec", tag = "7")]
    pub location_digest: Vec<u8>,
    /// The replica's file id for each file id of the source.
    #[prost(btree_map = "uint64, uint64", tag = "8")]
    pub file_ids: BTreeMap<u64, u64>,
    /// The origin in the last [`CopyReceipt`](super::CopyReceipt) that the source has accepted for
    /// this replica, which is that of this sync or of an earlier one.
    #[prost(string, optional, tag = "9")]
    pub receipt_origin: Option<String>,
    /// Replaces `source_id` in [`Manifest::get_series_id`], once the replica has discarded commits of that
    /// source, which can use their numbers again.
    #[prost(fixed64, optional, tag = "10")]
    pub series_id: Option<u64>,
    /// The source's [`Manifest::find_root_volume_id`], if `version` is beyond the first series. Followers of
    /// earlier releases store none.
    #[prost(fixed64, optional, tag = "11")]
    pub root_volume_id: Option<u64>,
}

impl SourceCommit {
    fn get_series_id(&self) -> u64 {
        self.series_id.unwrap_or(self.source_id)
    }
}

/// How current a replica is. Its follower replaces the record each second, by a conditional PUT.
/// All times are nanoseconds on the follower's monotonic clock.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct FollowerRecord {
    /// The follower's id as the writer of the replica.
    #[prost(fixed64, tag = "1")]
    pub writer_id: u64,
    /// Increases with each record of `writer_id`.
    #[prost(uint64, tag = "2")]
    pub sequence: u64,
    /// When this record was created.
    #[prost(uint64, tag = "3")]
    pub created_at: u64,
    /// The `sequence` of the last record whose PUT has been acknowledged, or 0.
    #[prost(uint64, tag = "4")]
    pub stored_sequence: u64,
    /// When that acknowledgement arrived.
    #[prost(uint64, tag = "5")]
    pub stored_at: u64,
    /// The replica's `sync_version` to which `confirmed_at` applies.
    #[prost(uint64, tag = "6")]
    pub sync_version: u64,
    /// That version includes every sync of the source that completed before this time.
    #[prost(uint64, optional, tag = "7")]
    pub confirmed_at: Option<u64>,
    /// The newest `sync_version` that the follower has seen in the source.
    #[prost(uint64, tag = "8")]
    pub source_version: u64,
    /// Why the follower does not keep the replica current. Readers then treat it as an outage.
    #[prost(string, optional, tag = "9")]
    pub interruption: Option<String>,
    /// Whether the follower has stored [`UNTHROTTLED_KEY`](crate::UNTHROTTLED_KEY), so that the absence of
    /// that object shows its throttling.
    #[prost(bool, tag = "10")]
    pub has_unthrottled_marker: bool,
    /// The promotion after which a follower was started into this volume from its own replica. That follower
    /// stores this, and has been left running if it starts again after the replica's promotion.
    #[prost(uint64, optional, tag = "11")]
    pub refused_promotion_version: Option<u64>,
}

impl TaggedRecord for FollowerRecord {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsFO";
}

impl Manifest {
    /// Returns the replication record while the volume is a replica, which ends at its promotion.
    pub fn get_replica_state(&self) -> Option<&Replication> {
        self.replication.as_ref().filter(|replication| replication.promotion_version.is_none())
    }

    /// Returns the version of the volume's promotion, unless it has become a replica again.
    pub fn get_promotion_version(&self) -> Option<u64> {
        self.replication.as_ref()?.promotion_version
    }

    /// Returns the source's sync whose files a replica has.
    pub fn get_source_commit(&self) -> Option<&SourceCommit> {
        self.get_replica_state()?.commit.as_ref()
    }

    /// Returns the version by which clients know the files: that of the source in a replica, and
    /// otherwise `sync_version`. A new replica has version 0, which precedes its first copy.
    pub fn get_visible_version(&self) -> Version {
        match self.get_replica_state() {
            Some(Replication { commit: Some(commit), .. }) => Version(commit.version),
            Some(_) if self.metadata.is_empty() => Version(0),
            _ => self.sync_version,
        }
    }

    /// Identifies the history that [`Self::get_visible_version`] counts. It changes with a follower's first
    /// sync and with a promotion. A higher version with another id need not include a lower one.
    pub fn get_series_id(&self) -> u64 {
        self.get_source_commit().map_or(self.volume_id.0, SourceCommit::get_series_id)
    }

    /// See [`Replication::is_replacing_series`].
    pub fn is_replacing_series(&self) -> bool {
        self.get_replica_state().is_some_and(|state| state.is_replacing_series)
    }

    /// Whether the volume is a replica that has no sync of its current source yet.
    pub fn is_awaiting_first_copy(&self) -> bool {
        (self.get_replica_state())
            .is_some_and(|state| state.commit.is_none() || state.is_replacing_series)
    }

    /// Like [`Self::find_sync_author`], but returns the source's writer in a replica.
    pub fn find_author(&self) -> (WriterId, bool) {
        match self.get_source_commit() {
            Some(commit) => (WriterId(commit.author_id), commit.is_author_exact),
            None => self.find_sync_author(),
        }
    }

    /// Whether `commit`, which a follower has read in this volume, is still its last sync.
    pub fn is_last_sync(&self, commit: &SourceCommit) -> bool {
        // The origin changes once the sync's writer has left `previous_writers`.
        commit.version == self.sync_version.0
            && (commit.origin == self.format_origin()
                || commit.is_author_exact
                    && self.find_sync_author() == (WriterId(commit.author_id), true))
    }

    /// Whether `version` can be one that the first follower has skipped at its takeover. Those numbers
    /// include the source's, which must not select the files that the volume had before.
    pub(crate) fn may_have_skipped(&self, version: Version) -> bool {
        version > self.sync_version && self.is_awaiting_first_copy()
    }

    /// Returns the volume whose commits this one's numbers of the first series name. Every ordinary volume
    /// begins in that series, and each other one is chosen at random.
    pub fn find_root_volume_id(&self) -> Option<u64> {
        match self.replication.as_ref().and_then(|state| state.commit.as_ref()) {
            Some(commit) if commit.version < SERIES_LENGTH => Some(commit.source_id),
            Some(commit) => commit.root_volume_id,
            None => Some(self.bases.first().map_or(self.volume_id.0, |base| base.volume_id)),
        }
    }

    /// Fails if `selected`, an earlier manifest that has had `version`, has files of another history than the
    /// last source's, which can have that number too.
    pub(crate) fn check_selected_history(&self, selected: &Self, version: Version) -> Result<()> {
        let Some(Replication { source_url, commit: Some(commit), .. }) = &self.replication else {
            return Ok(());
        };
        let selected_commit = selected.get_source_commit();
        let is_source_history = if version.0 / SERIES_LENGTH == commit.version / SERIES_LENGTH {
            selected_commit.map(SourceCommit::get_series_id) == Some(commit.get_series_id())
        } else {
            let selected_id = selected_commit.map_or(selected.volume_id.0, |c| c.source_id);
            version.0 >= SERIES_LENGTH || commit.root_volume_id.is_none_or(|id| id == selected_id)
        };
        if is_source_history {
            return Ok(());
        }
        Err(Error::InvalidArgument(format!(
            "cannot read version {version}: the volume has not copied it from {source_url}, and has that \
             number only for the files that its follower has replaced; select those by their time, which \
             `pailfs history URL --commits` prints"
        )))
    }

    /// Fails if the volume is a replica, which only its follower may write.
    pub fn refuse_replica(&self) -> Result<()> {
        self.get_replica_state().map_or(Ok(()), |state| {
            Err(Error::InvalidArgument(format!(
                "the volume is a replica of {}, and refuses writers; write to that source, or run \
                 `pailfs promote URL` to end the replication",
                state.source_url
            )))
        })
    }

    /// Fails if this manifest has other files than `earlier` under a visible version that is no
    /// higher. A reader of `earlier` could not advance to it.
    pub(crate) fn check_visible_order(&self, earlier: &Self) -> Result<()> {
        let (version, earlier_version) =
            (self.get_visible_version(), earlier.get_visible_version());
        let [origin, earlier_origin] = [self, earlier].map(|manifest| {
            manifest.get_source_commit().map(|commit| (commit.source_id, &commit.origin))
        });
        if self.sync_version <= earlier.sync_version
            || version > earlier_version
            || (origin.is_some() && origin == earlier_origin)
        {
            return Ok(());
        }
        Err(Error::VolumeReplaced(format!(
            "it now has version {version} of another history, which is not above its earlier version {earlier_version}"
        )))
    }
}
