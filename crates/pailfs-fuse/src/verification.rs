//! Runs the recovery on an overlay before a write of stock DuckDB is applied, so that the mount
//! publishes no version that it cannot recover. See journal/bugs/mount-publishes-unrecoverable-versions.md.
//!
//! Invariants:
//!
//! - A checkpoint, a commit that changes the catalog, and a commit that names a table or a sequence
//!   which the recovery's catalog lacks, are refused unless the recovery opens the resulting files.
//! - They are not refused if it cannot open the present files either, as when a later DuckDB has
//!   written them. Such a database must accept the change that repairs it.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use pailfs_duckdb::file_names::{CHECKPOINT_WAL_SUFFIX, is_wal_of};
use pailfs_duckdb::wal::EntryName;
use pailfs_engine::FileId;
use pailfs_vfs::{BaseFile, Overlay, WritableDirectory};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::MutexGuard;

use crate::error::FuseResult;
use crate::{Mount, RECOVERY_TASK_NAME};

/// What the recovery does with an overlay.
#[derive(Serialize)]
pub enum OverlayAction {
    /// Replays the WAL, and checkpoints it.
    Recover,
    /// Replays the WAL, checks the indexes, and lists the catalog. This leaves the overlay unusable.
    Verify {
        /// Whether the checkpoint that a recovery makes must succeed too.
        needs_checkpoint: bool,
        /// Whether to fail if a column of `old_entries` has been cast with rounding.
        has_fractional_cast: bool,
        /// An index that these lack is also compared with rows of its table.
        old_entries: Option<Arc<HashSet<EntryName>>>,
    },
}

/// A database in an overlay.
pub struct OverlayRequest {
    /// The database and its WALs.
    pub overlay: Arc<Overlay>,
    /// The file name of the database.
    pub database: String,
    /// The name under which its writer had attached it, or empty if that is unknown.
    pub writer_alias: String,
    /// What to do with it.
    pub action: OverlayAction,
}

/// The entries of the catalog, or the error with which DuckDB rejects the files.
pub type OverlayOutcome = Result<Arc<HashSet<EntryName>>, String>;

/// Runs a request in the recovery's DuckDB. The error says why it has no outcome.
pub type OpenOverlay =
    Box<dyn Fn(OverlayRequest) -> BoxFuture<'static, Result<OverlayOutcome, String>> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Verifications {
    /// Held from a verification until its write is applied.
    lock: tokio::sync::Mutex<()>,
    /// The outcome for the present files of each database.
    outcomes: Mutex<HashMap<FileId, OverlayOutcome>>,
}

/// What a write completes.
#[derive(PartialEq, Eq)]
pub(crate) enum CompletedChange {
    Checkpoint,
    /// A commit that changes the catalog, with the alias of the WAL's last `ALTER TABLE`.
    CatalogCommit {
        alias: String,
        has_fractional_cast: bool,
    },
    /// A commit of rows and values for these tables and sequences.
    RowCommit(HashSet<EntryName>),
}

impl CompletedChange {
    fn needs_verification(&self, outcome: &OverlayOutcome) -> bool {
        match self {
            Self::RowCommit(names) => outcome.as_ref().is_ok_and(|known| !names.is_subset(known)),
            _ => true,
        }
    }
}

/// A write to the database `database_id` or to one of its WALs.
pub(crate) struct PendingWrite<'a> {
    pub directory: &'a Arc<WritableDirectory>,
    pub database_id: FileId,
    pub file_id: FileId,
    pub offset: u64,
    pub data: &'a [u8],
    pub change: CompletedChange,
}

