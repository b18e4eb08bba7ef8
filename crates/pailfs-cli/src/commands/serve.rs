//! `pailfs serve`: finds or becomes the daemon of the extension that runs it.
//!
//! The reply, a frame with a `Result<ElectedDaemon>`, goes to the socket that is standard input. The
//! client then sends the same arguments to that daemon, which opens the volume.

use std::ffi::OsString;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::absolute;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Command, FromArgMatches};
use pailfs_client::opening::{Access, ElectedDaemon, FIRST_NAME_ARGUMENT, FileDigest, OpenReply};
use pailfs_client::protocol::{RESTART_ARGUMENT, STANDBY_ARGUMENT, encode_frame};
use pailfs_engine::{Options, VersionSelector};
use pailfs_socket::{ABANDONED_OPEN_TIMEOUT, OpeningClient};
use pailfs_store::{VolumeUrl, list_configuration_files};
use tokio::io::AsyncReadExt;
use tokio::net::UnixListener;

use super::daemon_arguments::{DaemonArguments, parse_age};
use crate::connection::{create_volume, parse_url};
use crate::election::{Election, elect_daemon, list_shared_addresses};
use crate::serving::{Daemon, OutageProbe, convert_open_error, read_stored_volume};
use crate::start_mode::StartMode;

/// The starts of the arguments in which the volumes of one daemon can differ.
const VOLUME_ARGUMENTS: [&str; 7] = [
    RESTART_ARGUMENT,
    STANDBY_ARGUMENT,
    FIRST_NAME_ARGUMENT,
    "--sharing-key=",
    "--snapshot=",
    "--at=",
    "--at-version=",
];

#[derive(Args)]
#[command(args_override_self = true, disable_help_flag = true)]
#[command(mut_arg("foreground", |argument| argument.hide(true)))]
#[command(mut_arg("allow_other", |argument| argument.hide(true)))]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    pub url: String,
    /// With --snapshot, --at or --at-version, share the version among the clients that give KEY
    #[arg(long, value_name = "KEY", requires = "stored_version")]
    pub sharing_key: Option<String>,
    /// Refuse an attach while the daemon has this many open volumes
    #[arg(long, value_name = "COUNT", default_value = "16384")]
    pub max_volumes: std::num::NonZeroUsize,
    /// Stop the polls of a volume that no client has used for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_age)]
    dormancy_timeout: Duration,
    /// Replace a daemon that has exited
    #[arg(long, hide = true)]
    restart: bool,
    /// With --writer, wait through faults of the store
    #[arg(long, hide = true)]
    standby: bool,
    /// With --writer, share the daemon among the writers that give this name
    #[arg(long, hide = true)]
    writer_group: Option<String>,
    /// Skip this many of the names that daemons share
    #[arg(long, hide = true, default_value_t)]
    first_name_index: u8,
    #[command(flatten)]
    pub daemon: DaemonArguments,
}

impl Arguments {
    /// Parses what a client has sent to a daemon.
    pub fn parse_request(arguments: Vec<OsString>) -> Result<Self> {
        let command = Self::augment_args(Command::new("pailfs serve").no_binary_name(true));
        let parsed = command.try_get_matches_from(arguments);
        let parsed = parsed.and_then(|matches| Self::from_arg_matches(&matches));
        parsed
            .map_err(|error| anyhow!("{}", error.to_string().trim().trim_start_matches("error: ")))
    }

    pub fn get_start_mode(&self) -> StartMode {
        match self {
            Self { restart: true, .. } => StartMode::Restart,
            Self { standby: true, .. } => StartMode::Standby,
            _ => StartMode::First,
        }
    }

    /// Returns what the clients that share one open volume have in common. `None` if it is private.
    pub fn format_sharing_name(&self, url: &VolumeUrl) -> Option<String> {
        let selector = self.daemon.version.get_selector();
        let is_shared = selector == VersionSelector::Latest || self.sharing_key.is_some();
        (is_shared && !self.daemon.writer)
            .then(|| format!("{url} {selector:?} {:?}", self.sharing_key))
    }

    /// Returns what the clients that share a daemon have in common, beside their store and keys.
    fn format_configuration(&self, url: &VolumeUrl, options: &Options) -> String {
        let is_volume_argument = |argument: &OsString| {
            let bytes = argument.as_encoded_bytes();
            VOLUME_ARGUMENTS.iter().any(|start| bytes.starts_with(start.as_bytes()))
        };
        let mut command_line = Vec::from_iter(std::env::args_os().skip(1));
        command_line.retain(|argument| *argument != *self.url && !is_volume_argument(argument));
        // A relative path names another file in each working directory.
        let DaemonArguments { cache_dir, log_file, writer_id_file, .. } = &self.daemon;
        let paths = [cache_dir, log_file, writer_id_file].map(|path| absolute(path.as_ref()?).ok());
        let retention = options.new_volume_retention.filter(|_| self.daemon.writer);
        format!("{:?}", (command_line, paths, url.scheme, &url.bucket, retention))
    }
}

