//! Running a mount or a socket daemon in the background.
//!
//! The command starts a copy of itself. `mount` waits until that copy closes its standard streams:
//! by reporting that it is ready, or by exiting with an error.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};
use rustix::process::{Signal, getppid, set_parent_process_death_signal};
use rustix::thread::{sched_getaffinity, sched_setaffinity, set_name};

use crate::writer_id_file::{WRITER_REPLACED_EXIT_CODE, WriterReplaced};

const DAEMON_VARIABLE: &str = "PAILFS_DAEMON";
const READY_MESSAGE: &str = "ready\n";

/// Whether this process was started by [`start_daemon`] or [`spawn_socket_daemon`].
pub fn is_daemon() -> bool {
    std::env::var_os(DAEMON_VARIABLE).is_some()
}

/// Sets whether a background mount gets SIGTERM when the command that waits for it is killed, after
/// which it must not take over. A foreground mount keeps the signal that its supervisor has set.
pub fn set_exit_with_command(is_enabled: bool) -> Result<()> {
    if is_daemon() {
        set_parent_process_death_signal(is_enabled.then_some(Signal::TERM))?;
    }
    Ok(())
}

/// Returns the command that runs this command again, as the daemon.
fn build_daemon_command() -> Command {
    // The daemon would otherwise keep the pipes, sockets and locks of its starter open.
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
    // Unlike the binary's path, this still names the running release after an upgrade.
    let mut command = Command::new("/proc/self/exe");
    // A recovery looks for Python beside the path that the user has run, which can be a link.
    command.arg0(std::env::args_os().next().unwrap_or_default());
    command.args(std::env::args_os().skip(1)).env(DAEMON_VARIABLE, "1");
    command
}

/// Names a daemon's process `pailfs`. The kernel has named it after `/proc/self/exe`.
pub fn restore_process_name() {
    if is_daemon() {
        set_name(c"pailfs").unwrap_or(());
    }
}

/// Runs `pailfs serve` again with the same standard input and error, prints its process id, and
/// returns at once. The daemon then is no child of DuckDB's process, unless that one adopts orphans.
pub fn spawn_socket_daemon() -> Result<()> {
    // This process has the affinity of the thread that started it, which DuckDB may have pinned to
    // one CPU. If the parent's main thread cannot be inspected, the daemon still works.
    sched_getaffinity(getppid()).and_then(|cpus| sched_setaffinity(None, &cpus)).unwrap_or(());
    let daemon = build_daemon_command().stdout(Stdio::null()).spawn();
    let pid = daemon.context("cannot start the daemon process")?.id();
    // The client may have been killed.
    drop(writeln!(std::io::stdout(), "{pid}"));
    Ok(())
}

/// Runs this command again in the background, and returns once it is ready.
pub fn start_daemon() -> Result<()> {
    let mut command = build_daemon_command();
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().context("cannot start the mount process")?;
    let mut output = String::new();
    child.stderr.take().context("the mount process has no pipe")?.read_to_string(&mut output)?;
    if output.ends_with(READY_MESSAGE) {
        return Ok(());
    }
    let exit_status = child.wait()?;
    match output.trim().strip_prefix("error: ") {
        Some(cause) if exit_status.code() == Some(WRITER_REPLACED_EXIT_CODE.into()) => {
            bail!(WriterReplaced(cause.to_owned()))
        }
        Some(cause) => bail!("{cause}"),
        None => bail!("the mount process ended with {exit_status}: {output}"),
    }
}

/// Lets the starting command return. Standard error goes to `log_file` from now on.
///
/// The working directory stays, because credentials are reloaded from paths that can be relative.
pub fn report_ready(log_file: &File) -> Result<()> {
    // Until now, Ctrl-C in the starting terminal has reached this process too.
    rustix::process::setsid()?;
    std::io::stderr().write_all(READY_MESSAGE.as_bytes())?;
    Ok(rustix::stdio::dup2_stderr(log_file)?)
}
