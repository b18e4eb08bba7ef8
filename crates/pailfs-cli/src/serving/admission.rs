//! Answers a client's request for a volume: with an open one, with a new one, or with a refusal.
//!
//! No client gets a volume before a read of its manifest has succeeded, after the client has asked,
//! and with the client's own keys or with equal ones.

use std::sync::Arc;

use anyhow::{Context, Result};
use pailfs_client::opening::{Access, OpenReply, StoredVolume, VolumeRequest};
use pailfs_client::protocol::SnapshotSource;
use pailfs_client::{DaemonAddress, Error, ErrorKind};
use pailfs_engine::Volume;
use pailfs_socket::OpeningClient;
use pailfs_store::VolumeUrl;
use tokio::net::UnixStream;

use super::Daemon;
use super::outage_probe::OutageProbe;
use super::volume_table::{Insertion, VolumeEntry};
use crate::cache_directory::format_cache_name;
use crate::commands::serve::Arguments;
use crate::connection::{create_volume, parse_url};
use crate::start_mode::{StartMode, find_engine_error};
use crate::termination::SignalError;

/// A parsed [`VolumeRequest`].
pub struct OpenPlan {
    pub url: VolumeUrl,
    pub arguments: Arguments,
    pub access: Access,
    pub stored_source: Option<SnapshotSource>,
    pub outage_probe: OutageProbe,
}

enum Admission {
    /// The client's task must open the volume.
    Opener(Arc<VolumeEntry>),
    Answered(pailfs_client::Result<OpenReply>),
}

/// Returns the reply for an open that has failed with `error`.
pub fn convert_open_error(error: &anyhow::Error, arguments: &Arguments) -> Error {
    // The client starts another daemon, as it does after SIGKILL. A first open fails instead: a
    // supervisor can be stopping its client too, and a writer's open would go on to fence.
    let is_restartable =
        error.is::<SignalError>() && arguments.get_start_mode() != StartMode::First;
    let mut message = format!("{error:#}");
    if let Some(pailfs_engine::Error::VolumeNotFound) = find_engine_error(error) {
        let url = parse_url(&arguments.url).ok();
        message.extend(url.and_then(|url| Some(format!("; {}", url.describe_pasted_character()?))));
        // SQLAlchemy strips `?writer=true` from its URL, so an intended writer can start as a reader.
        message += "; only a writer creates one: call open_writer, or end the path with \
                    ?writer=true (in a SQLAlchemy URL, %3Fwriter=true)";
    }
    Error::new(
        if is_restartable { ErrorKind::Disconnected } else { ErrorKind::DaemonFailed },
        message,
    )
}

/// Reads the manifest. Returns `None` if a writer will create the volume.
pub async fn read_stored_volume(
    volume: &Volume,
    url: &VolumeUrl,
    arguments: &Arguments,
) -> Result<Option<StoredVolume>> {
    let read = || async {
        match volume.read_manifest().await {
            Err(pailfs_engine::Error::VolumeNotFound) if arguments.daemon.writer => Ok(None),
            result => {
                let manifest = result?.0;
                let (volume_id, version) = (manifest.volume_id.0, manifest.get_visible_version().0);
                Ok(Some(StoredVolume { volume_id, version }))
            }
        }
    };
    let result = arguments.get_start_mode().retry_open(volume, read).await;
    result.with_context(|| format!("cannot open {url}"))
}

fn parse_request(request: VolumeRequest) -> Result<OpenPlan> {
    let VolumeRequest { arguments, access, stored_source } = request;
    let arguments = Arguments::parse_request(arguments)?;
    let outage_probe = OutageProbe::new(&arguments);
    Ok(OpenPlan { url: parse_url(&arguments.url)?, arguments, access, stored_source, outage_probe })
}

impl Daemon {
    /// Answers one connection. If its client opens a volume, serves that until it is closed.
    pub(super) async fn serve_client(self: Arc<Self>, stream: UnixStream) {
        let is_ready = !self.termination.initialized() && !self.volumes.is_stopped();
        let request = OpeningClient::receive_request(stream, &self.token, is_ready).await;
        let Ok(Some((mut client, request))) = request else { return };
        let plan = match parse_request(request) {
            Ok(plan) => plan,
            Err(error) => {
                return client.send_reply(Err(Error::new(ErrorKind::DaemonFailed, error))).await;
            }
        };
        let Some(admission) = client
            .run_operation(self.admit_client(&plan), plan.outage_probe.subscribe_to_progress())
            .await
        else {
            return;
        };
        let is_starter = plan.access == Access::Starter;
        let entry = match admission {
            Ok(Admission::Opener(entry)) => Some(entry),
            Ok(Admission::Answered(reply)) => {
                client.send_reply(reply).await;
                None
            }
            Err(error) => {
                client.send_reply(Err(convert_open_error(&error, &plan.arguments))).await;
                None
            }
        };
        if is_starter {
            self.volumes.release_starter();
        }
        if let Some(entry) = entry {
            self.serve_volume(entry, plan, client).await;
        }
    }

    async fn admit_client(&self, plan: &OpenPlan) -> Result<Admission> {
        let cache_name = format_cache_name(&plan.url, &plan.arguments.daemon);
        let sharing_name = plan.arguments.format_sharing_name(&plan.url);
        loop {
            if self.termination.initialized() {
                if plan.access == Access::Starter {
                    return Err(SignalError.into());
                }
                self.volumes.wait_until_stopped().await;
            }
            match self.volumes.insert_volume(&cache_name, sharing_name.as_deref())? {
                Insertion::Inserted(entry) => return Ok(Admission::Opener(entry)),
                Insertion::Stopped => {
                    let error = Error::new(ErrorKind::Disconnected, "the daemon is exiting");
                    return Ok(Admission::Answered(Err(error)));
                }
                Insertion::Shared(entry) => {
                    if let Some(reply) = self.join_volume(&entry, plan).await? {
                        return Ok(Admission::Answered(Ok(reply)));
                    }
                }
            }
        }
    }

    /// Returns `None` if `entry` is no longer shared, so that the volume must be opened again.
    async fn join_volume(
        &self,
        entry: &Arc<VolumeEntry>,
        plan: &OpenPlan,
    ) -> Result<Option<OpenReply>> {
        let connection = self.connection.connect_volume(&plan.url);
        let volume = create_volume(connection, self.options.clone(), None);
        let wait_for_open = async {
            let stored_volume = match plan.access {
                Access::Proven(stored_volume) => stored_volume,
                Access::Starter | Access::SameKeys => {
                    read_stored_volume(&volume, &plan.url, &plan.arguments).await?
                }
            };
            Ok(tokio::select! {
                biased;
                _ = entry.removal.wait() => None,
                opened = entry.opened.wait() => Some((stored_volume, opened)),
            })
        };
        let Some((stored_volume, opened)) =
            plan.outage_probe.run_open(&volume, Box::pin(wait_for_open)).await?
        else {
            return Ok(None);
        };
        if !opened.server.is_accepting_sessions() {
            entry.removal.wait().await;
            return Ok(None);
        }
        let Some(StoredVolume { version, .. }) =
            stored_volume.filter(|stored| opened.server.is_showing_volume(stored.volume_id))
        else {
            self.volumes.stop_sharing(entry);
            return Ok(None);
        };
        if matches!(plan.access, Access::Proven(_)) && opened.volume.get_store().is_read_rejected()
        {
            return Ok(Some(OpenReply::Refused));
        }
        let address = DaemonAddress { stored_version: Some(version), ..opened.address.clone() };
        Ok(Some(OpenReply::Opened(address)))
    }
}
