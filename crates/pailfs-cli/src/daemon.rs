//! Running a mount in the background.
//!
//! The command starts a copy of itself, and waits until that copy closes its standard streams:
//! by reporting that it is ready, or by exiting with an error.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail};

use crate::writer_id_file::{WRITER_REPLACED_EXIT_CODE, WriterReplaced};

const DAEMON_VARIABLE: &str = "PAILFS_DAEMON";
const READY_MESSAGE: &str = "ready\n";

/// Whether this process was started by [`start_daemon`].
pub fn is_daemon() -> bool {
    std::env::var_os(DAEMON_VARIABLE).is_some()
}

/// Runs this command again in the background, and returns once it is ready.
pub fn start_daemon() -> Result<()> {
    // The daemon would otherwise keep the pipes, sockets and locks of its starter open.
    close_fds::set_fds_cloexec_threadsafe(3, &[]);
    let mut child = Command::new(std::env::current_exe()?)
        // A recovery looks for Python beside the path that the user has run, which can be a link.
        .arg0(std::env::args_os().next().unwrap_or_default())
        .args(std::env::args_os().skip(1))
        .env(DAEMON_VARIABLE, "1")
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .context("cannot start the mount process")?;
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
pub fn report_ready(log_file: &File) -> Result<()> {
    // Until now, Ctrl-C in the starting terminal has reached this process too.
    rustix::process::setsid()?;
    std::env::set_current_dir("/")?;
    std::io::stderr().write_all(READY_MESSAGE.as_bytes())?;
    Ok(rustix::stdio::dup2_stderr(log_file)?)
}
