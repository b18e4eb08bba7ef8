//! Inspecting and detaching what is mounted on a path.

use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, Statx, StatxAttributes, StatxFlags, statfs, statx};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};

/// A mount that does not answer within this time is paused or busy, not dead. A dead one answers once
/// its supervisor has exited.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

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
    let status = read_cached_status(path)?;
    let is_mount_root = match status.stx_attributes_mask.contains(StatxAttributes::MOUNT_ROOT) {
        true => status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT),
        false => has_own_device(path, &status)?,
    };
    Ok(is_mount_root.then_some(get_device(&status)))
}

pub(crate) fn read_cached_status(path: &Path) -> io::Result<Statx> {
    Ok(statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?)
}

pub(crate) fn get_device(status: &Statx) -> (u32, u32) {
    (status.stx_dev_major, status.stx_dev_minor)
}

/// Recognizes the root of a mount before Linux 5.8, which has no `STATX_ATTR_MOUNT_ROOT`. A Btrfs
/// subvolume also has another device than its parent, but that device is not in the mount table.
fn has_own_device(path: &Path, status: &Statx) -> io::Result<bool> {
    let (major, minor) = get_device(status);
    let parent = match read_cached_status(&path.join("..")) {
        Err(error) if error.kind() == io::ErrorKind::NotADirectory => return Ok(false),
        parent => parent?,
    };
    if get_device(&parent) == (major, minor) {
        return Ok(false);
    }
    let (table, device) = (fs::read("/proc/self/mountinfo")?, format!("{major}:{minor}"));
    Ok(String::from_utf8_lossy(&table).lines().any(|line| line.split(' ').nth(2) == Some(&device)))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recognizes_a_mount_without_the_mount_root_attribute() {
        for (path, expected) in [("/proc", true), ("/proc/self", false), ("/proc/version", false)] {
            let status = read_cached_status(path.as_ref()).unwrap();
            assert_eq!(has_own_device(path.as_ref(), &status).unwrap(), expected, "{path}");
        }
    }
}