pub async fn run_serve(arguments: Arguments) -> Result<()> {
    let mut client = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    client.set_nonblocking(true)?;
    let probe = OutageProbe::new(&arguments);
    let election = Box::pin(find_or_start_daemon(&arguments, &client, &probe));
    let result = match arguments.restart {
        true => run_with_progress(&client, &probe, election).await?,
        false => election.await,
    };
    let (reply, daemon) = match result {
        Ok((elected, daemon)) => (Ok(elected), daemon),
        Err(error) => (Err(convert_open_error(&error, &arguments)), None),
    };
    // The socket's buffer has space, and a failure shows as the end of the stream.
    drop(client.write_all(&encode_frame(&reply, 0)));
    if let Some((daemon, listener)) = daemon {
        daemon.serve_clients(listener, wait_for_exit(&client)).await;
    }
    Ok(())
}

/// Runs `election`, whose proof of access waits through an outage, and sends `client` the results of `probe`.
async fn run_with_progress<T>(
    client: &UnixStream,
    probe: &OutageProbe,
    election: impl Future<Output = T>,
) -> Result<T> {
    let mut client = OpeningClient::from_starter(client.try_clone()?.try_into()?)?;
    let output = client.run_operation(election, probe.subscribe_to_progress()).await;
    client.send_reply(Ok(OpenReply::Elected)).await;
    output.context("the client has exited")
}

/// Returns once `client` needs this process no longer, or has been interrupted or killed.
async fn wait_for_exit(client: &UnixStream) {
    match client.try_clone().and_then(tokio::net::UnixStream::from_std) {
        Ok(mut client) => drop(client.read_u8().await),
        Err(error) => tracing::warn!(%error, "cannot watch the starting client"),
    }
}

/// Runs `operation`, unless `client` is interrupted or killed first.
async fn run_for_client<T>(
    client: &UnixStream,
    operation: impl Future<Output = Result<T>>,
) -> Result<T> {
    let wait_until_abandoned = async {
        wait_for_exit(client).await;
        tokio::time::sleep(ABANDONED_OPEN_TIMEOUT).await;
    };
    tokio::select! {
        result = operation => result,
        () = wait_until_abandoned => Err(anyhow!("the client has exited")),
    }
}

/// Also returns the daemon itself, if this process has won the election.
async fn find_or_start_daemon(
    arguments: &Arguments,
    client: &UnixStream,
    probe: &OutageProbe,
) -> Result<(ElectedDaemon, Option<(Arc<Daemon>, UnixListener)>)> {
    let mode = arguments.get_start_mode();
    let (url, mut options) = (parse_url(&arguments.url)?, arguments.daemon.build_options()?);
    // Peers read this daemon's share, whatever its own clients do. Only polls show a reader
    // the age of the last commit.
    let is_monitoring_commits =
        arguments.daemon.max_commit_age.is_some() && !arguments.daemon.writer;
    if !arguments.daemon.peers.is_enabled() && !is_monitoring_commits {
        options.dormancy_timeout = arguments.dormancy_timeout;
    }
    reject_unused_options(&arguments.daemon)?;
    // The files are read first, so that the client notices a change during this command.
    let files = FileDigest::new(list_configuration_files());
    let backend = run_for_client(client, mode.connect_backend(&url, options.sync_timeout)).await?;
    let configuration_files = backend.identity.is_static.then_some(files);
    let configuration = arguments.format_configuration(&url, &options);
    let mut addresses = list_shared_addresses(&backend.identity, &configuration);
    addresses.retain(|(index, _)| *index >= arguments.first_name_index);
    let prove_access = async || {
        let volume = create_volume(backend.clone(), options.clone(), None);
        probe.run_open(&volume, Box::pin(read_stored_volume(&volume, &url, arguments))).await
    };
    let (name_index, address, election) =
        run_for_client(client, elect_daemon(addresses, prove_access)).await?;
    let (access, daemon) = match election {
        Election::Lost(stored_volume) => (Access::Proven(stored_volume), None),
        Election::Won(listener) => {
            let is_replacement = mode == StartMode::Restart || name_index > 0;
            let token = address.token.clone();
            let start =
                Daemon::start(&url, backend, options, arguments, is_replacement, token, &listener);
            (Access::Starter, Some((run_for_client(client, start).await?, listener)))
        }
    };
    Ok((ElectedDaemon { address, name_index, access, configuration_files }, daemon))
}

fn reject_unused_options(arguments: &DaemonArguments) -> Result<()> {
    for (is_unused, name, cause) in [
        (arguments.foreground, "--foreground", "the daemon always runs in the background"),
        (arguments.allow_other, "--allow-other", "the daemon is private to its user"),
        (
            arguments.writer_id_file.is_some() && !arguments.writer,
            "--writer-id-file",
            "a reader has no writer id",
        ),
    ] {
        ensure!(!is_unused, "mount_options must not contain {name}: {cause}");
    }
    Ok(())
}
