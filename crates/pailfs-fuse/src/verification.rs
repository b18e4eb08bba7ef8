//! Runs the recovery on an overlay before a write of stock DuckDB is applied, so that the mount
//! publishes no version that it cannot recover. See journal/bugs/mount-publishes-unrecoverable-versions.md.
//!
//! Invariants:
//!
//! - A checkpoint, a commit that changes the catalog, and a commit that names a table or a sequence
//!   which the recovery's catalog lacks, are refused unless the recovery opens the resulting files.
//! - They are not refused if it cannot open the present files either, as when a later DuckDB has
//!   written them. Such a database must accept the change that repairs it.
//! - A commit whose replay is exact only for some stored values is refused for the others.
//! - A checkpoint is refused if it lacks the fields of a struct that the WAL appends behind NULLs.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use pailfs_duckdb::file_names::{CHECKPOINT_WAL_SUFFIX, is_wal_of};
use pailfs_duckdb::wal::{COMMIT_ENTRY, EntryName, NestedLoad, Omissions, OmittedValues};
use pailfs_engine::FileId;
use pailfs_vfs::{BaseFile, Overlay, WritableDirectory};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::MutexGuard;

use crate::error::FuseResult;
use crate::{Mount, RECOVERY_TASK_NAME};

/// Each error of `check_window_arguments` in recovery.py has this text.
const WINDOW_ERROR_ADVICE: &str = "write with DuckDB 2.0.1";

/// What the recovery does with an overlay.
#[derive(Serialize)]
pub enum OverlayAction {
    /// Replays the WAL, and checkpoints it.
    Recover,
    /// Replays the WAL, checks the indexes, and lists the catalog. This leaves the overlay unusable.
    Verify {
        /// Whether the checkpoint that a recovery makes must succeed too.
        needs_checkpoint: bool,
        /// An index that these lack is also compared with rows of its table.
        old_entries: Option<Arc<HashSet<EntryName>>>,
        /// Whether the arguments of `lag` and `lead` are compared with those in `old_entries`.
        can_be_duckdb_2_0_0: bool,
    },
    /// Replays the WAL, and fails if releases cast a stored value differently.
    CheckCasts {
        /// The catalog after the casts.
        new_entries: Arc<HashSet<EntryName>>,
    },
    /// Replays the WAL, and fails if a row is NULL.
    CheckOmittedValues {
        /// The rows.
        columns: Vec<OmittedValues>,
    },
    /// Replays the WAL, and fails if a loaded struct has only NULL fields.
    CheckLoadedStructs {
        /// The tables and their rows.
        loads: Vec<NestedLoad>,
    },
    /// Lists the last row id of each table that has a struct.
    FindLastRowIds {},
    /// Replays the WAL, and lists the first values that it appends behind NULL structs.
    FindAppendedStructs {
        /// The result of [`Self::FindLastRowIds`] for the checkpoint.
        last_row_ids: Arc<HashSet<EntryName>>,
        /// The tables of that checkpoint that the WAL drops.
        dropped_tables: HashSet<EntryName>,
        /// The names that the WAL gives to renamed tables.
        renamed_tables: HashSet<String>,
        /// Whether the WAL has an `ALTER`, or drops an index in a storage format before 2.0.
        has_alter: bool,
        /// Whether a failed commit or a bulk load can have left a stored row group open for appends,
        /// even in a database without an index.
        can_extend_row_group: bool,
        /// Whether the client can be DuckDB 2.0.0, whose failed commits can leave no byte.
        can_be_duckdb_2_0_0: bool,
    },
    /// Lists the values that the checkpoint has with other fields.
    FindChangedStructs {
        /// The result of [`Self::FindAppendedStructs`].
        structs: Arc<HashSet<EntryName>>,
    },
    /// Replays the WAL, and returns a value that a merge of row groups can have changed.
    FindLostStructs {
        /// The result of [`Self::FindChangedStructs`].
        structs: Arc<HashSet<EntryName>>,
        /// Whether the client can have stored row groups that the replay lacks.
        has_nested_load: bool,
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
        dropped_tables: HashSet<EntryName>,
    },
    /// A commit of rows and values for these tables and sequences.
    RowCommit(HashSet<EntryName>),
}