impl Mount {
    /// Fails if `write` would leave files that cannot be recovered. The caller must apply the write
    /// before it drops the guard.
    pub(crate) async fn verify_write(
        &self,
        write: &PendingWrite<'_>,
    ) -> FuseResult<Option<MutexGuard<'_, ()>>> {
        let outcome = self.verifications.outcomes.lock().get(&write.database_id).cloned();
        if outcome.is_some_and(|outcome| !write.change.needs_verification(&outcome)) {
            return Ok(None);
        }
        let guard = self.verifications.lock.lock().await;
        write.directory.get_writer().check_failure().map_err(pailfs_vfs::Error::from)?;
        let database = write.directory.find_name(write.database_id).unwrap_or_default();
        let cause = match self.compare_recoveries(write, &database).await {
            Ok(None) => return Ok(Some(guard)),
            Ok(Some(error)) => format!(
                "a recovery, which first runs PAILFS_RECOVERY_SQL, could not open the result: {error}"
            ),
            Err(error) => format!("the mount cannot run the recovery that checks it: {error}"),
        };
        let noun =
            if write.change == CompletedChange::Checkpoint { "checkpoint of" } else { "commit to" };
        Err(self.refuse_use(&format!("a {noun} {database:?}, because {cause}")))
    }

    /// Returns the error that a recovery has with `write`, unless it also fails without it.
    async fn compare_recoveries(
        &self,
        write: &PendingWrite<'_>,
        database: &str,
    ) -> Result<Option<String>, String> {
        let PendingWrite { directory, database_id, change, .. } = write;
        let writer_alias = match change {
            CompletedChange::CatalogCommit { alias, .. } if !alias.is_empty() => alias.clone(),
            _ => self.find_writer_alias(directory, database).await,
        };
        let run_recovery = async |is_applied, needs_checkpoint, old_entries| {
            let overlay = self.build_overlay(write, database, is_applied);
            let overlay = Arc::new(overlay.map_err(|error| error.to_string())?);
            let has_fractional_cast =
                matches!(change, CompletedChange::CatalogCommit { has_fractional_cast: true, .. });
            let action =
                OverlayAction::Verify { needs_checkpoint, has_fractional_cast, old_entries };
            (self.config.open_overlay)(OverlayRequest {
                overlay,
                database: database.into(),
                writer_alias: writer_alias.clone(),
                action,
            })
            .await
        };
        let outcomes = &self.verifications.outcomes;
        let known_outcome = outcomes.lock().get(database_id).cloned();
        let old_outcome = match known_outcome {
            Some(outcome) => outcome,
            None => run_recovery(false, false, None).await?,
        };
        outcomes.lock().retain(|&file_id, _| directory.get_record(file_id).is_ok());
        self.record_verification(*database_id, database, old_outcome.clone());
        if !change.needs_verification(&old_outcome) {
            return Ok(None);
        }
        let needs_checkpoint = matches!(change, CompletedChange::CatalogCommit { .. });
        let mut outcome = run_recovery(true, needs_checkpoint, old_outcome.clone().ok()).await?;
        if let Err(error) = &outcome
            && old_outcome.is_ok()
            && run_recovery(false, needs_checkpoint, None).await?.is_ok()
        {
            return Ok(Some(error.clone()));
        }
        // DuckDB has resolved these names, although it lists them differently.
        if let (Ok(entries), CompletedChange::RowCommit(names)) = (&mut outcome, change) {
            Arc::make_mut(entries).extend(names.iter().cloned());
        }
        self.record_verification(*database_id, database, outcome);
        // The checkpoint lacks the commits that have overlapped it.
        if *change == CompletedChange::Checkpoint
            && directory.find_file(&format!("{database}{CHECKPOINT_WAL_SUFFIX}")).is_ok()
        {
            outcomes.lock().remove(database_id);
        }
        Ok(None)
    }

    fn record_verification(&self, database_id: FileId, database: &str, outcome: OverlayOutcome) {
        let result = outcome.as_ref().map_err(|error| {
            format!(
                "a recovery cannot open {database:?}, so its changes are not checked, and no writer \
                 could open it after a crash: {error}"
            )
        });
        self.get_volume().record_outcome(RECOVERY_TASK_NAME, &result);
        self.verifications.outcomes.lock().insert(database_id, outcome);
    }

    /// Returns the files that a recovery would find before `write`, or with `is_applied` after it.
    fn build_overlay(
        &self,
        write: &PendingWrite<'_>,
        database: &str,
        is_applied: bool,
    ) -> std::io::Result<Overlay> {
        let overlay = Overlay::new(self.config.spill_directory.clone());
        let has_wal = !is_applied || write.change != CompletedChange::Checkpoint;
        for (name, record) in write.directory.list_files() {
            if name == database || has_wal && is_wal_of(&name, database) {
                let base = write.directory.open_file(record.id).map_err(std::io::Error::other)?;
                let file = overlay.insert_file(&name, Some(BaseFile::Writable(base)))?;
                if is_applied && record.id == write.file_id {
                    file.write_at(write.offset, write.data)?;
                }
            }
        }
        Ok(overlay)
    }
}
