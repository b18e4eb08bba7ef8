//! The options that `import`, `export`, `copy`, `verify` and `restore` share.

use std::sync::Arc;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use pailfs_engine::{Options, Snapshot, Volume};
use pailfs_vfs::transfer::CopySource;

use super::daemon_arguments::{check_memory_limit, parse_size};
use crate::connection::connect_with_options;

/// An object that has been read in part takes its space twice, so few are read at once.
const TEMPORARY_MEMORY_BYTES: u64 = 32 << 20;

#[derive(Args)]
pub struct TransferArguments {
    /// The memory for data in flight, which bounds throughput on a fast network
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    memory_limit: ByteSize,
}

impl TransferArguments {
    pub fn build_options(&self) -> Result<Options> {
        let memory_limit = check_memory_limit(self.memory_limit)?;
        Ok(Options { memory_limit, is_bulk_transfer: true, ..Options::default() })
    }

    pub async fn connect_volume(&self, url: &str) -> Result<Arc<Volume>> {
        connect_with_options(url, None, self.build_options()?).await
    }

    /// Connects to a local volume whose objects are deleted while it is read.
    pub async fn connect_temporary_volume(&self, url: &str) -> Result<Arc<Volume>> {
        let mut options = self.build_options()?;
        options.memory_limit = options.memory_limit.min(TEMPORARY_MEMORY_BYTES);
        options.waits_for_space = false;
        connect_with_options(url, None, options).await
    }
}

/// The options of a transfer that only reads its volume.
#[derive(Args)]
pub struct SourceArguments {
    /// Write nothing to the volume, for read-only credentials; requires `pailfs retention URL
    /// --min-age`
    #[arg(long)]
    no_lease: bool,
    #[command(flatten)]
    pub transfer: TransferArguments,
}

impl SourceArguments {
    pub async fn connect_volume(&self, url: &str) -> Result<Arc<Volume>> {
        let options =
            Options { has_reader_lease: !self.no_lease, ..self.transfer.build_options()? };
        connect_with_options(url, None, options).await
    }

    /// Connects to the target of a copy of `source`.
    pub async fn connect_target(
        &self,
        url: &str,
        profile: Option<&str>,
        source: &Snapshot,
    ) -> Result<Arc<Volume>> {
        let options = CopySource::build_target_options(source, self.transfer.build_options()?)?;
        connect_with_options(url, profile, options).await
    }
}
