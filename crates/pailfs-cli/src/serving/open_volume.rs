//! The life of one volume in a daemon: its open, its sessions and its close.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::FutureExt;
use pailfs_client::opening::{Access, OpenReply};
use pailfs_client::{DaemonAddress, Error, ErrorKind};
use pailfs_engine::{Platform, Volume};
use pailfs_socket::{OpenWriter, OpeningClient, Server, ServerConfig, bind_socket, convert_source};
use pailfs_store::TaskGroup;
use pailfs_vfs::{Role, SharedCache, SnapshotSet};
use tokio::net::UnixListener;
use tokio::time::sleep;

use super::admission::{OpenPlan, convert_open_error};
use super::volume_table::{OpenVolume, VolumeEntry};
use super::{CLIENT_EXIT_WAIT, Daemon};
use crate::cache_directory::compute_partition;
use crate::connection::describe_process;
use crate::output::format_json;
use crate::peers::create_shared_cache;
use crate::socket_table::DAEMON_ID_SEPARATOR;
use crate::standby::classify_failed_takeover;
use crate::startup::open_writer;
use crate::status::MountStatus;
use crate::termination::SignalError;

/// How long the last client's close waits for the release of the lease, which writes no local file.
const LEASE_RELEASE_WAIT: Duration = Duration::from_secs(1);
const REJECTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A volume that is ready for sessions.
struct ServedVolume {
    server: Arc<Server>,
    shared_cache: Option<Arc<SharedCache>>,
    listener: UnixListener,
}

impl Daemon {
    /// Opens the volume of `entry` for `client`, and returns once it is closed.
    pub(super) async fn serve_volume(
        &self,
        entry: Arc<VolumeEntry>,
        plan: OpenPlan,
        mut client: OpeningClient,
    ) {
        let (url, plan) = (plan.url.to_string(), Arc::new(plan));
        let tasks = Arc::new(TaskGroup::new(tracing::error_span!("volume", url)));
        let open = tasks.run_task(self.open_for_client(&tasks, &entry, &plan).boxed());
        let mut open_role = None;
        let failure = match client
            .run_operation(open, plan.outage_probe.subscribe_to_progress())
            .await
            .flatten()
        {
            Some(Ok(Some(ServedVolume { server, shared_cache, listener }))) => {
                let address = entry.opened.wait().await.address.clone();
                client.send_reply(Ok(OpenReply::Opened(address))).await;
                tasks.run_task(self.serve_sessions(&server, listener, client)).await;
                open_role = Some((server, shared_cache));
                None
            }
            Some(Ok(None)) => Some((client, Ok(OpenReply::Refused))),
            Some(Err(error)) => Some((client, Err(convert_open_error(&error, &plan.arguments)))),
            None => {
                let error =
                    anyhow!("the open of {url} has crashed; the daemon's log has the cause");
                Some((client, Err(convert_open_error(&error, &plan.arguments))))
            }
        };
        let is_last = self.volumes.remove_volume(&entry);
        if let Some((mut client, reply)) = failure {
            client.send_reply(reply).await;
        }
        if let Some((server, shared_cache)) = open_role {
            tasks
                .run_task(self.close_volume(&server, shared_cache.as_deref(), is_last).boxed())
                .await;
        }
        if tasks.has_ended() {
            tracing::error!(url, "closed the volume after a panic; its clients are disconnected");
        }
        // The exit of the process ends the last client's connection, after the last local write.
        if !self.volumes.finish_close() {
            tasks.end_tasks();
        }
    }

    /// Returns `None` if the client can reach the volume, and this daemon cannot.
    async fn open_for_client(
        &self,
        tasks: &Arc<TaskGroup>,
        entry: &VolumeEntry,
        plan: &Arc<OpenPlan>,
    ) -> Result<Option<ServedVolume>> {
        let connection = self.connection.connect_volume(&plan.url);
        let mut options = self.options.clone();
        if let Some(key) = &plan.arguments.sharing_key {
            options.share_version(&plan.arguments.daemon.version.get_selector(), key);
        }
        let volume = Volume::with_resources(
            connection.create_sharing_store(tasks.clone()),
            options,
            &self.local.resources,
            compute_partition(&entry.cache_name.0, entry.cache_name.1),
            describe_process(),
        );
        let mode = plan.arguments.get_start_mode();
        let shared_cache = self.peer_node.clone().map(|node| {
            let store = connection.create_sharing_store(tasks.clone());
            create_shared_cache(node, &plan.url, &volume, store)
        });
        for error in &self.listen_errors {
            volume.record_outcome("listen", &Err::<(), _>(error));
        }
        // The descriptor is acquired before the lease, whose release a failure would skip.
        let mut address = DaemonAddress::generate()?;
        address.name += &format!("{DAEMON_ID_SEPARATOR}{:08x}", self.id);
        let listener = bind_socket(&address.name).context("cannot listen on an abstract socket")?;
        let (store, is_proven) = (volume.get_store(), matches!(plan.access, Access::Proven(_)));
        let is_refused = || is_proven && store.is_read_rejected() && !store.has_answered();
        let wait_for_refusal = async {
            while !is_refused() {
                sleep(REJECTION_CHECK_INTERVAL).await;
            }
        };
        let open = mode.retry_open(&volume, || open_first_role(&volume, plan));
        let role = tokio::select! {
            result = plan.outage_probe.run_open(&volume, Box::pin(open)) => result,
            _ = self.termination.wait() => Err(SignalError.into()),
            () = wait_for_refusal => return Ok(None),
        };
        if role.is_err() && is_refused() {
            return Ok(None);
        }
        let role = role.with_context(|| format!("cannot open {}", plan.url))?;
        let opened = create_server(volume, role, plan, shared_cache.clone(), address);
        let server = opened.server.clone();
        if let (Access::Proven(Some(stored)), Some(_)) = (plan.access, server.get_role())
            && !server.is_showing_volume(stored.volume_id)
        {
            server.close_role().await;
            return Ok(None);
        }
        let (socket, writer) = (&opened.address.name, plan.arguments.daemon.writer);
        tracing::info!(url = %plan.url, socket, writer, "serving");
        if let Some(shared_cache) = &shared_cache {
            let server = server.clone();
            shared_cache.start_sharing(move || server.get_role());
        }
        drop(entry.opened.set(opened));
        Ok(Some(ServedVolume { server, shared_cache, listener }))
    }

