//! Shows a reader's database with its WAL applied, if stock DuckDB could replay that WAL wrongly.
//! That holds for every WAL of a database that DuckDB 1.x can open.
//! See journal/bugs/reader-mount-refuses-most-versions.md and duckdb-1-reader-ignores-commits.md.
//!
//! Invariants:
//!
//! - The first lookup of a database or of its WALs in a snapshot decides how they are shown, so a
//!   snapshot's files never change.
//! - If DuckDB rejects them or is not installed, they are shown as they are stored, and
//!   `replay_guard` refuses the replay. Any other error decides nothing, and fails the lookup.
//! - They are also shown as stored if an outage delays a recovery that only DuckDB 1.x needs, and
//!   the mount has had no such client. See journal/bugs/applied-wals-of-a-reader-mount.md.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use pailfs_duckdb::file_names::{CHECKPOINT_WAL_SUFFIX, WAL_SUFFIX, is_wal_of, strip_wal_suffix};
use pailfs_duckdb::wal::Replayer;
use pailfs_engine::{FileId, Version};
use pailfs_vfs::{BaseFile, FileRecord, Overlay, OverlayFile, SnapshotDirectory, SnapshotSet};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::error::FuseResult;
use crate::handles::Handle;
use crate::inodes::{DataDirectory, Node};
use crate::wal_recovery::SKIPPED_CHECKPOINT_MESSAGE;
use crate::{Mount, OverlayAction, OverlayRequest, Role};

const RELEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Holds the checkpointed database, or `None` if the stored files are shown.
type Decision = Arc<OnceCell<Option<Arc<OverlayFile>>>>;

#[derive(Default)]
pub(crate) struct RecoveredSnapshots(Arc<Mutex<HashMap<(Version, FileId), Decision>>>);

impl RecoveredSnapshots {
    /// Returns the content that is shown instead of that of `file_id` in `version`.
    pub fn find_file(&self, version: Version, file_id: FileId) -> Option<Arc<OverlayFile>> {
        self.0.lock().get(&(version, file_id))?.get()?.clone()
    }

    /// Returns the files of `snapshot`, as they are shown.
    pub fn list_files(&self, snapshot: &SnapshotDirectory) -> Vec<(String, FileRecord)> {
        let files = &snapshot.namespace.files;
        let find_recovered = |name: &str| self.find_file(snapshot.version, files.get(name)?.id);
        let show_file = |(name, record): (&String, &FileRecord)| {
            let mut record = *record;
            if let Some(file) = find_recovered(name) {
                let wals = files.iter().filter(|(other, _)| is_wal_of(other, name));
                let times = wals.map(|(_, wal)| wal.modified_at);
                (record.size, record.modified_at) =
                    (file.get_size(), times.fold(record.modified_at, u64::max));
            }
            let is_applied_wal = strip_wal_suffix(name).and_then(find_recovered).is_some();
            (!is_applied_wal).then(|| (name.clone(), record))
        };
        files.iter().filter_map(show_file).collect()
    }

    /// A decision, with its disk space, is freed after its snapshot.
    fn get_decision(&self, snapshot: &Arc<SnapshotDirectory>, file_id: FileId) -> Decision {
        let (key, decisions) = ((snapshot.version, file_id), self.0.clone());
        let snapshot = Arc::downgrade(snapshot);
        let create_decision = || {
            tokio::spawn(async move {
                while snapshot.strong_count() > 0 {
                    tokio::time::sleep(RELEASE_CHECK_INTERVAL).await;
                }
                decisions.lock().remove(&key);
            });
            Decision::default()
        };
        self.0.lock().entry(key).or_insert_with(create_decision).clone()
    }
}

impl Mount {
    /// Decides how `parent` shows the file `name`, or with `None` all files, if it is a snapshot.
    pub(crate) async fn prepare_snapshot(
        &self,
        parent: Node,
        name: Option<&str>,
    ) -> FuseResult<()> {
        let (Node::Directory(DataDirectory::Snapshot(version)), Role::Reader(snapshots), false) =
            (parent, self.get_role(), self.config.accepts_duckdb_faults)
        else {
            return Ok(());
        };
        let Ok(snapshot) = snapshots.get_snapshot(version) else { return Ok(()) };
        self.snapshot_links.record_shown_version(version);
        let files = &snapshot.namespace.files;
        for (database, record) in files {
            if name.is_none_or(|name| name == database || is_wal_of(name, database))
                && files.contains_key(&format!("{database}{WAL_SUFFIX}"))
            {
                let decision = self.recovered_snapshots.get_decision(&snapshot, record.id);
                decision
                    .get_or_try_init(|| self.recover_if_needed(snapshots, &snapshot, database))
                    .await?;
            }
        }
        Ok(())
    }

