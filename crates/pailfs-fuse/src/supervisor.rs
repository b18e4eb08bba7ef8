//! A second process, which guards the clients of a writer mount while that is paused or dead.
//! See journal/bugs/clients-outlive-a-paused-mount.md.
//!
//! A client is here any process that has a writable descriptor of a database, so also an idle fork.
//!
//! Invariants:
//!
//! - The clients are stopped while the last [`Heartbeat`] has expired.
//! - If the supervisor is frozen too, a timer kills it then. Its death stops the admitted clients.
//! - They are killed when the heartbeats end, or when the kernel aborts the FUSE connection.
//! - The supervisor keeps the FUSE device open until then, so the calls of a dead mount's clients
//!   wait instead of failing.

use std::io::{self, BufRead, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::Writer;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, open};
use rustix::io::ioctl_fionbio;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::client_process::{
    ClientProcess, MountedFile, find_writing_processes, open_writing_process,
};

/// The subcommand of this program that must call [`run_supervisor`].
pub const SUPERVISOR_COMMAND: &str = "supervise-clients";
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The search for the clients starts this long before a heartbeat expires.
const SEARCH_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Heartbeat {
    sent_at: Duration,
    /// How long after `sent_at` the clients may answer.
    validity: Duration,
    /// The databases that are open for writing.
    databases: Vec<MountedFile>,
    /// The clients that the mount knows, which need no search.
    process_ids: Vec<u32>,
}

/// This clock is common to both processes, and counts a suspension of the machine.
fn get_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

/// The mount's side. Dropping it ends the heartbeats.
pub(crate) struct Supervisor {
    device: OwnedFd,
    process: Option<Child>,
    /// Write ends of a pipe that only `process` reads. They are reused, because Linux before 5.6
    /// signals the owners of all others when one is closed.
    stop_pipes: Vec<Arc<OwnedFd>>,
}

impl Supervisor {
    pub fn new(device: OwnedFd) -> Self {
        Self { device, process: None, stop_pipes: Vec::new() }
    }

    /// Returns one of `stop_pipes` that is not in use.
    pub fn open_stop_pipe(&mut self) -> io::Result<Arc<OwnedFd>> {
        if let Some(pipe) = self.stop_pipes.iter().find(|pipe| Arc::strong_count(pipe) == 1) {
            return Ok(pipe.clone());
        }
        let first_pipe = self.stop_pipes.first().ok_or(io::ErrorKind::NotConnected)?;
        // A duplicate would share the owner of the signal.
        let path = format!("/proc/self/fd/{}", first_pipe.as_raw_fd());
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let pipe = Arc::new(open(path, flags, Mode::empty())?);
        self.stop_pipes.push(pipe.clone());
        Ok(pipe)
    }

    /// First starts the process, unless it is running or `databases` is empty.
    pub fn send_heartbeat(
        &mut self,
        writer: &Writer,
        databases: Vec<MountedFile>,
        process_ids: Vec<u32>,
    ) -> io::Result<()> {
        self.process.take_if(|process| !matches!(process.try_wait(), Ok(None)));
        if self.process.is_none() && !databases.is_empty() {
            // An upgrade can have replaced the file at this program's path.
            let mut command = Command::new("/proc/self/exe");
            command.arg0("pailfs").arg(SUPERVISOR_COMMAND).current_dir("/").process_group(0);
            let (read_end, write_end) = io::pipe()?;
            command.stdin(Stdio::piped()).stdout(self.device.try_clone()?).stderr(read_end);
            self.process = Some(command.spawn()?);
            self.stop_pipes = vec![Arc::new(write_end.into())];
        }
        let Some(Child { stdin: Some(pipe), .. }) = &mut self.process else { return Ok(()) };
        // A pause between these two calls must shorten the validity.
        let (sent_at, validity) = (get_boot_time(), writer.get_confirmation_validity());
        let heartbeat = Heartbeat { sent_at, validity, databases, process_ids };
        // A full pipe can cut a heartbeat short. The next one's first newline ends that line.
        ioctl_fionbio(&pipe, true)?;
        pipe.write_all(format!("\n{}\n", serde_json::to_string(&heartbeat)?).as_bytes())
    }
}

