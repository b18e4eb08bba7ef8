//! The log and the caches of a mount or a daemon.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use pailfs_engine::{Options, SharedResources};
use pailfs_store::{SystemPlatform, VolumeUrl};
use sd_notify::NotifyState;
use tracing::Level;

use crate::cache_directory::{create_cache_directory, open_disk_cache};
use crate::commands::daemon_arguments::DaemonArguments;
use crate::logging::LogFile;
use crate::termination::TerminationSignals;
use crate::{daemon, logging};

pub struct LocalResources {
    pub resources: Arc<SharedResources>,
    pub cache_directory: PathBuf,
    /// `None` with `--foreground`.
    background_log_file: Option<Arc<LogFile>>,
}

impl LocalResources {
    /// Starts logging, and opens the cache of `url`, and of the other volumes of `bucket`. Reduces
    /// `options.memory_limit` if that cache counts toward it.
    pub async fn open(
        url: &VolumeUrl,
        bucket: Option<String>,
        options: &mut Options,
        arguments: &DaemonArguments,
        default_log_name: &str,
    ) -> Result<(Self, TerminationSignals)> {
        let cache_directory = create_cache_directory(arguments)?;
        let default_log_path = (!arguments.foreground).then(|| match &cache_directory {
            Some(directory) => directory.join(default_log_name),
            None => "/dev/null".into(),
        });
        let log_path = arguments.log_file.clone().or(default_log_path);
        let log_file = log_path.map(|path| LogFile::open(&path)).transpose()?;
        logging::start_logging(Level::INFO, arguments.log_format, log_file.clone());
        let signals = TerminationSignals::new()?;
        let disk_cache = match &cache_directory {
            Some(directory) => {
                Some(open_disk_cache(directory, url, bucket, arguments, options).await?)
            }
            None => {
                tracing::warn!("there is no writable directory for a disk cache; set --cache-dir");
                None
            }
        };
        let local = Self {
            resources: SharedResources::new(options, disk_cache, &SystemPlatform::default()),
            cache_directory: cache_directory.unwrap_or_else(std::env::temp_dir),
            background_log_file: log_file.filter(|_| !arguments.foreground),
        };
        Ok((local, signals))
    }

    /// Completes the cache's writes. No file or directory is created afterwards.
    pub async fn close_files(&self) {
        self.background_log_file.iter().for_each(|log_file| log_file.disable_recreation());
        self.resources.close_cache().await;
    }

    /// Tells the supervisor, or the starting command, that the process serves requests.
    pub fn report_ready(&self) -> Result<()> {
        match &self.background_log_file {
            Some(log_file) => daemon::report_ready(&log_file.get_file()),
            None => notify_supervisor(NotifyState::Ready),
        }
    }
}

pub fn notify_supervisor(state: NotifyState) -> Result<()> {
    sd_notify::notify(&[state]).context("cannot write to NOTIFY_SOCKET")
}
