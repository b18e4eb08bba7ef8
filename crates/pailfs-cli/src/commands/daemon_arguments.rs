//! The options of `pailfs mount`, which `pailfs serve` takes too.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::Args;
use pailfs_duration::parse_duration;
use pailfs_engine::Options;

use crate::cache_directory::compute_partition;
use crate::connection::apply_new_volume_variables;
use crate::local_path::create_path_parser;
use crate::logging::LogFormat;
use crate::metrics::parse_address;
use crate::peers::PeerArguments;
use crate::version_arguments::VersionArguments;

pub const MIN_MEMORY_LIMIT: ByteSize = ByteSize::mib(16);
/// A smaller size is most likely a number whose unit is missing.
const MIN_CACHE_SIZE: ByteSize = ByteSize::kib(256);
const MAX_SIZE: ByteSize = ByteSize::pib(1);

#[derive(Args)]
pub struct DaemonArguments {
    /// Open as the writer: create the volume if it is absent, and fence all older writers
    #[arg(long, conflicts_with = "stored_version")]
    pub writer: bool,
    /// With --writer, store the writer's id in FILE, and exit with code 3 instead of fencing a
    /// writer that has opened since; for automatic restarts
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    pub writer_id_file: Option<PathBuf>,
    #[command(flatten)]
    pub version: VersionArguments,
    /// Write nothing, for read-only credentials; requires `pailfs retention URL --min-age`
    #[arg(long, conflicts_with_all = ["writer", "peer_address"])]
    no_lease: bool,
    /// Stay attached instead of returning once the mount is ready
    #[arg(long)]
    pub foreground: bool,
    /// Holds the disk cache, spill files and logs [default: ~/.cache/pailfs]
    #[arg(long, value_name = "DIRECTORY", value_parser = create_path_parser())]
    pub cache_dir: Option<PathBuf>,
    /// The size limit of the disk cache; 0 disables it. Mounts with one cache directory share the
    /// largest of their limits [default: 20GiB, and on tmpfs at most a 16th of the memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub cache_size: Option<ByteSize>,
    /// The memory for caches and upload buffers
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    memory_limit: ByteSize,
    /// How long a sync, a write or a read waits for the store before it fails
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = parse_daemon_duration)]
    sync_timeout: Duration,
    /// Do not wait for space in a full store; for the temporary volume of `pailfs export`
    #[arg(long, hide = true)]
    fail_when_full: bool,
    /// How long a snapshot's objects stay in the bucket after it is superseded or its reader is cut off
    #[arg(long, value_name = "DURATION", default_value = "30m", value_parser = parse_daemon_duration)]
    lease_duration: Duration,
    /// How often a writer compacts and collects garbage
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_daemon_duration)]
    maintenance_interval: Duration,
    /// Give all users of this machine full access to the mount
    #[arg(long)]
    pub allow_other: bool,
    /// Serve /metrics and /health over HTTP; HOST defaults to 127.0.0.1
    #[arg(long, value_name = "[HOST:]PORT", value_parser = parse_address)]
    pub metrics_address: Option<SocketAddr>,
    /// Report the state `overdue`, and fail /health, after this long without a commit
    #[arg(long, value_name = "DURATION", conflicts_with = "stored_version", value_parser = parse_age)]
    pub max_commit_age: Option<Duration>,
    #[command(flatten)]
    pub peers: PeerArguments,
    /// Append the log to FILE [default: standard error with --foreground, else CACHE_DIR/pailfs.log]
    #[arg(long, value_name = "FILE", value_parser = create_path_parser())]
    pub log_file: Option<PathBuf>,
    /// The format of the log
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

/// Returns `memory_limit` in bytes, if it is large enough.
pub(super) fn check_memory_limit(memory_limit: ByteSize) -> Result<u64> {
    ensure!(
        memory_limit >= MIN_MEMORY_LIMIT,
        "--memory-limit is {memory_limit}, and must be at least {MIN_MEMORY_LIMIT}"
    );
    Ok(memory_limit.as_u64())
}

pub(super) fn parse_size(text: &str) -> Result<ByteSize> {
    let size = text.trim().parse().ok().filter(|size| *size <= MAX_SIZE);
    size.ok_or_else(|| anyhow!("expected a size such as 512MiB or 20GiB, of at most {MAX_SIZE}"))
}

fn parse_daemon_duration(text: &str) -> Result<Duration> {
    let valid_range = Duration::from_millis(100)..=Options::MAX_LEASE_DURATION;
    let duration = parse_duration(text).filter(|duration| valid_range.contains(duration));
    duration.ok_or_else(|| anyhow!("expected a duration such as 90s or 5m, from 100ms to 24h"))
}

pub(super) fn parse_age(text: &str) -> Result<Duration> {
    let age = parse_duration(text).filter(|age| !age.is_zero());
    age.ok_or_else(|| anyhow!("expected a duration above 0, such as 90s or 26h"))
}

impl DaemonArguments {
    pub fn build_options(&self) -> Result<Options> {
        ensure!(
            self.lease_duration >= Duration::from_secs(3),
            "--lease-duration must be at least 3s, not {:?}",
            self.lease_duration
        );
        let cache_size = self.cache_size.unwrap_or_default();
        ensure!(
            cache_size.as_u64() == 0 || cache_size >= MIN_CACHE_SIZE,
            "--cache-size is {cache_size}, and must be 0 or at least {MIN_CACHE_SIZE}"
        );
        apply_new_volume_variables(Options {
            memory_limit: check_memory_limit(self.memory_limit)?,
            sync_timeout: self.sync_timeout,
            waits_for_space: !self.fail_when_full,
            lease_duration: self.lease_duration,
            has_reader_lease: !self.no_lease,
            maintenance_interval: self.maintenance_interval,
            compute_partition: |url| compute_partition(&url.to_string(), 0),
            ..Options::default()
        })
    }
}
