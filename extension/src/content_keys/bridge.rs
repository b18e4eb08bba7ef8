//! The functions of [`pailfs_duckdb::zones::ContentKeys`] that C++ calls.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{CheckpointKeys, get_checkpoint_keys};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// An `Option<pailfs_duckdb::reuse::Key>`.
    struct OptionalKey {
        is_present: bool,
        high: u64,
        low: u64,
    }

    extern "C++" {
        include!("pailfs-extension/src/bridge.rs.h");

        type CheckpointZones = crate::zones::CheckpointZones;
        type Directory = crate::files::Directory;
    }

    extern "Rust" {
        type CheckpointKeys;
        fn get_checkpoint_keys(zones: &CheckpointZones, block_bytes: u32) -> Box<CheckpointKeys>;
        fn is_available(&self) -> bool;
        fn preload_digests(&self, block_count: u64, files: &Directory);
        fn find_key(&self, pointer: [u64; 3]) -> OptionalKey;
        fn add_column(
            &self,
            pointer: [u64; 3],
            segments: &[u8],
            block_ids: &[u64],
            files: &Directory,
        ) -> OptionalKey;
        /// Returns the blocks that have been read from `files` since the last call.
        fn take_read_blocks(&self, files: &Directory) -> Vec<u64>;
        /// Returns the indexes of those `block_ids` that have the same content in both checkpoints.
        /// Each must hold data of both.
        fn list_equal_blocks(
            &self,
            files: &Directory,
            other: &CheckpointKeys,
            other_files: &Directory,
            block_ids: &[u64],
        ) -> Vec<usize>;
    }
}

// SAFETY: The main bridge declares this type under the same name, and C++ only refers to it.
unsafe impl cxx::ExternType for crate::zones::CheckpointZones {
    type Id = cxx::type_id!("pailfs::CheckpointZones");
    type Kind = cxx::kind::Opaque;
}

// SAFETY: As above.
unsafe impl cxx::ExternType for crate::files::Directory {
    type Id = cxx::type_id!("pailfs::Directory");
    type Kind = cxx::kind::Opaque;
}
