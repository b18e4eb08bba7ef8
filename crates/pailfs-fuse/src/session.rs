//! Attaching to the kernel.
//!
//! The mountpoint is claimed before the volume is opened, so that a mount that cannot start fences
//! no one. Requests are served only afterwards, so no file is visible before the epoch is raised.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use fuser::{Config, MountOption, Session, SessionACL};
use pailfs_engine::Volume;
use tokio::sync::oneshot;

use crate::adapter::Adapter;
use crate::attach_marker::{AttachMarker, is_marker_name};
use crate::mountpoint::find_mounted_device;
use crate::supervisor::Supervisor;
use crate::{
    Mount, MountError, MountpointState, OpenOverlay, RecoverDatabase, Role, detach_mount,
    inspect_mountpoint,
};

/// These threads copy cached data to the kernel. Requests that wait do not occupy them.
const MAX_THREAD_COUNT: usize = 16;

type RenderStatus = Box<dyn Fn(&Mount) -> Vec<u8> + Send + Sync>;

/// What a mount serves.
pub struct MountConfig {
    /// The connection to the volume.
    pub volume: Arc<Volume>,
    /// The files.
    pub role: Role,
    /// A local directory for the content of spill files.
    pub spill_directory: PathBuf,
    /// Runs before a client opens a database that has a WAL.
    pub recover_database: RecoverDatabase,
    /// Runs the recovery on files that are not published.
    pub open_overlay: OpenOverlay,
    /// Whether stock DuckDB runs without the guards against its faults.
    pub accepts_duckdb_faults: bool,
    /// Returns the content of `status.json`.
    pub render_status: RenderStatus,
    /// The timestamp of the directories.
    pub started_at: SystemTime,
}

/// A claimed mountpoint. Requests wait until [`PendingMount::serve`] is called.
pub struct PendingMount {
    attachment: Attachment,
    session: Session<Adapter>,
    supervisor: Supervisor,
    attach_marker: AttachMarker,
    mount: Arc<OnceLock<Arc<Mount>>>,
}

/// Detaches the mount when it is dropped, unless another mount has taken the path since.
pub struct Attachment {
    path: PathBuf,
    device: Option<(u32, u32)>,
}

impl Drop for Attachment {
    fn drop(&mut self) {
        if find_mounted_device(&self.path).is_ok_and(|device| device == self.device)
            && let Err(error) = detach_mount(&self.path)
        {
            tracing::warn!(%error, "cannot detach the mount");
        }
    }
}

impl PendingMount {
    /// Mounts on `path`, creating it or replacing a dead mount if necessary. With `allow_other`,
    /// all users can access the mount.
    pub fn attach(path: &Path, allow_other: bool) -> Result<Self, MountError> {
        let fail = |action| move |cause| MountError::Io { action, path: path.to_owned(), cause };
        let in_use = |cause| MountError::InUse { path: path.to_owned(), cause };
        File::options().read(true).write(true).open("/dev/fuse").map_err(MountError::Device)?;
        loop {
            match inspect_mountpoint(path) {
                Ok(MountpointState::Unmounted) => break,
                Ok(MountpointState::Mounted(_)) => {
                    return Err(in_use("a file system is mounted there"));
                }
                Ok(MountpointState::Dead) => {
                    detach_mount(path).map_err(fail("detach the dead mount at"))?
                }
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    fs::create_dir_all(path).map_err(fail("create"))?;
                }
                Err(error) => return Err(fail("inspect")(error)),
            }
        }
        // Of two mounts that start at once, the second finds the lock or the first mount.
        let directory = File::open(path).map_err(fail("open"))?;
        if directory.try_lock().is_err()
            || find_mounted_device(path).map_err(fail("inspect"))?.is_some()
        {
            return Err(in_use("another mount is starting there"));
        }
        let mut old_marker_names = Vec::new();
        for entry in fs::read_dir(path).map_err(fail("list"))? {
            let name = entry.map_err(fail("list"))?.file_name();
            if !is_marker_name(&name) {
                return Err(in_use("the directory is not empty"));
            }
            old_marker_names.push(name);
        }

        let mut config = Config::default();
        config.mount_options = vec![
            MountOption::FSName("pailfs".into()),
            MountOption::Subtype("pailfs".into()),
            MountOption::NoAtime,
        ];
        config.acl = if allow_other { SessionACL::All } else { SessionACL::Owner };
        config.n_threads = Some(
            std::thread::available_parallelism().map_or(2, usize::from).clamp(2, MAX_THREAD_COUNT),
        );
        let mount = Arc::new(OnceLock::new());
        let adapter = Adapter {
            mount: mount.clone(),
            runtime: tokio::runtime::Handle::current(),
            waiting_reads: Default::default(),
        };
        let path = fs::canonicalize(path).map_err(fail("resolve"))?;
        let session = Session::new(adapter, &path, &config).map_err(fail("attach FUSE to"))?;
        let device = find_mounted_device(&path).map_err(fail("inspect"))?;
        let supervisor =
            Supervisor::new(session.as_fd().try_clone_to_owned().map_err(MountError::Device)?);
        directory.unlock().map_err(fail("unlock"))?;
        let (attachment, attach_marker) =
            (Attachment { path, device }, AttachMarker::new(directory, old_marker_names));
        Ok(Self { attachment, session, supervisor, attach_marker, mount })
    }

    /// Starts to serve requests. The receiver completes when the mount is unmounted externally.
    pub fn serve(
        self,
        config: MountConfig,
    ) -> (Arc<Mount>, Attachment, oneshot::Receiver<io::Result<()>>) {
        let (notifier, device) = (self.session.notifier(), self.attachment.device);
        self.attach_marker.remove_unused_markers();
        let create_mount =
            || Arc::new(Mount::new(config, notifier, self.supervisor, self.attach_marker, device));
        let mount = self.mount.get_or_init(create_mount).clone();
        let (sender, receiver) = oneshot::channel();
        let served_mount = mount.clone();
        std::thread::spawn(move || {
            let result = self.session.run();
            served_mount.guarded_handles.kill_clients(None, "the mount was detached");
            sender.send(result)
        });
        if let Role::Writer(directory) = mount.get_role().clone() {
            let mount = mount.clone();
            tokio::spawn(async move {
                let failure = tokio::select! {
                    failure = directory.get_writer().wait_for_failure() => failure,
                    never = mount.hold_unconfirmed_clients(&directory) => never,
                    never = mount.renew_confirmations(&directory) => never,
                };
                mount.guarded_handles.kill_clients(None, &failure.to_string());
                *mount.supervisor.lock() = None;
            });
        }
        (mount, self.attachment, receiver)
    }
}
