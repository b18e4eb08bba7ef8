//! Stops DuckDB 1.4 to 2.0.0 before it can write a checkpoint that loses index entries.
//!
//! Those releases buffer a replayed WAL's changes to a `CREATE INDEX` index, and can write the
//! next checkpoint without them. Every checkpoint syncs before it writes its header, so the first
//! sync after a replay decides. A refusal fails the writer, because the WAL may already end in a
//! checkpoint marker that must not be published. See journal/duckdb-versions.md.

use std::sync::Arc;

use bytes::Bytes;
use fuser::FileHandle;
use memchr::memmem;
use pailfs_engine::Error;
use pailfs_vfs::WritableDirectory;
use pailfs_vfs::duckdb::{WAL_INDEX_ENTRY_PREFIX, has_secondary_index, is_database_header};

use crate::duckdb_release::identify_affected_release;
use crate::error::FuseResult;
use crate::wal_replay::WriteHandle;
use crate::{Mount, Role};

const WAL_SEARCH_BYTES: usize = 1 << 20;

impl Mount {
    /// Fails the writer if a DuckDB that may be affected syncs after a replay that can involve an
    /// index.
    pub(crate) async fn check_sync(
        &self,
        number: FileHandle,
        is_data_only: bool,
        thread_id: u32,
    ) -> FuseResult<()> {
        let (Role::Writer(directory), Some((database_number, mut database))) =
            (self.get_role(), self.replays.find_replay(number))
        else {
            return Ok(());
        };
        // DuckDB unlinks a WAL that the last checkpoint covers, and does not replay it.
        database.replayed_wals.retain(|wal| directory.find_name(wal.id).is_some());
        if !database.replayed_wals.is_empty()
            && let Some(description) = self.describe_unsafe_client(is_data_only, thread_id).await
            && find_secondary_index(directory, &database).await != Some(false)
        {
            let error = Error::InvalidArgument(format!(
                "refused a write to {:?} after a WAL replay, because DuckDB before 2.0.1 can lose \
                 index entries then, and the database has a CREATE INDEX index or is encrypted; \
                 committed data is intact; {description}",
                database.file_name
            ));
            return Err(pailfs_vfs::Error::from(directory.get_writer().fail(error)).into());
        }
        self.replays.clear_replay(database_number);
        Ok(())
    }

    /// Returns the client's release and the remedy, unless it is known to keep index entries.
    async fn describe_unsafe_client(&self, is_data_only: bool, thread_id: u32) -> Option<String> {
        match identify_affected_release(is_data_only, thread_id).await {
            Ok(release) => Some(format!(
                "the client is DuckDB {}; mount again, and run CHECKPOINT with DuckDB 2.0.1 or later",
                release?
            )),
            Err(_) if self.config.allow_unidentified_duckdb => None,
            Err(error) => Some(format!(
                "the client's release cannot be read from /proc/{thread_id}: {error}; mount again \
                 as the client's user and in its PID namespace, or with \
                 --allow-unidentified-duckdb if the client is DuckDB 2.0.1 or later"
            )),
        }
    }
}

/// Whether the catalog or a replayed WAL has a `CREATE INDEX` index, or `None` if that is unknown.
async fn find_secondary_index(
    directory: &Arc<WritableDirectory>,
    database: &WriteHandle,
) -> Option<bool> {
    let read_range = async |file_id, offset, length| {
        let file = directory.open_file(file_id).ok()?;
        Some(Bytes::from(file.read_at(offset, length).await.ok()?.concat()))
    };
    let grid = directory.get_record(database.file_id).ok()?.grid;
    let header = read_range(database.file_id, 0, grid.header_bytes as usize).await?;
    if !is_database_header(&header) {
        return Some(false);
    }
    let read_block = |block: u64| {
        let offset = grid.get_chunk_range(block + 1).start;
        read_range(database.file_id, offset, grid.chunk_bytes as usize)
    };
    if has_secondary_index(&header, grid.chunk_bytes.into(), read_block).await? {
        return Some(true);
    }
    for wal in &database.replayed_wals {
        for offset in (0..wal.size).step_by(WAL_SEARCH_BYTES) {
            let window_bytes = WAL_SEARCH_BYTES + WAL_INDEX_ENTRY_PREFIX.len();
            let length = window_bytes.min((wal.size - offset) as usize);
            let content = read_range(wal.id, offset, length).await?;
            if memmem::find(&content, &WAL_INDEX_ENTRY_PREFIX).is_some() {
                return Some(true);
            }
        }
    }
    Some(false)
}