/// A timer that sends SIGKILL, which also ends a stopped process and one in a frozen cgroup v2.
struct KillTimer(libc::timer_t);

#[expect(unsafe_code, reason = "POSIX timers have no safe interface")]
impl KillTimer {
    /// Returns `None` if the user's limit of pending signals is reached.
    fn create() -> Option<Self> {
        // SAFETY: all zeros are a valid `sigevent`.
        let mut event: libc::sigevent = unsafe { std::mem::zeroed() };
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        let mut id = std::ptr::null_mut();
        // SAFETY: both pointers are valid during the call.
        let result = unsafe { libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut id) };
        (result == 0).then_some(Self(id))
    }

    /// `deadline` is a value of [`get_boot_time`]. Zero disarms the timer.
    fn set_deadline(&self, deadline: Duration) {
        // SAFETY: all zeros are a valid `itimerspec`.
        let mut setting: libc::itimerspec = unsafe { std::mem::zeroed() };
        setting.it_value.tv_sec = deadline.as_secs() as _;
        setting.it_value.tv_nsec = deadline.subsec_nanos().into();
        // SAFETY: the timer is never deleted, and the old setting may be null.
        unsafe { libc::timer_settime(self.0, libc::TIMER_ABSTIME, &setting, std::ptr::null_mut()) };
    }
}

/// Reads heartbeats from the standard input. The standard output is the mount's FUSE device, and the
/// standard error is the read end of its `stop_pipes`.
pub fn run_supervisor() {
    let timer = KillTimer::create();
    let set_deadline = |deadline| timer.iter().for_each(|timer| timer.set_deadline(deadline));
    let last_heartbeat = Arc::new(Mutex::new(Heartbeat::default()));
    let (shared_heartbeat, main_thread) = (last_heartbeat.clone(), std::thread::current());
    std::thread::spawn(move || {
        let lines = io::stdin().lock().split(b'\n').map_while(Result::ok);
        for heartbeat in lines.filter_map(|line| serde_json::from_slice(&line).ok()) {
            *shared_heartbeat.lock() = heartbeat;
        }
        drop(shared_heartbeat);
        main_thread.unpark();
    });
    let mut stopped_clients: Option<Vec<ClientProcess>> = None;
    while Arc::strong_count(&last_heartbeat) > 1 {
        let Heartbeat { sent_at, validity, databases, .. } = last_heartbeat.lock().clone();
        let age = get_boot_time().saturating_sub(sent_at);
        let is_expired = age + SEARCH_DURATION >= validity;
        let needs_timer = !is_expired && !databases.is_empty();
        set_deadline(if needs_timer { sent_at + validity } else { Duration::ZERO });
        if is_expired && !databases.is_empty() {
            let clients = stopped_clients.get_or_insert_with(|| find_writing_processes(&databases));
            clients.iter_mut().for_each(|client| client.set_stopped(true));
        } else {
            stopped_clients = None;
        }
        // Each request wakes a thread that polls the device, and a running mount sees an abort itself.
        let device_timeout =
            if age > 2 * HEARTBEAT_INTERVAL { CHECK_INTERVAL } else { Duration::ZERO };
        if wait_for_abort(device_timeout) {
            break;
        }
        std::thread::park_timeout(CHECK_INTERVAL - device_timeout);
    }
    set_deadline(Duration::ZERO);
    let Heartbeat { databases, process_ids, .. } = last_heartbeat.lock().clone();
    // This fails only if the process has exited.
    let kill_client = |client: ClientProcess| client.kill_process().unwrap_or(());
    process_ids
        .into_iter()
        .filter_map(|id| open_writing_process(id, &databases))
        .for_each(kill_client);
    find_writing_processes(&databases).into_iter().for_each(kill_client);
}

/// Returns whether the FUSE connection is aborted within `timeout`, as by `umount --force`.
fn wait_for_abort(timeout: Duration) -> bool {
    let (device, timeout) = (io::stdout(), Timespec::try_from(timeout).ok());
    poll(&mut [PollFd::new(&device, PollFlags::ERR)], timeout.as_ref()) == Ok(1)
}
