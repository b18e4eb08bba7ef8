//! `pailfs unmount`.

use std::fs::OpenOptions;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pailfs_fuse::{MountpointState, SHUTDOWN_FILE_NAME, detach_mount, inspect_mountpoint};

use crate::local_path::create_path_parser;

const DETACH_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Args)]
pub struct Arguments {
    /// The directory that `pailfs mount` was given
    #[arg(value_parser = create_path_parser())]
    mountpoint: PathBuf,
}

pub fn run_unmount(Arguments { mountpoint }: &Arguments) -> Result<()> {
    let inspect =
        || inspect_mountpoint(mountpoint).with_context(|| format!("cannot inspect {mountpoint:?}"));
    let state = inspect()?;
    match state {
        MountpointState::Unmounted => bail!("{mountpoint:?} is not a pailfs mount"),
        MountpointState::Dead => {
            return detach_mount(mountpoint).context("cannot detach the dead mount");
        }
        MountpointState::Mounted(_) => {}
    }
    let shutdown_file =
        OpenOptions::new().read(true).write(true).open(mountpoint.join(SHUTDOWN_FILE_NAME));
    let sync_error = match shutdown_file.and_then(io::read_to_string) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            bail!("{mountpoint:?} is not a pailfs mount")
        }
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            bail!("{mountpoint:?} is busy: files on it are still open")
        }
        result => {
            result.with_context(|| format!("cannot shut down the mount at {mountpoint:?}"))?
        }
    };
    let deadline = Instant::now() + DETACH_TIMEOUT;
    while inspect().is_ok_and(|current| current == state) {
        ensure!(
            Instant::now() < deadline,
            "the mount at {mountpoint:?} has shut down, but is still attached"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    ensure!(sync_error.is_empty(), "unmounted {mountpoint:?}, but {sync_error}");
    Ok(())
}
