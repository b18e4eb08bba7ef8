//! Connects a reader's polls to the notices of its peer group.

use std::time::Duration;

use pailfs_peer::PeerGroup;

use crate::SnapshotSet;

/// Announces each version that a poll finds, and polls after another member's notice.
pub(super) async fn exchange_notices(group: &PeerGroup, snapshots: &SnapshotSet) {
    let reader = snapshots.get_reader();
    let get_version = || reader.get_head().snapshot.get_manifest().sync_version.0;
    let announce_versions = async {
        let (mut heads, mut known_version) = (reader.subscribe(), get_version());
        while heads.changed().await.is_ok() {
            let version = get_version();
            if version > std::mem::replace(&mut known_version, version) {
                group.announce_version(version).await;
            }
        }
    };
    let is_throttled = || snapshots.get_latest_snapshot().get_volume().get_store().is_throttling();
    let poll = |version| async move {
        if get_version() < version && !reader.is_idle() && !is_throttled() {
            // The poll records its own errors.
            drop(reader.wait_for_head(Duration::ZERO).await);
        }
    };
    tokio::join!(announce_versions, group.follow_notices(poll));
}
