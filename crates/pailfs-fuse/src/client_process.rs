//! A client process that the mount can kill, and that the kernel kills if the mount dies.
//!
//! Neither signal goes through a process id after the constructor, so the reuse of one is harmless.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::LazyLock;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{
    Pid, PidfdFlags, Signal, geteuid, pidfd_open, pidfd_send_signal, test_kill_process,
};

/// Chooses the signal of `O_ASYNC`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Whether `/proc` belongs to this process's PID namespace, in which requests name their threads.
static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    fs::read_link("/proc/self")
        .is_ok_and(|link| link.as_os_str() == &*std::process::id().to_string())
});

/// Returns the numbers in the line `field` of the status of `thread_id`.
fn read_status_field(thread_id: u32, field: &str) -> Vec<u32> {
    let status = fs::read_to_string(format!("/proc/{thread_id}/status")).ok();
    let status = status.filter(|_| *IS_PROC_USABLE).unwrap_or_default();
    let values = status.lines().find_map(|line| line.strip_prefix(field)).unwrap_or_default();
    values.split_whitespace().filter_map(|value| value.parse().ok()).collect()
}

/// Whether the process of `thread_id` has a file open for writing whose path ends with `suffix`.
pub(crate) fn has_writable_descriptor(thread_id: u32, suffix: &Path) -> bool {
    let links = fs::read_dir(format!("/proc/{thread_id}/fd")).into_iter().flatten().flatten();
    let mut links =
        links.filter(|link| link.path().read_link().is_ok_and(|own| own.ends_with(suffix)));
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
    is_stopped: bool,
    pidfd: OwnedFd,
    /// Both ends of a pipe. When the mount dies, the kernel closes one, which signals the owner of
    /// the other.
    pipe: [OwnedFd; 2],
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
        let (read_end, write_end) = io::pipe()?;
        let process = Self {
            id: pid.as_raw_pid() as u32,
            is_forked: false,
            is_stopped: false,
            pidfd: pidfd_open(pid, PidfdFlags::empty())?,
            pipe: [read_end.into(), write_end.into()],
        };
        for end in &process.pipe {
            set_descriptor_option(end, F_SETSIG, Signal::KILL.as_raw())?;
            set_descriptor_option(end, libc::F_SETOWN, pid.as_raw_pid())?;
            fcntl_setfl(end, OFlags::ASYNC)?;
        }
        Ok(process)
    }

    /// Sends SIGSTOP, also again, or the SIGCONT that ends it.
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
            // This fails only if the process has exited.
            let signal = if is_stopped { Signal::STOP } else { Signal::CONT };
            pidfd_send_signal(&self.pidfd, signal).unwrap_or(());
        }
    }

    pub fn kill_process(&self) -> io::Result<()> {
        Ok(pidfd_send_signal(&self.pidfd, Signal::KILL)?)
    }
}

impl Drop for ClientProcess {
    fn drop(&mut self) {
        self.set_stopped(false);
        for end in &self.pipe {
            fcntl_setfl(end, OFlags::empty()).expect("the descriptor is an open pipe");
        }
    }
}

#[expect(unsafe_code, reason = "`F_SETSIG` and `F_SETOWN` have no safe interface")]
fn set_descriptor_option(descriptor: &OwnedFd, command: i32, value: i32) -> io::Result<()> {
    // SAFETY: the descriptor is open, and both commands take an integer.
    match unsafe { libc::fcntl(descriptor.as_raw_fd(), command, value) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}
