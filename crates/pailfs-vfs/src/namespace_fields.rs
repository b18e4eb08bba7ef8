//! The namespace's encoding in format 2. A tag is never reused, and never changes its type.

use std::collections::BTreeMap;

use pailfs_engine::format::{TaggedRecord, decode_value, encode_value};
use pailfs_engine::{FileId, Result};
use prost::Message;

use crate::{FileRecord, Grid, Namespace, PrefetchHints};

#[derive(Message)]
pub(crate) struct NamespaceFields {
    #[prost(uint64, tag = "1")]
    next_file_id: u64,
    #[prost(btree_map = "string, message", tag = "2")]
    files: BTreeMap<String, FileFields>,
    #[prost(uint64, repeated, tag = "3")]
    unlinked_files: Vec<u64>,
    #[prost(btree_map = "uint64, message", tag = "4")]
    hints: BTreeMap<u64, HintFields>,
    #[prost(uint64, repeated, tag = "5")]
    source_versions: Vec<u64>,
    #[prost(fixed64, optional, tag = "45")]
    published_branch_id: Option<u64>,
    #[prost(uint64, repeated, tag = "46")]
    source_first_versions: Vec<u64>,
}

impl TaggedRecord for NamespaceFields {
    const RECORD_MAGIC: &[u8; 8] = b"pailfsNS";
}

#[derive(PartialEq, Message)]
struct FileFields {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(uint64, tag = "2")]
    revision: u64,
    #[prost(uint64, tag = "3")]
    size: u64,
    #[prost(uint32, tag = "4")]
    header_bytes: u32,
    #[prost(uint32, tag = "5")]
    chunk_bytes: u32,
    #[prost(fixed64, tag = "6")]
    modified_at: u64,
}

/// Each field is a positional `ChunkList`.
#[derive(PartialEq, Message)]
struct HintFields {
    #[prost(bytes = "vec", tag = "1")]
    metadata: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    read: Vec<u8>,
    #[prost(bytes = "vec", tag = "3")]
    written: Vec<u8>,
}

impl NamespaceFields {
    pub fn new(namespace: &Namespace) -> Self {
        let files = namespace.files.iter().map(|(name, file)| {
            let FileRecord { id: FileId(id), revision, size, grid, modified_at } = *file;
            let Grid { header_bytes, chunk_bytes } = grid;
            let fields = FileFields { id, revision, size, header_bytes, chunk_bytes, modified_at };
            (name.clone(), fields)
        });
        let hints = namespace.hints.iter().map(|(file_id, hints)| {
            let [metadata, read, written] =
                [&hints.metadata, &hints.read, &hints.written].map(encode_value);
            (file_id.0, HintFields { metadata, read, written })
        });
        Self {
            next_file_id: namespace.next_file_id,
            files: files.collect(),
            unlinked_files: namespace.unlinked_files.iter().map(|file_id| file_id.0).collect(),
            hints: hints.collect(),
            source_versions: namespace.source_versions.clone(),
            source_first_versions: namespace.source_first_versions.clone(),
            published_branch_id: namespace.published_branch_id,
        }
    }

    /// Errors name the object `key`.
    pub fn into_namespace(self, key: &str) -> Result<Namespace> {
        let files = self.files.into_iter().map(|(name, fields)| {
            let FileFields { id, revision, size, header_bytes, chunk_bytes, modified_at } = fields;
            let grid = Grid { header_bytes, chunk_bytes };
            (name, FileRecord { id: FileId(id), revision, size, grid, modified_at })
        });
        let hints = self.hints.into_iter().map(|(file_id, fields)| {
            let hints = PrefetchHints {
                metadata: decode_value(key, &fields.metadata)?,
                read: decode_value(key, &fields.read)?,
                written: decode_value(key, &fields.written)?,
            };
            Ok((FileId(file_id), hints))
        });
        Ok(Namespace {
            next_file_id: self.next_file_id,
            files: files.collect(),
            unlinked_files: self.unlinked_files.into_iter().map(FileId).collect(),
            hints: hints.collect::<Result<_>>()?,
            source_versions: self.source_versions,
            source_first_versions: self.source_first_versions,
            published_branch_id: self.published_branch_id,
        })
    }
}
