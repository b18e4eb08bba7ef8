//! The record of all writers of a volume of format 3, of which a manifest has only the last 256.
//!
//! A writer's id is random, so it identifies the whole history before that writer's takeover. The log
//! therefore applies to a manifest only if both have the same id for the manifest's oldest writer.

use super::older_writers::ReplacedWriter;
use super::{Manifest, TaggedRecord};
use crate::rollback::ManifestOrigin;

/// The replaced writers of consecutive epochs, oldest first.
#[derive(Clone, PartialEq, prost::Message)]
pub struct WriterLog {
    /// Gives each record its own ETag.
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    /// The epoch of the first writer.
    #[prost(uint64, tag = "2")]
    pub first_epoch: u64,
    /// The high half of each writer's id.
    #[prost(fixed32, repeated, tag = "3")]
    pub short_ids: Vec<u32>,
    /// For each writer, by how much its last version exceeds its predecessor's.
    #[prost(uint64, repeated, tag = "4")]
    pub version_distances: Vec<u64>,
}

impl TaggedRecord for WriterLog {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsWR";
}

impl WriterLog {
    fn find_writer(&self, epoch: u64) -> Option<ReplacedWriter> {
        let index = usize::try_from(epoch.checked_sub(self.first_epoch)?).ok()?;
        let distances = self.version_distances.get(..=index)?.iter().copied();
        let last_version = distances.fold(0, u64::saturating_add);
        Some(ReplacedWriter { epoch, short_id: *self.short_ids.get(index)?, last_version })
    }

    fn has_id_of(&self, writer: ReplacedWriter) -> bool {
        self.find_writer(writer.epoch).is_some_and(|own| own.short_id == writer.short_id)
    }

    /// Whether `manifest` continues from `commit`, whose writer precedes those that it records. Returns
    /// `None` unless the log has that writer, and belongs to the history of `manifest`.
    pub(crate) fn has_commit(&self, manifest: &Manifest, commit: ManifestOrigin) -> Option<bool> {
        let oldest = manifest.list_replaced_writers().last()?;
        let writer = self.find_writer(commit.epoch.0)?;
        (writer.epoch < oldest.epoch && self.has_id_of(oldest)).then(|| writer.has_commit(commit))
    }

    /// Adds the writers of `manifest`, and removes those of any other history.
    pub(crate) fn add_writers(&mut self, manifest: &Manifest) {
        let writers = Vec::from_iter(manifest.list_replaced_writers());
        let (Some(&newest), Some(&oldest)) = (writers.first(), writers.last()) else { return };
        // A successor has stored these writers, and possibly later ones.
        if self.find_writer(newest.epoch) == Some(newest) {
            return;
        }
        if !self.has_id_of(oldest) {
            self.first_epoch = oldest.epoch;
        }
        let kept_count = (oldest.epoch - self.first_epoch) as usize;
        self.short_ids.truncate(kept_count);
        self.version_distances.truncate(kept_count);
        let mut version = self.version_distances.iter().copied().fold(0, u64::saturating_add);
        for writer in writers.into_iter().rev() {
            self.short_ids.push(writer.short_id);
            self.version_distances.push(writer.last_version.saturating_sub(version));
            version = writer.last_version;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Format, Settings, WriterId};

    /// Returns the last manifest of each of `count` writers, which add themselves to `log`.
    fn run_writers(first: &Manifest, id: u64, count: u64, log: &mut WriterLog) -> Vec<Manifest> {
        let mut manifest = first.clone();
        let run_writer = |index| {
            manifest =
                manifest.create_takeover(WriterId((id + index) << 32), "").create_successor();
            if manifest.should_log_writers() {
                log.add_writers(&manifest);
            }
            manifest.clone()
        };
        (0..count).map(run_writer).collect()
    }

    #[test]
    fn proves_ancestry_only_within_its_own_history() {
        let first = Manifest { settings: Settings::new(Format::V3), ..Manifest::default() };
        let mut log = WriterLog::default();
        let original = run_writers(&first, 1, 1000, &mut log);
        let (original_log, head) = (log.clone(), &original[999]);
        log.add_writers(&original[500]);
        assert!(log == original_log, "a late writer has shortened the log");
        for manifest in &original[..700] {
            assert_eq!(log.has_commit(head, manifest.get_origin()), Some(true));
            assert_eq!(log.has_commit(head, manifest.create_successor().get_origin()), Some(false));
        }

        let rolled_back = run_writers(&original[400], 2000, 600, &mut log);
        let head = &rolled_back[599];
        for (index, manifest) in original[..700].iter().enumerate() {
            assert_eq!(log.has_commit(head, manifest.get_origin()), Some(index <= 400));
            assert_eq!(original_log.has_commit(head, manifest.get_origin()), None);
        }
    }
}
