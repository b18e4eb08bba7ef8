//! A client process that the mount can kill, and that the kernel kills if the mount dies.
//!
//! Neither SIGKILL goes through a process id after the constructor, so the reuse of one is harmless.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::{Arc, LazyLock, OnceLock};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{
    Pid, PidfdFlags, Signal, geteuid, kill_process, pidfd_open, pidfd_send_signal,
    test_kill_process,
};
use serde::{Deserialize, Serialize};

use crate::mountpoint::{get_device, read_cached_status};

/// Chooses the signal of `O_ASYNC`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// These programs stop themselves with their child, and do not continue with it. Any other stopped
/// parent could be a client.
const LAUNCHER_NAMES: [&str; 5] = ["nsenter", "runuser", "script", "su", "sudo"];

/// Whether `/proc` belongs to this process's PID namespace, in which requests name their threads.
static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    fs::read_link("/proc/self")
        .is_ok_and(|link| link.as_os_str() == &*std::process::id().to_string())
});

/// Returns the text after `field` in the status of `thread_id`, or an empty one.
fn read_status_line(thread_id: u32, field: &str) -> String {
    let status = fs::read(format!("/proc/{thread_id}/status")).ok();
    let status = status.filter(|_| *IS_PROC_USABLE).unwrap_or_default();
    // The kernel can cut a thread's name inside a UTF-8 character.
    let status = String::from_utf8_lossy(&status);
    status.lines().find_map(|line| line.strip_prefix(field)).unwrap_or_default().trim().to_owned()
}

/// Returns the numbers in the line `field` of the status of `thread_id`.
fn read_status_field(thread_id: u32, field: &str) -> Vec<u32> {
    let values = read_status_line(thread_id, field);
    values.split_whitespace().filter_map(|value| value.parse().ok()).collect()
}

fn has_pending_sigterm(process_id: u32) -> bool {
    u64::from_str_radix(&read_status_line(process_id, "ShdPnd:"), 16)
        .is_ok_and(|signals| signals >> (Signal::TERM.as_raw() - 1) & 1 == 1)
}

/// Returns the nearest ancestors of `process_id`, as long as they have one of [`LAUNCHER_NAMES`].
fn list_launchers(process_id: u32) -> Vec<u32> {
    let is_launcher = |&id: &u32| LAUNCHER_NAMES.contains(&&*read_status_line(id, "Name:"));
    let find_launcher = |&id: &u32| read_status_field(id, "PPid:").pop().filter(is_launcher);
    std::iter::successors(find_launcher(&process_id), find_launcher).collect()
}

/// Identifies a file of a mount in every mount namespace, and through a bind mount.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MountedFile {
    /// The major and the minor number of the mount's device.
    pub device: Option<(u32, u32)>,
    pub name: String,
}

/// Whether `link` in /proc is a descriptor of one of `files`. This makes no FUSE request.
fn is_descriptor_of(link: &Path, files: &[MountedFile]) -> bool {
    let Ok(path) = link.read_link() else { return false };
    let mut files = files.iter().filter(|file| path.ends_with(&file.name));
    files
        .any(|file| read_cached_status(link).is_ok_and(|own| Some(get_device(&own)) == file.device))
}

pub(crate) fn list_process_ids() -> impl Iterator<Item = u32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Returns the links in /proc to the open files of `thread_id`.
pub(crate) fn list_descriptors(thread_id: u32) -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(format!("/proc/{thread_id}/fd")).into_iter().flatten().flatten()
}

/// Returns the processes for which [`has_writable_descriptor`] holds, and that can be killed.
pub(crate) fn find_writing_processes(files: &[MountedFile]) -> Vec<ClientProcess> {
    let ids = list_process_ids().take_while(|_| !files.is_empty());
    ids.filter_map(|id| open_writing_process(id, files)).collect()
}

/// Returns the process `id`, if it is one of [`find_writing_processes`].
pub(crate) fn open_writing_process(id: u32, files: &[MountedFile]) -> Option<ClientProcess> {
    let process = has_writable_descriptor(id, files).then(|| ClientProcess::open(id))?.ok()?;
    // The second check excludes a process that has just been given the id of a client.
    has_writable_descriptor(id, files).then_some(process)
}

/// Whether the process of `thread_id` has one of `files` open for writing.
pub(crate) fn has_writable_descriptor(thread_id: u32, files: &[MountedFile]) -> bool {
    let mut links =
        list_descriptors(thread_id).filter(|link| is_descriptor_of(&link.path(), files));
    // The mode of such a link is the access mode of its descriptor.
    *IS_PROC_USABLE
        && links.any(|link| link.metadata().is_ok_and(|own| !own.permissions().readonly()))
}

/// Whether the kernel would deliver the signal of a pipe to `thread_id`. It ignores capabilities for
/// that, and exempts only the root of the initial user namespace.
fn accepts_pipe_signal(thread_id: u32) -> bool {
    let is_unmapped = |map: String| map.split_whitespace().take(2).eq(["0", "0"]);
    read_status_field(thread_id, "Uid:").first() == Some(&geteuid().as_raw())
        || geteuid().is_root() && fs::read_to_string("/proc/self/uid_map").map_or(true, is_unmapped)
}

/// Returns the process of `thread_id`. All threads outside the PID namespace have the id 0.
pub(crate) fn find_process_id(thread_id: u32) -> Option<u32> {
    if thread_id == 0 { Some(0) } else { read_status_field(thread_id, "Tgid:").pop() }
}