    async fn serve_sessions(
        &self,
        server: &Arc<Server>,
        listener: UnixListener,
        mut client: OpeningClient,
    ) {
        let wait_for_termination = async {
            self.termination.wait().await;
            if matches!(server.get_role(), Some(Role::Reader(_))) {
                sleep(CLIENT_EXIT_WAIT).await;
            }
        };
        tokio::select! {
            biased;
            () = server.wait_until_unused(async move { client.wait_for_end().await }) => {}
            () = wait_for_termination => {}
            () = server.clone().accept_connections(listener) => {}
        }
    }

    /// Releases the lease. After the daemon's last volume, also ends the writes to local files.
    async fn close_volume(
        &self,
        server: &Server,
        shared_cache: Option<&SharedCache>,
        is_last: bool,
    ) {
        let close_local_files = async || {
            if is_last {
                self.local.close_files().await;
            }
        };
        let stop_local_writes = async {
            close_local_files().await;
            sleep(LEASE_RELEASE_WAIT).await;
        };
        let stop_sharing = async {
            if let Some(shared_cache) = shared_cache {
                shared_cache.stop_sharing().await;
            }
        };
        let mut close_role = std::pin::pin!(async {
            tokio::join!(stop_sharing, server.close_role());
        });
        let is_role_closed = tokio::select! {
            () = stop_local_writes => false,
            () = &mut close_role => {
                close_local_files().await;
                true
            }
        };
        tracing::info!("stopped");
        if !is_role_closed {
            server.release_last_client();
            close_role.await;
        }
    }
}

fn create_server(
    volume: Arc<Volume>,
    role: Option<Role>,
    plan: &Arc<OpenPlan>,
    shared_cache: Option<Arc<SharedCache>>,
    address: DaemonAddress,
) -> OpenVolume {
    let (status_volume, url) = (volume.clone(), plan.url.to_string());
    let arguments = &plan.arguments.daemon;
    let (max_commit_age, is_writer) = (arguments.max_commit_age, arguments.writer);
    let collect_status = move |role: &Role, server: &Server| {
        let is_standby = is_writer && matches!(role, Role::Reader(_));
        MountStatus::collect(
            &status_volume,
            role,
            server.count_open_handles(),
            &url,
            shared_cache.as_deref(),
            max_commit_age.filter(|_| !is_standby),
        )
        .add_readers(server.list_readers())
    };
    let collect_metrics = collect_status.clone();
    let server = Server::new(ServerConfig {
        volume: volume.clone(),
        token: address.token.clone(),
        role,
        open_writer: is_writer.then(|| defer_writer(&volume, plan)),
        is_writer_borrowed: false,
        render_status: Box::new(move |role, server| format_json(&collect_status(role, server))),
    });
    let metrics_server = server.clone();
    let collect_status =
        Box::new(move || Some(collect_metrics(&metrics_server.get_role()?, &metrics_server)));
    OpenVolume { address, volume, server, collect_status }
}

/// A writer's volume starts as a reader, so that its client can check the database before it fences.
async fn open_first_role(volume: &Arc<Volume>, plan: &OpenPlan) -> Result<Option<Role>> {
    let selector = plan.arguments.daemon.version.get_selector();
    let snapshots = match plan.stored_source.as_ref().map(convert_source) {
        _ if plan.arguments.daemon.writer => {
            tokio::join!(SnapshotSet::open_if_present(volume), volume.prepare_takeover()).0?
        }
        Some(source) => Some(SnapshotSet::reopen_version(volume, &selector, &source).await?),
        None => Some(SnapshotSet::open_version(volume, &selector).await?),
    };
    Ok(snapshots.map(Role::Reader))
}

fn defer_writer(volume: &Arc<Volume>, plan: &Arc<OpenPlan>) -> OpenWriter {
    let (volume, plan) = (volume.clone(), plan.clone());
    Box::new(move |inactive_version, check_manifest| {
        let (volume, plan) = (volume.clone(), plan.clone());
        Box::pin(async move {
            let arguments = &plan.arguments.daemon;
            let open = || open_writer(&volume, arguments, inactive_version, &check_manifest);
            plan.arguments.get_start_mode().retry_open(&volume, open).await.map_err(|error| {
                let kind = inactive_version.and(classify_failed_takeover(&error));
                let message = format!("cannot open {}: {error:#}", plan.url);
                Error::new(kind.unwrap_or(ErrorKind::DaemonFailed), message)
            })
        })
    })
}
