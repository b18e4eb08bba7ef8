//! `pailfs run`.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use super::mount::{ActiveMount, MountOptions};

const DIRECTORY_VARIABLE: &str = "PAILFS_DIRECTORY";
/// A shell's exit code for a command that a signal has ended is this number plus the signal number.
const SIGNAL_EXIT_CODE_BASE: i32 = 128;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    #[command(flatten)]
    options: MountOptions,
    /// A program and its arguments. It finds the volume's files in $PAILFS_DIRECTORY
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// Returns the exit code of the command.
pub async fn run_in_mount(Arguments { url, options, command }: Arguments) -> Result<u8> {
    // `TempDir` would delete recursively, which reaches the volume's files if the unmount fails.
    let mountpoint = tempfile::Builder::new().prefix("pailfs-run-").tempdir()?.keep();
    let run = async {
        let active_mount = ActiveMount::start(&url, &mountpoint, options).await?;
        let mut child = Command::new(&command[0]);
        child.args(&command[1..]).env(DIRECTORY_VARIABLE, mountpoint.join("latest"));
        let exit_status = wait_for_command(child).await;
        let are_files_closed = active_mount.mount.stop_if_files_closed().await;
        active_mount.stop(are_files_closed).await?;
        let exit_status = exit_status.with_context(|| format!("cannot run {:?}", command[0]))?;
        ensure!(
            are_files_closed || !exit_status.success(),
            "a process that {:?} started still had files open; its unsynced writes are lost",
            command[0]
        );
        Ok(exit_status)
    };
    let exit_status = run.await;
    std::fs::remove_dir(&mountpoint).ok();
    let exit_status = exit_status?;
    let signal_code = exit_status.signal().map(|signal| SIGNAL_EXIT_CODE_BASE + signal);
    Ok(exit_status.code().or(signal_code).unwrap_or(1) as u8)
}

/// Forwards SIGTERM. A terminal sends SIGINT to the command itself, and the mount outlasts both.
async fn wait_for_command(mut command: Command) -> Result<ExitStatus> {
    let mut terminations = signal(SignalKind::terminate())?;
    let mut child = command.spawn()?;
    loop {
        tokio::select! {
            exit_status = child.wait() => return Ok(exit_status?),
            _ = terminations.recv() => {
                if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                    kill_process(pid, Signal::TERM)?;
                }
            }
        }
    }
}
