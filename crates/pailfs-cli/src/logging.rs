//! Log output. `PAILFS_LOG` sets the level of pailfs's own messages.
//!
//! Libraries log warnings only: at lower levels, they print request headers and replies, which
//! can hold credentials. The AWS SDK does so in warnings too, so it logs nothing.

use std::fs::{File, OpenOptions};
use std::io::{self, IsTerminal, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf, absolute};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::{Context, Result};
use clap::ValueEnum;
use pailfs_engine::is_disk_fault;
use parking_lot::Mutex;
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::cache_directory::create_private_directories;
use crate::log_thread::LogThread;

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// A file that is opened for appending, private to the user. Several mounts can share it.
pub struct LogFile {
    path: PathBuf,
    /// The file, and whether it is `/dev/null` because a disk fault prevented opening `path`.
    current: Mutex<(Arc<File>, bool)>,
    may_recreate: AtomicBool,
}

impl LogFile {
    /// Opens `path`. If its disk is full or has failed, messages are discarded until that succeeds.
    pub fn open(path: &Path) -> Result<Arc<Self>> {
        let (file, is_discarding) = match open_for_append(path) {
            Err(error) if is_disk_fault(&error, path) => {
                (open_for_append("/dev/null".as_ref())?, true)
            }
            result => (result.with_context(|| format!("cannot open log file {path:?}"))?, false),
        };
        let current = Mutex::new((Arc::new(file), is_discarding));
        Ok(Arc::new(Self { path: absolute(path)?, current, may_recreate: true.into() }))
    }

    /// Keeps the current file, even if it is deleted.
    pub fn disable_recreation(&self) {
        self.may_recreate.store(false, SeqCst);
    }

    /// Returns the file, and first tries to create it if it is absent or has been deleted.
    pub fn get_file(&self) -> Arc<File> {
        let (file, is_discarding) = &mut *self.current.lock();
        let is_deleted = file.metadata().is_ok_and(|metadata| metadata.nlink() == 0);
        if (*is_discarding || is_deleted)
            && self.may_recreate.load(SeqCst)
            && let Ok(new_file) = open_for_append(&self.path)
        {
            (*file, *is_discarding) = (Arc::new(new_file), false);
        }
        file.clone()
    }
}

/// Creates `path` and its directory if they are absent.
fn open_for_append(path: &Path) -> io::Result<File> {
    let open_file = || OpenOptions::new().create(true).append(true).mode(0o600).open(path);
    match (open_file(), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == io::ErrorKind::NotFound => {
            create_private_directories(parent).and_then(|()| open_file())
        }
        (result, _) => result,
    }
}

/// Logs warnings to standard error.
pub fn start_command_logging() {
    start_logging(Level::WARN, LogFormat::Text, None);
}

/// Logs to `file`, or to standard error.
pub fn start_logging(default_level: Level, format: LogFormat, file: Option<Arc<LogFile>>) {
    let level = std::env::var("PAILFS_LOG")
        .ok()
        .and_then(|level| level.parse().ok())
        .unwrap_or(default_level);
    let filter = Targets::new()
        .with_default(Level::WARN)
        .with_target("aws", LevelFilter::OFF)
        .with_target("fuser", Level::ERROR)
        .with_target("pailfs", level);
    let use_color = file.is_none() && io::stderr().is_terminal();
    let writer = match file {
        Some(file) => LogThread::new(move |message| file.get_file().write_all(message)),
        None => LogThread::new(|message| io::stderr().write_all(message)),
    };
    let layer = tracing_subscriber::fmt::layer().with_writer(Arc::new(writer)).with_ansi(use_color);
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer.with_filter(filter)).init();
}
