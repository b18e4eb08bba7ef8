//! The keys of segments, which show without a download what versions and times each has.

use std::time::SystemTime;

use crate::Version;
use crate::format::{Manifest, VolumeId, convert_commit_time};
use crate::rollback::ManifestOrigin;

pub(super) const SEGMENT_PREFIX: &str = "commits/";

/// Describes a manifest and the predecessors in its journal.
#[derive(Debug, Clone, Copy)]
pub(crate) struct SegmentName {
    pub volume_id: VolumeId,
    /// The manifest, which is the newest version.
    pub origin: ManifestOrigin,
    pub first_version: Version,
    /// The sync version of `first_version`.
    pub first_sync_version: Version,
    /// The earliest commit time, or [`u64::MAX`] if none is known.
    earliest_microseconds: u64,
}

impl SegmentName {
    pub fn new(manifest: &Manifest) -> Self {
        let journal = manifest.get_journal();
        let entries = journal.map_or(&[][..], |journal| &journal.entries);
        let times = entries.iter().map(|entry| entry.commit_microseconds);
        let times = times.chain(journal.map(|journal| journal.commit_microseconds));
        let first = entries.first();
        Self {
            volume_id: manifest.volume_id,
            origin: manifest.get_origin(),
            first_version: first.map_or(manifest.version, |entry| Version(entry.version)),
            first_sync_version: first.map_or(manifest.sync_version, |e| Version(e.sync_version)),
            earliest_microseconds: times.flatten().min().unwrap_or(u64::MAX),
        }
    }

    pub fn get_earliest_time(&self) -> Option<SystemTime> {
        convert_commit_time(self.earliest_microseconds)
    }

    pub fn format_key(&self) -> String {
        let Self { volume_id, first_version, first_sync_version, earliest_microseconds, .. } = self;
        let origin = self.origin.format_name();
        format!(
            "{SEGMENT_PREFIX}{volume_id}.{origin}.{first_version}.{first_sync_version}.{earliest_microseconds}"
        )
    }

    /// Returns the name whose key is exactly `key`, of whichever volume.
    pub fn parse_key(key: &str) -> Option<Self> {
        let mut fields = key.strip_prefix(SEGMENT_PREFIX)?.split('.');
        let name = Self {
            volume_id: VolumeId(u64::from_str_radix(fields.next()?, 16).ok()?),
            origin: ManifestOrigin::parse_name(fields.next()?)?,
            first_version: Version(fields.next()?.parse().ok()?),
            first_sync_version: Version(fields.next()?.parse().ok()?),
            earliest_microseconds: fields.next()?.parse().ok()?,
        };
        (name.format_key() == key).then_some(name)
    }

    /// Whether the journal of the volume `volume_id` no longer needs this segment, once it starts at
    /// `start`. The next segment has this one's newest version too.
    pub fn is_expired(&self, volume_id: VolumeId, start: Version) -> bool {
        self.volume_id == volume_id && self.origin.version <= start
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::WriterId;

    #[test]
    fn parses_only_its_own_keys() {
        let key =
            SegmentName::new(&Manifest::default().create_takeover(WriterId(7), "")).format_key();
        assert_eq!(SegmentName::parse_key(&key).map(|name| name.format_key()), Some(key.clone()));
        for foreign_key in [format!("{key}.bak"), key.replace(".1.", ".01."), "commits/1".into()] {
            assert!(SegmentName::parse_key(&foreign_key).is_none(), "{foreign_key}");
        }
    }
}
