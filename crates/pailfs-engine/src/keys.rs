//! The names of the objects in a volume.

use crate::Epoch;
use crate::ids::{ObjectId, ObjectKind, VolumeId, WriterId};

/// The key of the manifest.
pub const MANIFEST_KEY: &str = "manifest";
pub(crate) const TAKEOVER_KEY: &str = "takeover";
pub(crate) const SNAPSHOT_SUMMARY_KEY: &str = "snapshot-summary";
pub(crate) const HISTORY_SUMMARY_KEY: &str = "history-summary";
pub(crate) const HEARTBEAT_KEY: &str = "heartbeat";
pub(crate) const HEARTBEAT_REQUEST_KEY: &str = "standby";
pub(crate) const OWNER_KEY: &str = "owner";
pub(crate) const LINEAGE_KEY: &str = "lineage";
pub(crate) const WRITER_LOG_KEY: &str = "writers";
/// The record that the file layer keeps in the target of a copy.
pub const COPY_RECORD_KEY: &str = "copy";
/// The [`FollowerRecord`](crate::format::FollowerRecord) of a replica.
pub const FOLLOWER_RECORD_KEY: &str = "follower";
/// The object that a replica's follower deletes while the store defers its writes.
pub const UNTHROTTLED_KEY: &str = "unthrottled";
/// The object that a replica's follower deletes if it stops while a full store keeps it behind.
pub const UNSTOPPED_KEY: &str = "unstopped";
/// The object that a follower deletes if it is behind after such a stop.
pub const UNRESTARTED_KEY: &str = "unrestarted";
pub(crate) const LOG_PREFIX: &str = "logs/";
pub(crate) const TABLE_PREFIX: &str = "tables/";
pub(crate) const LEASE_PREFIX: &str = "leases/";
/// Precedes the id of a lease that has been released, although a PUT of it can still land.
pub(crate) const RELEASE_PREFIX: &str = "leases/released-";
const DORMANCY_PREFIX: &str = "dormancy/";
pub(crate) const HISTORY_PREFIX: &str = "history/";
pub(crate) const SNAPSHOT_PREFIX: &str = "snapshots/";
pub(crate) const PIN_PREFIX: &str = "branches/";
pub(crate) const SETTINGS_PREFIX: &str = "settings/";

impl ObjectId {
    /// The counter of no object. Its record stands for every object of an earlier epoch that has no record,
    /// because it was missing during a reset commit.
    pub const WILDCARD_COUNTER: u64 = u64::MAX;

    /// Returns the object's key inside the volume.
    pub fn format_key(&self, volume_id: VolumeId) -> String {
        let prefix = match self.kind {
            ObjectKind::Log => LOG_PREFIX,
            ObjectKind::Table => TABLE_PREFIX,
        };
        let Self { epoch, writer_id, counter, .. } = self;
        format!("{prefix}{volume_id}-{epoch:0>8}-{writer_id}-{counter:010}")
    }

    /// Returns the id whose key is exactly `key`, or `None` for any foreign object.
    pub fn parse_key(key: &str, volume_id: VolumeId) -> Option<Self> {
        let mut fields = key.split('-').skip(1);
        let id = Self {
            epoch: Epoch(fields.next()?.parse().ok()?),
            writer_id: WriterId(u64::from_str_radix(fields.next()?, 16).ok()?),
            counter: fields.next()?.parse().ok()?,
            kind: if key.starts_with(LOG_PREFIX) { ObjectKind::Log } else { ObjectKind::Table },
        };
        (id.format_key(volume_id) == key).then_some(id)
    }
}

/// Returns the key of the copy of a volume's settings. Such keys sort by `revision`.
pub(crate) fn format_settings_key(volume_id: VolumeId, revision: u64) -> String {
    format!("{SETTINGS_PREFIX}{volume_id}-{revision:020}")
}

/// Returns the arguments for which [`format_settings_key`] returns exactly `key`.
pub(crate) fn parse_settings_key(key: &str) -> Option<(VolumeId, u64)> {
    let (id, revision) = key.strip_prefix(SETTINGS_PREFIX)?.split_once('-')?;
    let (volume_id, revision) =
        (VolumeId(u64::from_str_radix(id, 16).ok()?), revision.parse().ok()?);
    (format_settings_key(volume_id, revision) == key).then_some((volume_id, revision))
}

/// Returns the key of the dormancy record of one writer.
pub(crate) fn format_dormancy_key(epoch: Epoch, writer_id: WriterId) -> String {
    format!("{DORMANCY_PREFIX}{epoch:0>8}-{writer_id}")
}

/// Returns the epoch for which [`format_dormancy_key`] can return exactly `key`.
pub(crate) fn parse_dormancy_key(key: &str) -> Option<Epoch> {
    let (epoch, id) = key.strip_prefix(DORMANCY_PREFIX)?.split_once('-')?;
    let (epoch, writer_id) = (Epoch(epoch.parse().ok()?), u64::from_str_radix(id, 16).ok()?);
    (format_dormancy_key(epoch, WriterId(writer_id)) == key).then_some(epoch)
}

/// Whether `key` is one of the objects that a volume has at most once.
pub(crate) fn is_fixed_key(key: &str) -> bool {
    [
        COPY_RECORD_KEY,
        FOLLOWER_RECORD_KEY,
        UNTHROTTLED_KEY,
        UNSTOPPED_KEY,
        UNRESTARTED_KEY,
        MANIFEST_KEY,
        OWNER_KEY,
        LINEAGE_KEY,
        WRITER_LOG_KEY,
        TAKEOVER_KEY,
        SNAPSHOT_SUMMARY_KEY,
        HISTORY_SUMMARY_KEY,
        HEARTBEAT_KEY,
        HEARTBEAT_REQUEST_KEY,
    ]
    .contains(&key)
}

/// Whether `key` is `prefix` followed by a random id, as the keys of leases and probes are.
pub(crate) fn is_random_key(key: &str, prefix: &str) -> bool {
    key.strip_prefix(prefix)
        .is_some_and(|id| id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_only_keys_of_the_same_volume() {
        let id = ObjectId {
            epoch: Epoch(3),
            writer_id: WriterId(77),
            counter: 9,
            kind: ObjectKind::Table,
        };
        let key = id.format_key(VolumeId(5));
        assert_eq!(ObjectId::parse_key(&key, VolumeId(5)), Some(id));
        assert_eq!(ObjectId::parse_key(&key, VolumeId(6)), None);
        assert_eq!(ObjectId::parse_key(&format!("{key}.bak"), VolumeId(5)), None);
        assert_eq!(ObjectId::parse_key(&key.replace("tables", "other"), VolumeId(5)), None);
    }
}