pub(crate) struct ClientProcess {
    pub id: u32,
    /// Whether it has inherited its descriptor, whose handle is then unknown.
    pub is_forked: bool,
    /// Caches [`crate::client_release::runs_duckdb_2_0_1`].
    pub runs_duckdb_2_0_1: Arc<OnceLock<bool>>,
    is_stopped: bool,
    pidfd: OwnedFd,
    /// Both ends of pipes. When the mount dies, the kernel closes one, which signals the owner of
    /// the other.
    pipe_ends: Vec<OwnedFd>,
    /// The write end of a pipe, which sends SIGSTOP when the supervisor's read end is closed.
    stop_pipe: Option<Arc<OwnedFd>>,
}

impl ClientProcess {
    /// The mount must not have replied to the request of `thread_id`, so that the thread cannot exit.
    pub fn open(thread_id: u32) -> io::Result<Self> {
        let pid = find_process_id(thread_id).and_then(|id| Pid::from_raw(id as i32));
        let pid = pid.ok_or_else(|| io::Error::other("it is not in the mount's /proc"))?;
        // The signal of a pipe does not reach such a process.
        if read_status_field(thread_id, "NStgid:").pop() == Some(1) {
            return Err(io::Error::other("it is process 1 of its PID namespace"));
        }
        if test_kill_process(pid).is_err() || !accepts_pipe_signal(thread_id) {
            return Err(io::Error::other("it belongs to another user"));
        }
        let mut process = Self {
            id: pid.as_raw_pid() as u32,
            is_forked: false,
            runs_duckdb_2_0_1: Arc::default(),
            is_stopped: false,
            pidfd: pidfd_open(pid, PidfdFlags::empty())?,
            pipe_ends: Vec::new(),
            stop_pipe: None,
        };
        process.add_pipe(Signal::KILL, process.id)?;
        for launcher_id in list_launchers(process.id) {
            process.add_pipe(Signal::CONT, launcher_id)?;
        }
        Ok(process)
    }

    /// Makes the kernel send `signal` to `process_id` when this program dies.
    fn add_pipe(&mut self, signal: Signal, process_id: u32) -> io::Result<()> {
        let (read_end, write_end) = io::pipe()?;
        self.pipe_ends.extend([read_end.into(), write_end.into()]);
        let mut ends = self.pipe_ends.iter().rev().take(2);
        ends.try_for_each(|end| enable_pipe_signal(end, signal, process_id))
    }

    /// Makes the kernel stop the process when the supervisor dies. Calls `open_pipe` if the process
    /// has no pipe to a running one.
    pub fn renew_stop_pipe(
        &mut self,
        open_pipe: impl FnOnce() -> io::Result<Arc<OwnedFd>>,
    ) -> io::Result<()> {
        if self.stop_pipe.as_deref().is_none_or(is_pipe_broken) {
            self.release_stop_pipe();
            let pipe = self.stop_pipe.insert(open_pipe()?);
            enable_pipe_signal(pipe, Signal::STOP, self.id)?;
        }
        Ok(())
    }

    fn release_stop_pipe(&mut self) {
        if let Some(pipe) = self.stop_pipe.take() {
            // This waits for a concurrent signal, so that it cannot follow the SIGCONT.
            disable_pipe_signal(&pipe);
            self.is_stopped |= is_pipe_broken(&pipe);
        }
    }

    /// Sends SIGSTOP, also again, or the SIGCONT that ends it. A stopped process cannot handle a
    /// SIGTERM, so it gets SIGKILL for that.
    pub fn set_stopped(&mut self, is_stopped: bool) {
        let was_stopped = std::mem::replace(&mut self.is_stopped, is_stopped);
        if is_stopped && !was_stopped {
            tracing::warn!(
                process_id = self.id,
                "stopped a process that has a database open for writing, until the store confirms \
                 that no other writer has opened"
            );
        }
        if is_stopped || was_stopped {
            let signal = match is_stopped {
                true if was_stopped && has_pending_sigterm(self.id) => Signal::KILL,
                true => Signal::STOP,
                false => Signal::CONT,
            };
            // This fails only if the process has exited, and its parent has waited for it.
            if pidfd_send_signal(&self.pidfd, signal).is_ok() && signal != Signal::STOP {
                self.continue_launchers();
            }
        }
    }

    fn continue_launchers(&self) {
        for pid in list_launchers(self.id).into_iter().filter_map(|id| Pid::from_raw(id as i32)) {
            // This fails if the launcher belongs to another user.
            kill_process(pid, Signal::CONT).unwrap_or(());
        }
    }

    pub fn kill_process(&self) -> io::Result<()> {
        Ok(pidfd_send_signal(&self.pidfd, Signal::KILL)?)
    }
}

impl Drop for ClientProcess {
    fn drop(&mut self) {
        self.release_stop_pipe();
        self.set_stopped(false);
        self.pipe_ends.iter().for_each(disable_pipe_signal);
    }
}

fn enable_pipe_signal(end: &OwnedFd, signal: Signal, process_id: u32) -> io::Result<()> {
    set_descriptor_option(end, F_SETSIG, signal.as_raw())?;
    set_descriptor_option(end, libc::F_SETOWN, process_id as i32)?;
    Ok(fcntl_setfl(end, OFlags::ASYNC)?)
}

fn disable_pipe_signal(end: &OwnedFd) {
    fcntl_setfl(end, OFlags::empty()).expect("the descriptor is an open pipe");
}

/// Whether the pipe of `write_end` has no reader.
fn is_pipe_broken(write_end: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(write_end, PollFlags::ERR)], Some(&Timespec::default())) == Ok(1)
}

#[expect(unsafe_code, reason = "`F_SETSIG` and `F_SETOWN` have no safe interface")]
fn set_descriptor_option(descriptor: &OwnedFd, command: i32, value: i32) -> io::Result<()> {
    // SAFETY: the descriptor is open, and both commands take an integer.
    match unsafe { libc::fcntl(descriptor.as_raw_fd(), command, value) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
