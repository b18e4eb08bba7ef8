//! Identifiers and counters.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

macro_rules! define_number {
    ($(#[$attribute:meta])* $name:ident, $format:literal) => {
        #[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        $(#[$attribute])*
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&format!($format, self.0))
            }
        }
    };
}

define_number! {
    /// Counts manifests, from 1.
    Version, "{}"
}
define_number! {
    /// Counts writers, from 1.
    Epoch, "{}"
}
define_number! {
    /// Groups chunks. The engine gives it no other meaning.
    FileId, "{}"
}
define_number! {
    /// Drawn at random when a volume is created.
    VolumeId, "{:016x}"
}
define_number! {
    /// Seeds the hashes of a volume's chunks and tables. A copy of a volume has the same one.
    HashSeed, "{:016x}"
}
define_number! {
    /// Drawn at random when a writer opens. Only this proves ownership: two writers can both
    /// try the same epoch.
    WriterId, "{:016x}"
}

/// The key of a chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkKey {
    /// The file that the chunk belongs to.
    pub file_id: FileId,
    /// The position among the chunks of that file.
    pub index: u64,
}

impl ChunkKey {
    /// Returns the range from this key to the last possible key of its file.
    pub(crate) fn get_range_to_file_end(self) -> RangeInclusive<Self> {
        self..=Self { index: u64::MAX, ..self }
    }
}

/// What an immutable object holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ObjectKind {
    /// Chunks.
    Log,
    /// Sorted index entries.
    Table,
}

/// The identity of an immutable object. No id is used twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    /// The epoch of the writer that created the object.
    pub epoch: Epoch,
    /// That writer.
    pub writer_id: WriterId,
    /// Counts that writer's objects, from 0 unless it has replaced a lost manifest.
    pub counter: u64,
    /// What the object holds.
    pub kind: ObjectKind,
}
