//! The options that `import`, `export`, `verify` and `restore` share.

use std::sync::Arc;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use pailfs_engine::{Options, Volume};

use super::daemon_arguments::{check_memory_limit, parse_size};
use crate::connection::connect_with_options;

#[derive(Args)]
pub struct TransferArguments {
    /// The memory for data in flight, which bounds throughput on a fast network
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    memory_limit: ByteSize,
}

impl TransferArguments {
    pub async fn connect_volume(&self, url: &str) -> Result<Arc<Volume>> {
        let memory_limit = check_memory_limit(self.memory_limit)?;
        let options = Options { memory_limit, is_bulk_transfer: true, ..Options::default() };
        connect_with_options(url, options).await
    }
}