    async fn recover_if_needed(
        &self,
        snapshots: &SnapshotSet,
        snapshot: &Arc<SnapshotDirectory>,
        database: &str,
    ) -> FuseResult<Option<Arc<OverlayFile>>> {
        let (mut is_needed, mut has_hazard, mut writer_alias) = (false, false, String::new());
        let database_file = Handle::Snapshot(snapshot.namespace.files[database], snapshot.clone());
        for suffix in [WAL_SUFFIX, CHECKPOINT_WAL_SUFFIX] {
            let Some(record) = snapshot.namespace.files.get(&format!("{database}{suffix}")) else {
                continue;
            };
            let file = Handle::Snapshot(*record, snapshot.clone());
            let stock = Replayer::Stock { is_checkpoint_wal: suffix == CHECKPOINT_WAL_SUFFIX };
            let (inspector, hazard) = self.inspect_wal(&file, record.size, stock).await?;
            if hazard.is_some()
                || !inspector.is_uncommitted && self.is_readable_by_duckdb_1(&database_file).await?
            {
                let (inspector, None) =
                    self.inspect_wal(&file, record.size, Replayer::Extension).await?
                else {
                    return Ok(None);
                };
                is_needed = true;
                has_hazard |= hazard.is_some();
                if writer_alias.is_empty() {
                    writer_alias = inspector.writer_alias;
                }
            }
        }
        if !is_needed {
            return Ok(None);
        }
        let recovery = self.recover_snapshot(snapshot, database, writer_alias);
        // Its checkpoint reads whole columns, whose blocks no client need have cached.
        let is_dispensable = || {
            !has_hazard
                && !self.read_handles.has_seen_duckdb_1()
                && snapshots.get_reader().has_outage()
        };
        let wait_until_dispensable = async {
            while !is_dispensable() {
                tokio::time::sleep(OUTAGE_CHECK_INTERVAL).await;
            }
        };
        let result = tokio::select! {
            biased;
            () = wait_until_dispensable => {
                tracing::warn!(database, "a WAL is not applied, because the store is unreachable");
                Ok(None)
            }
            result = self.snapshot_links.run_recovery(snapshots, snapshot.version, recovery) => result,
        };
        result.map_err(|cause| {
            self.report_refusal(format!("the mount cannot apply the WAL of {database:?}: {cause}"));
            Errno::EIO.into()
        })
    }

    async fn recover_snapshot(
        &self,
        snapshot: &Arc<SnapshotDirectory>,
        database: &str,
        writer_alias: String,
    ) -> Result<Option<Arc<OverlayFile>>, String> {
        let overlay = Arc::new(Overlay::new(self.config.spill_directory.clone()));
        for (name, record) in &snapshot.namespace.files {
            if name == database || is_wal_of(name, database) {
                let base = BaseFile::Snapshot(*record, Arc::downgrade(snapshot));
                overlay.insert_file(name, Some(base)).map_err(|error| error.to_string())?;
            }
        }
        let request = OverlayRequest {
            overlay: overlay.clone(),
            database: database.to_owned(),
            writer_alias,
            action: OverlayAction::Recover,
        };
        let outcome = (self.config.open_overlay)(request).await?;
        let wal = overlay.find_file(&format!("{database}{WAL_SUFFIX}"));
        if outcome.is_err() || wal.is_some_and(|wal| wal.get_size() > 0) {
            let cause = outcome.as_ref().err().map_or(SKIPPED_CHECKPOINT_MESSAGE, String::as_str);
            tracing::warn!(database, cause, "cannot apply a WAL");
            return Ok(None);
        }
        self.record_accepted_use();
        Ok(overlay.find_file(database))
    }
}