impl CompletedChange {
    /// A table that takes the name of a dropped one must be checked as a new one.
    fn remove_dropped_tables(
        &self,
        mut entries: Arc<HashSet<EntryName>>,
    ) -> Arc<HashSet<EntryName>> {
        if let Self::CatalogCommit { dropped_tables, .. } = self {
            Arc::make_mut(&mut entries).retain(|entry| !dropped_tables.contains(entry));
        }
        entries
    }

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
    pub omitted_values: Omissions,
}

impl Mount {
    /// Fails if `write` would leave files that cannot be recovered. The caller must apply the write
    /// before it drops the guard.
    pub(crate) async fn verify_write(
        &self,
        write: &PendingWrite<'_>,
    ) -> FuseResult<Option<MutexGuard<'_, ()>>> {
        let outcome = self.verifications.outcomes.lock().get(&write.database_id).cloned();
        if write.omitted_values == Omissions::default()
            && outcome.is_some_and(|outcome| !write.change.needs_verification(&outcome))
        {
            return Ok(None);
        }
        let guard = self.verifications.lock.lock().await;
        write.directory.get_writer().check_failure().map_err(pailfs_vfs::Error::from)?;
        let database = write.directory.find_name(write.database_id).unwrap_or_default();
        let mut result = match write.change {
            CompletedChange::Checkpoint => self.check_appended_structs(write, &database).await,
            _ => self.check_omitted_values(write, &database).await,
        };
        if result == Ok(None) {
            result = self.compare_recoveries(write, &database).await;
        }
        let cause = match result {
            Ok(None) => return Ok(Some(guard)),
            Ok(Some(cause)) => cause,
            Err(error) => format!("the mount cannot run the recovery that checks it: {error}"),
        };
        let noun =
            if write.change == CompletedChange::Checkpoint { "checkpoint of" } else { "commit to" };
        Err(self.refuse_use(&format!("a {noun} {database:?}, because {cause}")))
    }

    /// Returns the cause of a refusal, if `write` completes a checkpoint that lacks the fields of a
    /// committed struct. See journal/bugs/checkpoint-on-a-mount-loses-struct-fields.md.
    async fn check_appended_structs(
        &self,
        write: &PendingWrite<'_>,
        database: &str,
    ) -> Result<Option<String>, String> {
        let wal = self.inspect_main_wal(write.directory, database).await;
        let Some(wal) = wal.filter(|wal| wal.has_nested_insert) else { return Ok(None) };
        let find_structs = async |is_applied, has_wal, action| {
            let overlay = self.build_overlay(write, database, is_applied, has_wal);
            let request = OverlayRequest {
                overlay: Arc::new(overlay.map_err(|error| error.to_string())?),
                database: database.into(),
                writer_alias: wal.writer_alias.clone(),
                action,
            };
            // `compare_recoveries` reports files that cannot be opened.
            (self.config.open_overlay)(request).await.map(Result::unwrap_or_default)
        };
        let action = OverlayAction::FindAppendedStructs {
            last_row_ids: find_structs(false, false, OverlayAction::FindLastRowIds {}).await?,
            dropped_tables: wal.dropped_tables.clone(),
            renamed_tables: wal.renamed_tables.clone(),
            has_alter: wal.has_alter,
            can_extend_row_group: wal.has_drop
                || wal.has_nested_load
                || self.guarded_handles.has_refused_commit(write.database_id),
            can_be_duckdb_2_0_0: self.guarded_handles.can_be_duckdb_2_0_0(write.database_id).await,
        };
        let mut structs = find_structs(false, true, action).await?;
        if !structs.is_empty() {
            let action = OverlayAction::FindChangedStructs { structs };
            structs = find_structs(true, false, action).await?;
        }
        if !structs.is_empty() {
            let has_nested_load = wal.has_nested_load;
            let action = OverlayAction::FindLostStructs { structs, has_nested_load };
            structs = find_structs(false, true, action).await?;
        }
        Ok(structs.iter().next().map(|EntryName(_, path, _)| {
            format!(
                "it lacks the fields of a committed struct in {:?}; open the database again, which \
                 recovers them",
                path.join(".")
            )
        }))
    }

    /// Returns the cause of a refusal, if `write` completes a commit that lacks a value.
    async fn check_omitted_values(
        &self,
        write: &PendingWrite<'_>,
        database: &str,
    ) -> Result<Option<String>, String> {
        // With `wal_length`, the action sees a WAL that ends a commit there.
        let run_action = async |wal_length: Option<u64>, action| {
            let overlay = self.build_overlay(write, database, true, true).and_then(|overlay| {
                let name = write.directory.find_name(write.file_id);
                if let Some((wal, length)) =
                    name.and_then(|name| overlay.find_file(&name)).zip(wal_length)
                {
                    wal.set_size(length)?;
                    wal.write_at(length, COMMIT_ENTRY)?;
                }
                Ok(overlay)
            });
            (self.config.open_overlay)(OverlayRequest {
                overlay: Arc::new(overlay.map_err(|error| error.to_string())?),
                database: database.into(),
                writer_alias: self.find_writer_alias(write.directory, database).await,
                action,
            })
            .await
        };
        let Omissions { updates, loads, .. } = &write.omitted_values;
        for (&length, columns) in updates {
            let action = OverlayAction::CheckOmittedValues { columns: columns.clone() };
            if let Err(cause) = run_action(Some(length), action).await? {
                return Ok(Some(format!("{cause}; run CHECKPOINT, and repeat the transaction")));
            }
        }
        if !loads.is_empty()
            && let action = (OverlayAction::CheckLoadedStructs { loads: loads.clone() })
            && let Err(cause) = run_action(None, action).await?
        {
            return Ok(Some(format!("{cause}; commit the bulk load before any other change")));
        }
        Ok(None)
    }

    /// Returns the cause of a refusal, if a recovery is right without `write` but not with it.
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
        let run_action = async |is_applied: bool, action| {
            let has_wal = !is_applied || *change != CompletedChange::Checkpoint;
            let overlay = self.build_overlay(write, database, is_applied, has_wal);
            let overlay = Arc::new(overlay.map_err(|error| error.to_string())?);
            (self.config.open_overlay)(OverlayRequest {
                overlay,
                database: database.into(),
                writer_alias: writer_alias.clone(),
                action,
            })
            .await
        };
        let run_recovery = |is_applied, needs_checkpoint, old_entries| {
            let action =
                OverlayAction::Verify { needs_checkpoint, old_entries, can_be_duckdb_2_0_0: true };
            run_action(is_applied, action)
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
        let old_entries = old_outcome.clone().ok().map(|own| change.remove_dropped_tables(own));
        let mut outcome = run_recovery(true, needs_checkpoint, old_entries.clone()).await?;
        if outcome.as_ref().is_err_and(|error| error.contains(WINDOW_ERROR_ADVICE))
            && !self.guarded_handles.can_be_duckdb_2_0_0(*database_id).await
        {
            let can_be_duckdb_2_0_0 = false;
            let action =
                OverlayAction::Verify { needs_checkpoint, old_entries, can_be_duckdb_2_0_0 };
            outcome = run_action(true, action).await?;
        }
        if let Err(error) = &outcome
            && old_outcome.is_ok()
            && run_recovery(false, needs_checkpoint, None).await?.is_ok()
        {
            return Ok(Some(format!(
                "a recovery, which first runs PAILFS_RECOVERY_SQL, could not open the result: {error}"
            )));
        }
        if let CompletedChange::CatalogCommit { has_fractional_cast: true, .. } = change
            && let (Ok(_), Ok(new_entries)) = (old_outcome, outcome.clone())
            && let Err(cause) = run_action(false, OverlayAction::CheckCasts { new_entries }).await?
        {
            return Ok(Some(format!("{cause}; commit it by a checkpoint")));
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

    /// Returns `database` before `write`, or with `is_applied` after it, and with `has_wal` its WALs.
    fn build_overlay(
        &self,
        write: &PendingWrite<'_>,
        database: &str,
        is_applied: bool,
        has_wal: bool,
    ) -> std::io::Result<Overlay> {
        let overlay = Overlay::new(self.config.spill_directory.clone());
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
