//! Reaps the background process of `pailfs serve` where the kernel makes it a child of this one: in
//! process 1 of a container, and in a subreaper. It waits for no other child of the host.

use std::io::Read;
use std::process::ChildStdout;
use std::thread;

use rustix::io::{ioctl_fionbio, retry_on_intr};
use rustix::process::{Pid, WaitOptions, waitpid};

/// Reaps the process whose id an exited `pailfs serve` has printed to `output`.
pub(crate) fn reap_if_adopted(output: ChildStdout) {
    // The wait fails for a process that is not a child, and reaps one that has exited.
    if let Some(pid) = read_pid(output)
        && let Ok(None) = waitpid(Some(pid), WaitOptions::NOHANG)
    {
        let wait_for_exit = move || retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
        // At the thread limit, a zombie is better than a failed open.
        drop(thread::Builder::new().name("pailfs-reaper".into()).spawn(wait_for_exit));
    }
}

fn read_pid(mut output: ChildStdout) -> Option<Pid> {
    // A concurrent fork of the host can keep the pipe open.
    ioctl_fionbio(&output, true).ok()?;
    let mut text = [0; 16];
    let length = output.read(&mut text).ok()?;
    let pid: i32 = str::from_utf8(&text[..length]).ok()?.trim().parse().ok()?;
    Pid::from_raw(pid.max(0))
}
