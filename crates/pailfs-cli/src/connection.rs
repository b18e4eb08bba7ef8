//! Connecting to a volume.

use std::sync::Arc;

use anyhow::Result;
use pailfs_engine::{DiskCache, Options, Volume};
use pailfs_store::{S3Backend, Store, SystemPlatform, VolumeUrl};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Parses a URL without echoing it in the error, since a malformed one can hold credentials.
pub fn parse_url(text: &str) -> Result<VolumeUrl> {
    Ok(text.parse()?)
}

/// Configures the connection to `url`. Sends no request to the store.
pub async fn connect_volume(
    url: &VolumeUrl,
    options: Options,
    disk_cache: Option<DiskCache>,
) -> Result<Arc<Volume>> {
    // Each request in flight has its own connection, which exceeds the usual limit of 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let store =
        Store::new(Arc::new(S3Backend::connect(url).await?), Arc::new(SystemPlatform::default()));
    let host = format!(
        "{} pid {}",
        rustix::system::uname().nodename().to_string_lossy(),
        std::process::id()
    );
    Ok(Volume::new(store, options, disk_cache, host))
}

/// Connects for a command that runs once: default settings and no disk cache.
pub async fn connect_for_command(url: &str) -> Result<Arc<Volume>> {
    connect_volume(&parse_url(url)?, Options::default(), None).await
}
