//! The state of a running mount.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use fuser::Notifier;
use pailfs_engine::Volume;
use pailfs_vfs::Role;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::MountConfig;
use crate::attach_marker::AttachMarker;
use crate::handles::Handle;
use crate::header_guard::HeaderGuard;
use crate::inherited_descriptors::Openers;
use crate::inodes::InodeTable;
use crate::lifecycle::Usage;
use crate::open_databases::ReadWriteHandles;
use crate::recovered_snapshots::RecoveredSnapshots;
use crate::release_guard::ReleaseGuard;
use crate::replay_guard::ReadHandles;
use crate::size_reports::SizeReports;
use crate::snapshot_links::SnapshotLinks;
use crate::spill::SpillTree;
use crate::startup_guard::StartupGuard;
use crate::supervisor::Supervisor;
use crate::verification::Verifications;
use crate::wal_recovery::{FailedRecoveries, RecoveryLocks, RestoredDatabases};
use crate::write_guard::GuardedHandles;

/// A running mount.
pub struct Mount {
    pub(crate) config: MountConfig,
    /// Random, so that it differs from that of every other mount.
    pub(crate) id: u64,
    /// The major and the minor number of the file system.
    pub(crate) device: Option<(u32, u32)>,
    pub(crate) inodes: Mutex<InodeTable>,
    pub(crate) handles: Mutex<HashMap<u64, Handle>>,
    pub(crate) next_handle: AtomicU64,
    pub(crate) openers: Openers,
    pub(crate) recovery_locks: RecoveryLocks,
    pub(crate) failed_recoveries: FailedRecoveries,
    pub(crate) restored_databases: RestoredDatabases,
    pub(crate) size_reports: SizeReports,
    pub(crate) startup_guard: StartupGuard,
    pub(crate) attach_marker: AttachMarker,
    pub(crate) notifier: Notifier,
    pub(crate) read_write_handles: ReadWriteHandles,
    pub(crate) read_handles: ReadHandles,
    pub(crate) guarded_handles: GuardedHandles,
    /// `None` once the writer has failed.
    pub(crate) supervisor: Mutex<Option<Supervisor>>,
    pub(crate) header_guard: HeaderGuard,
    pub(crate) release_guard: ReleaseGuard,
    pub(crate) verifications: Verifications,
    pub(crate) recovered_snapshots: RecoveredSnapshots,
    pub(crate) snapshot_links: SnapshotLinks,
    pub(crate) spill: Mutex<SpillTree>,
    pub(crate) usage: watch::Sender<Usage>,
    /// The result of the one shutdown.
    pub(crate) shutdown_result: tokio::sync::OnceCell<Result<(), String>>,
}

impl Mount {
    pub(crate) fn new(
        config: MountConfig,
        notifier: Notifier,
        supervisor: Supervisor,
        attach_marker: AttachMarker,
        device: Option<(u32, u32)>,
    ) -> Self {
        Self {
            id: config.volume.get_store().get_platform().generate_random(),
            config,
            device,
            inodes: Mutex::default(),
            handles: Mutex::default(),
            next_handle: AtomicU64::new(1),
            openers: Openers::default(),
            recovery_locks: RecoveryLocks::default(),
            failed_recoveries: FailedRecoveries::default(),
            restored_databases: RestoredDatabases::default(),
            size_reports: SizeReports::default(),
            startup_guard: StartupGuard::new(),
            attach_marker,
            notifier,
            read_write_handles: ReadWriteHandles::default(),
            read_handles: ReadHandles::default(),
            guarded_handles: GuardedHandles::default(),
            supervisor: Mutex::new(Some(supervisor)),
            header_guard: HeaderGuard::default(),
            release_guard: ReleaseGuard::default(),
            verifications: Verifications::default(),
            recovered_snapshots: RecoveredSnapshots::default(),
            snapshot_links: SnapshotLinks::default(),
            spill: Mutex::default(),
            usage: watch::Sender::default(),
            shutdown_result: tokio::sync::OnceCell::new(),
        }
    }

    /// Returns what the mount shows.
    pub fn get_role(&self) -> &Role {
        &self.config.role
    }

    /// Returns the connection to the volume.
    pub fn get_volume(&self) -> &Arc<Volume> {
        &self.config.volume
    }

    /// Keeps the cause of a failed read for `pailfs status`, since an errno cannot carry it.
    pub(crate) fn record_read_error<T>(
        &self,
        result: pailfs_vfs::Result<T>,
    ) -> pailfs_vfs::Result<T> {
        if result.as_ref().is_err_and(|error| !matches!(error, pailfs_vfs::Error::NotFound)) {
            self.get_volume().record_outcome("read", &result);
        }
        result
    }
}
