//! The HTTP endpoint of `pailfs copy --follow`.

use std::collections::HashMap;

use axum::http::{StatusCode, header};
use axum::routing::get;
use axum::{Json, Router};
use pailfs_vfs::transfer::{FollowerState, FollowerStatus};
use prometheus::{Gauge, IntCounter, Opts, Registry, Result, TextEncoder};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::connections::serve_connections;

/// Returns `status` in the Prometheus text format. An unknown lag is infinite, so that it alerts.
fn encode_status(status: &FollowerStatus, labels: &HashMap<String, String>) -> Result<String> {
    let registry = Registry::new();
    let create_options = |name: &str, help: &str| {
        Opts::new(name, help)
            .namespace("pailfs")
            .subsystem("replication")
            .const_labels(labels.clone())
    };
    let is_healthy = status.state == FollowerState::Following;
    for (name, help, value) in [
        ("healthy", "1 if /health succeeds", Some(f64::from(is_healthy))),
        (
            "lag_seconds",
            "The replica has every commit of the source that is older than this",
            status.lag_seconds.or(Some(f64::INFINITY)),
        ),
        ("version", "The source's version in the replica", status.version.map(|v| v.0 as f64)),
        (
            "source_version",
            "The newest version that was seen in the source",
            status.source_version.map(|version| version.0 as f64),
        ),
    ] {
        if let Some(value) = value {
            let gauge = Gauge::with_opts(create_options(name, help))?;
            gauge.set(value);
            registry.register(Box::new(gauge))?;
        }
    }
    let counter_options = create_options("copied_bytes_total", "The content of the copied chunks");
    let counter = IntCounter::with_opts(counter_options)?;
    counter.inc_by(status.copied_bytes);
    registry.register(Box::new(counter))?;
    TextEncoder::new().encode_to_string(&registry.gather())
}

/// Serves `/metrics`, and `/health` with the status as its body, in the returned task.
pub fn start_follower_server(
    listener: TcpListener,
    source_url: String,
    target_url: String,
    get_status: impl Fn() -> FollowerStatus + Clone + Send + Sync + 'static,
) -> JoinHandle<()> {
    let labels = HashMap::from([("source_url".into(), source_url), ("url".into(), target_url)]);
    let get_health = get_status.clone();
    let report_health = move || async move {
        let status = get_health();
        let is_healthy = status.state == FollowerState::Following;
        (if is_healthy { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, Json(status))
    };
    let report_metrics = move || async move {
        encode_status(&get_status(), &labels)
            .map(|text| ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
            .map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
    };
    let router =
        Router::new().route("/metrics", get(report_metrics)).route("/health", get(report_health));
    tokio::spawn(serve_connections(listener, router))
}
