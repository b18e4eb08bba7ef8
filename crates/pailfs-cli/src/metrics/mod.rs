//! The HTTP endpoint of a mount: `/metrics` for Prometheus, and `/health` for probes.
//!
//! Both are computed from [`MountStatus`], so neither sends a request to the store.

mod connections;
mod families;
mod latencies;

use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};

use anyhow::{Context, Result};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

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
    let collect_health = collect_status.clone();
    let router = Router::new()
        .route(
            "/metrics",
            get(move || async move {
                collect_status().as_ref().map(render_metrics).ok_or(StatusCode::SERVICE_UNAVAILABLE)
            }),
        )
        .route(
            "/health",
            get(move || async move {
                collect_health().as_ref().map(render_health).ok_or(StatusCode::SERVICE_UNAVAILABLE)
            }),
        );
    tokio::spawn(connections::serve_connections(listener, router))
}

fn render_metrics(status: &MountStatus) -> Response {
    match families::encode_status(status) {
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
        "state": status.state,
        "error": status.error,
        "staleness_seconds": status.staleness_seconds,
        "last_commit_age_seconds": status.last_commit_age_seconds,
        "readers": status.readers,
        "disk_cache_error": disk_cache_error.map(|error| &error.message),
    });
    (status_code, Json(body)).into_response()
}
