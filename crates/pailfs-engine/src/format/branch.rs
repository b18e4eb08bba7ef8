//! What a branch stores about the volumes whose objects it shares, and what they store about it.

use super::{Manifest, ObjectId, TaggedRecord, VolumeId};

/// A volume whose objects a branch refers to: its parent, or a base of that parent.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Base {
    /// The volume's prefix in the branch's bucket.
    #[prost(string, tag = "1")]
    pub prefix: String,
    /// The volume.
    #[prost(fixed64, tag = "2")]
    pub volume_id: u64,
    /// The volume has the objects up to this epoch, apart from those of an earlier base.
    #[prost(uint64, tag = "3")]
    pub last_epoch: u64,
    /// The volume's commit at which its branch has started.
    #[prost(uint64, tag = "4")]
    pub sync_version: u64,
    /// Identifies the files of that commit. The engine does not interpret it.
    #[prost(bytes = "vec", tag = "5")]
    pub files_digest: Vec<u8>,
    /// The key of the [`PinRecord`] in the volume.
    #[prost(string, tag = "6")]
    pub pin_key: String,
}

/// The body of a pin. Its key has all that a collector needs.
#[derive(Clone, prost::Message)]
pub struct PinRecord {
    /// The branch's prefix in the bucket.
    #[prost(string, tag = "1")]
    pub prefix: String,
    /// The ETag of the tombstone that the branch's first manifest replaces, if there was one.
    #[prost(string, optional, tag = "2")]
    pub replaced_etag: Option<String>,
    /// The commit at which the branch starts, as [`Manifest::get_visible_version`] returns it.
    #[prost(uint64, tag = "3")]
    pub sync_version: u64,
    /// Set once the first manifest has landed. An empty prefix is then no incomplete creation.
    #[prost(bool, tag = "4")]
    pub is_created: bool,
}

impl TaggedRecord for PinRecord {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsBP";
}

/// Returns the one of `bases` that stores the object `id`, or `None` for the volume's own object.
pub(crate) fn find_base(bases: &[Base], id: ObjectId) -> Option<&Base> {
    bases.iter().find(|base| id.epoch.0 <= base.last_epoch)
}

impl Manifest {
    /// Whether the object `id` belongs to a base.
    pub fn is_base_object(&self, id: ObjectId) -> bool {
        find_base(&self.bases, id).is_some()
    }

    /// Returns the id of the volume that stores the object `id`.
    pub fn get_owner_id(&self, id: ObjectId) -> VolumeId {
        find_base(&self.bases, id).map_or(self.volume_id, |base| VolumeId(base.volume_id))
    }

    /// Returns the key of the object `id` inside the volume that stores it.
    pub fn format_object_key(&self, id: ObjectId) -> String {
        id.format_key(self.get_owner_id(id))
    }

    /// Returns the object for which [`Self::format_object_key`] returns exactly `key`.
    pub fn parse_object_key(&self, key: &str) -> Option<ObjectId> {
        crate::volume_objects::parse_data_key(key).filter(|id| self.format_object_key(*id) == key)
    }
}
