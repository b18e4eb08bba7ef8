//! A client process that the mount can kill, and that the kernel kills if the mount dies.
//!
//! Neither signal goes through a process id after the constructor, so the reuse of one is harmless.

use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::LazyLock;

use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal, test_kill_process};

/// Chooses the signal of `O_ASYNC`. The `libc` crate lacks it.
const F_SETSIG: libc::c_int = 10;

/// Whether `/proc` belongs to this process's PID namespace, in which requests name their threads.
static IS_PROC_USABLE: LazyLock<bool> = LazyLock::new(|| {
    fs::read_link("/proc/self")
        .is_ok_and(|link| link.as_os_str() == &*std::process::id().to_string())
});

/// Returns the last number in the line `field` of the status of `thread_id`.
fn read_status_field(thread_id: u32, field: &str) -> Option<u32> {
    let status = fs::read_to_string(format!("/proc/{thread_id}/status")).ok();
    let status = status.filter(|_| *IS_PROC_USABLE)?;
    let values = status.lines().find_map(|line| line.strip_prefix(field))?;
    values.split_whitespace().next_back()?.parse().ok()
}

/// Returns the process of `thread_id`. All threads outside the PID namespace have the id 0.
pub(crate) fn find_process_id(thread_id: u32) -> Option<u32> {
    if thread_id == 0 { Some(0) } else { read_status_field(thread_id, "Tgid:") }
}

pub(crate) struct ClientProcess {
    pub id: u32,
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
        if read_status_field(thread_id, "NStgid:") == Some(1) {
            return Err(io::Error::other("it is process 1 of its PID namespace"));
        }
        test_kill_process(pid).map_err(|_| io::Error::other("it belongs to another user"))?;
        let (read_end, write_end) = io::pipe()?;
        let process = Self {
            id: pid.as_raw_pid() as u32,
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

    pub fn kill_process(&self) -> io::Result<()> {
        Ok(pidfd_send_signal(&self.pidfd, Signal::KILL)?)
    }
}

impl Drop for ClientProcess {
    fn drop(&mut self) {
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
