//! Stops DuckDB 1.4 to 2.0.0 before it can write a checkpoint that loses index entries.
//!
//! Those releases buffer a replayed WAL's changes to a `CREATE INDEX` index, and can write the
//! next checkpoint without them. 2.0.0 can be configured never to sync, so it is refused at its
//! first write after a replay. 1.x is recognized only by its first sync, which precedes the header
//! of every checkpoint. A refusal fails the writer, because the WAL may then end in a checkpoint
//! marker that must not be published. See journal/duckdb-versions.md.

use std::sync::Arc;

use bytes::Bytes;
use fuser::FileHandle;
use memchr::memmem;
use pailfs_duckdb::database_file::{
    WAL_INDEX_ENTRY_PREFIX, has_secondary_index, is_database_header,
};
use pailfs_engine::Error;
use pailfs_vfs::WritableDirectory;

use crate::duckdb_release::is_duckdb_2_0_0;
use crate::error::FuseResult;
use crate::wal_replay::WriteHandle;
use crate::{Mount, Role};

const WAL_SEARCH_BYTES: usize = 1 << 20;

impl Mount {
    /// Fails the writer if DuckDB 2.0.0, or a client of an unknown release, writes after a replay
    /// that can involve an index. The kernel keeps `thread_id` alive until the request is answered.
    pub(crate) async fn check_write(
        &self,
        handle_id: FileHandle,
        thread_id: u32,
    ) -> FuseResult<()> {
        let Some((_, database)) = self.replays.find_replay(handle_id) else { return Ok(()) };
        let check = || self.refuse_if_affected(&database, self.describe_unsafe_client(thread_id));
        database.release_check.get_or_try_init(check).await.copied()
    }

    /// Like [`Self::check_write`], and also refuses DuckDB 1.x. It calls only `fsync`, and 2.0 only
    /// `fdatasync`.
    pub(crate) async fn check_sync(
        &self,
        handle_id: FileHandle,
        is_data_only: bool,
        thread_id: u32,
    ) -> FuseResult<()> {
        let Some((database_handle_id, database)) = self.replays.find_replay(handle_id) else {
            return Ok(());
        };
        if is_data_only {
            self.check_write(handle_id, thread_id).await?;
        } else {
            self.refuse_if_affected(&database, async { Some(describe_release("1.x")) }).await?;
        }
        self.replays.clear_replay(database_handle_id);
        Ok(())
    }

    /// Fails the writer if `describe_client` has a result and the replay can involve an index.
    async fn refuse_if_affected(
        &self,
        database: &WriteHandle,
        describe_client: impl Future<Output = Option<String>>,
    ) -> FuseResult<()> {
        let Role::Writer(directory) = self.get_role() else { return Ok(()) };
        let mut database = database.clone();
        // DuckDB unlinks a WAL that the last checkpoint covers, and does not replay it.
        database.replayed_wals.retain(|wal| directory.find_name(wal.id).is_some());
        if !database.replayed_wals.is_empty()
            && let Some(description) = describe_client.await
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
        Ok(())
    }

    /// Returns the client's release and the remedy, if it is or may be DuckDB 2.0.0.
    async fn describe_unsafe_client(&self, thread_id: u32) -> Option<String> {
        match is_duckdb_2_0_0(thread_id).await {
            Ok(is_affected) => is_affected.then(|| describe_release("2.0.0")),
            Err(_) if self.config.allow_unidentified_duckdb => None,
            Err(error) => Some(format!(
                "the client's release cannot be read from /proc/{thread_id}: {error}; mount again \
                 as the client's user and in its PID namespace, or with \
                 --allow-unidentified-duckdb if the client is DuckDB 2.0.1 or later"
            )),
        }
    }
}

fn describe_release(release: &str) -> String {
    format!(
        "the client is DuckDB {release}; mount again, and run CHECKPOINT with DuckDB 2.0.1 or later"
    )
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
