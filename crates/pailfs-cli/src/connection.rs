//! Connecting to a volume.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use pailfs_client::protocol::PROFILE_VARIABLE;
use pailfs_engine::format::Format;
use pailfs_engine::{DiskCache, Error, Options, Volume};
use pailfs_store::{RetryPolicy, Store, StoreConnection, SystemPlatform, VolumeUrl};
use pailfs_url::Scheme;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::commands::retention::parse_retention;
use crate::start_mode::find_engine_error;

const INITIAL_RETENTION_VARIABLE: &str = "PAILFS_INITIAL_RETENTION";
const NEW_VOLUME_FORMAT_VARIABLE: &str = "PAILFS_NEW_VOLUME_FORMAT";
/// For requests on manifests, leases and listings. Transfers of data wait for the sync timeout.
const COMMAND_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const COMMAND_RETRY_POLICY: RetryPolicy =
    RetryPolicy { retry_rejections: false, ..RetryPolicy::persist_for(COMMAND_RETRY_TIMEOUT) };

/// Parses a URL without echoing it in the error, since a malformed one can hold credentials.
pub fn parse_url(text: &str) -> Result<VolumeUrl> {
    Ok(text.parse()?)
}

/// Formats `error`. If a volume does not exist, names a pasted character of a URL argument.
pub fn format_error(error: &anyhow::Error) -> String {
    let mut urls = std::env::args_os().filter_map(|text| parse_url(text.to_str()?).ok());
    match (find_engine_error(error), urls.find_map(|url| url.describe_pasted_character())) {
        (Some(Error::VolumeNotFound), Some(cause)) => format!("{error:#}; {cause}"),
        _ => format!("{error:#}"),
    }
}

/// Resolves the store's configuration, and loads the credentials. Sends no request to the store.
pub async fn connect_backend(url: &VolumeUrl) -> Result<StoreConnection> {
    connect_with_profile(url, None).await
}

/// An AWS `profile`, or else `PAILFS_PROFILE`, replaces the configuration in the environment.
async fn connect_with_profile(url: &VolumeUrl, profile: Option<&str>) -> Result<StoreConnection> {
    // Each request in flight has its own connection, which exceeds the usual limit of 1,024.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    // A command can also use a directory, such as the temporary volume of `export`.
    let applies = |name: &String| !name.is_empty() && url.scheme != Scheme::File;
    let variable = std::env::var(PROFILE_VARIABLE).ok().filter(applies);
    Ok(StoreConnection::open(url, profile.or(variable.as_deref())).await?)
}

pub fn create_store(connection: StoreConnection) -> Store {
    Store::new(connection.backend, Arc::new(SystemPlatform::default()))
}

pub fn create_volume(
    backend: StoreConnection,
    options: Options,
    disk_cache: Option<DiskCache>,
) -> Arc<Volume> {
    Volume::new(create_store(backend), options, disk_cache, describe_process())
}

/// Like [`connect_with_options`], with the default settings.
pub async fn connect_for_command(url: &str) -> Result<Arc<Volume>> {
    connect_with_options(url, None, Options::default()).await
}

/// Connects for a command that only lists. Its first request fails fast, to report a wrong endpoint.
pub async fn connect_for_listing(url: &str) -> Result<Arc<Volume>> {
    let store = create_store(connect_backend(&parse_url(url)?).await?);
    let store = store.with_deferred_retry_policy(COMMAND_RETRY_POLICY);
    Ok(Volume::new(store, Options::default(), None, describe_process()))
}

/// Connects for a command that runs once, without a disk cache. Each request waits through an outage.
pub async fn connect_with_options(
    url: &str,
    profile: Option<&str>,
    options: Options,
) -> Result<Arc<Volume>> {
    let connection = connect_with_profile(&parse_url(url)?, profile).await?;
    let store = create_store(connection).with_retry_policy(COMMAND_RETRY_POLICY);
    let options = apply_new_volume_variables(options)?;
    Ok(Volume::new(store, options, None, describe_process()))
}

/// Returns `options` with the retention and the format that the environment sets for a volume that
/// this process creates.
pub fn apply_new_volume_variables(options: Options) -> Result<Options> {
    let read_variable = |name| std::env::var(name).ok().filter(|text| !text.is_empty());
    let retention = read_variable(INITIAL_RETENTION_VARIABLE).map(|text| parse_retention(&text));
    let new_volume_retention = retention.transpose().context(INITIAL_RETENTION_VARIABLE)?;
    // Format 2 lets the writers and collectors of earlier releases use a new volume, and lacks the
    // features of format 3. Set it only during a rolling update. See journal/format-3.md.
    let new_volume_format =
        match read_variable(NEW_VOLUME_FORMAT_VARIABLE).as_deref().map(str::trim) {
            None | Some("3") => Format::V3,
            Some("2") => Format::V2,
            Some(text) => bail!("{NEW_VOLUME_FORMAT_VARIABLE} must be 2 or 3, and is {text:?}"),
        };
    Ok(Options { new_volume_retention, new_volume_format, ..options })
}

pub fn describe_process() -> String {
    let system = rustix::system::uname();
    format!("{} pid {}", system.nodename().to_string_lossy(), std::process::id())
}
