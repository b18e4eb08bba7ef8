//! The HTTP endpoint of a mount or a daemon: `/metrics` for Prometheus, and `/health` for probes.
//!
//! Both are computed from [`MountStatus`], so neither sends a request to the store.

mod connections;
mod families;
mod follower;
mod latencies;

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result};
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use percent_encoding::percent_decode_str;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

pub use self::follower::start_follower_server;
pub use self::latencies::Latencies;
use crate::startup::bind_port;
use crate::status::MountStatus;

/// Parses `[HOST:]PORT`. The default host is loopback.
pub fn parse_address(text: &str) -> Result<SocketAddr> {
    if let Ok(port) = text.parse::<u16>() {
        return Ok((Ipv4Addr::LOCALHOST, port).into());
    }
    let address = text.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    address.context("expected PORT or HOST:PORT, such as 9464 or 0.0.0.0:9464")
}

/// Listens on `address`, if there is one. Connections wait until [`start_server`] is called.
pub async fn bind_listener(address: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let Some(address) = address else { return Ok(None) };
    let listener = bind_port(address).await;
    let listener =
        listener.with_context(|| format!("cannot listen on --metrics-address {address}"))?;
    tracing::info!(address = %listener.local_addr()?, "serving metrics");
    Ok(Some(listener))
}

/// Serves requests in the returned task. `collect_status` returns `None`
/// while no volume is open.
pub fn start_server(
    listener: TcpListener,
    collect_status: impl Fn() -> Option<MountStatus> + Clone + Send + Sync + 'static,
) -> JoinHandle<()> {
    start_multi_volume_server(listener, move || Vec::from_iter(collect_status()))
}

/// Like [`start_server`], for the volumes of a daemon.
pub fn start_multi_volume_server(
    listener: TcpListener,
    collect_statuses: impl Fn() -> Vec<MountStatus> + Clone + Send + Sync + 'static,
) -> JoinHandle<()> {
    let collect_health = collect_statuses.clone();
    let report_health = move |uri: Uri| async move {
        let url = uri.query().and_then(|query| query.strip_prefix("url="));
        let url = url.map(|url| percent_decode_str(url).decode_utf8_lossy());
        let mut statuses = collect_health();
        statuses.retain(|status| url.as_ref().is_none_or(|url| *url == status.volume.url));
        let worst_status = statuses.iter().min_by_key(|status| status.is_healthy);
        worst_status.map(render_health).ok_or(StatusCode::SERVICE_UNAVAILABLE)
    };
    let router = Router::new()
        .route("/metrics", get(move || async move { render_metrics(collect_statuses()) }))
        .route("/health", get(report_health));
    tokio::spawn(connections::serve_connections(listener, router))
}

fn render_metrics(mut statuses: Vec<MountStatus>) -> Response {
    if statuses.is_empty() {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    }
    // Several versions of a volume would have equal labels. The one that follows the writer is first.
    let mut labels = HashSet::new();
    statuses.retain(|status| labels.insert((status.volume.url.clone(), status.role.clone())));
    match families::encode_statuses(&statuses) {
        Ok(text) => ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

/// A failing or slow disk cache is reported without failing the check: reads stay correct, and a restart
/// would not repair the disk.
fn render_health(status: &MountStatus) -> Response {
    let status_code =
        if status.is_healthy { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    let disk_cache_error = status.task_errors.get("disk_cache").filter(|error| !error.recovered);
    let body = json!({
        "url": status.volume.url,
        "state": status.state,
        "error": status.error,
        "staleness_seconds": status.staleness_seconds,
        "last_commit_age_seconds": status.last_commit_age_seconds,
        "readers": status.readers,
        "disk_cache_error": disk_cache_error.map(|error| &error.message),
    });
    (status_code, Json(body)).into_response()
}
