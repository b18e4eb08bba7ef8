//! Inspecting and detaching what is mounted on a path.

use std::io;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statfs, statx};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

/// A mount that does not answer within this time is paused or busy, not dead.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// What is at a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MountpointState {
    /// Nothing is mounted there.
    Unmounted,
    /// A file system is mounted there, and has this device number.
    Mounted((u32, u32)),
    /// The process of the FUSE mount there has died.
    Dead,
}

/// Returns the device number if `path` is the root of a mount. Sends no request to a FUSE server.
pub(crate) fn find_mounted_device(path: &Path) -> io::Result<Option<(u32, u32)>> {
    let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    let is_mount_root = status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT);
    Ok(is_mount_root.then_some((status.stx_dev_major, status.stx_dev_minor)))
}

/// Returns what is at `path`, without blocking on a mount that does not answer.
pub fn inspect_mountpoint(path: &Path) -> io::Result<MountpointState> {
    let Some(device) = find_mounted_device(path)? else { return Ok(MountpointState::Unmounted) };
    let (sender, receiver) = mpsc::channel();
    let probed_path = path.to_owned();
    std::thread::spawn(move || sender.send(statfs(probed_path).err()));
    Ok(match receiver.recv_timeout(PROBE_TIMEOUT) {
        Ok(Some(Errno::NOTCONN | Errno::CONNABORTED)) => MountpointState::Dead,
        _ => MountpointState::Mounted(device),
    })
}

/// Removes the mount at `path` from the directory tree, even if files on it are open.
pub fn detach_mount(path: &Path) -> io::Result<()> {
    match unmount(path, UnmountFlags::DETACH) {
        // Only root may unmount directly.
        Err(Errno::PERM) => {
            let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(path).output()?;
            let message = String::from_utf8_lossy(&output.stderr).trim().to_owned();
            if output.status.success() { Ok(()) } else { Err(io::Error::other(message)) }
        }
        result => Ok(result?),
    }
}
