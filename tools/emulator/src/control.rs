//! The JSON control endpoint. Each request is one [`Command`] in the body of a POST.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response, StatusCode};
use s3s::Body;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::faults::network::NetworkSettings;
use crate::faults::rules::{RuleSpec, RuleStatus};
use crate::server::{Emulator, ListenerIdentity};
use crate::store::ConditionMode;

/// A bucket name cannot contain an underscore, so this path is not an S3 path.
pub const CONTROL_PATH: &str = "/_control";
const MAX_COMMAND_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
enum Command {
    AddListener {
        client: Option<String>,
        #[serde(default)]
        port: u16,
        #[serde(default)]
        bypass: bool,
    },
    SetNetwork {
        client: Option<String>,
        settings: NetworkSettings,
    },
    AddRule {
        rule: RuleSpec,
    },
    GetRule {
        id: usize,
    },
    WaitForRule {
        id: usize,
        minimum: RuleStatus,
        timeout_ms: u64,
    },
    ReleaseRule {
        id: usize,
    },
    ReleaseAllRules,
    SilenceConnections {
        client: String,
    },
    GetCounters,
    ResetCounters,
    GetUsage {
        bucket: String,
        #[serde(default)]
        prefix: String,
    },
    SetConditions {
        mode: ConditionMode,
    },
    SetClockOffset {
        offset_seconds: i32,
    },
}

/// Executes the command in `request`. A failure is a 400 with the body `{"error": MESSAGE}`.
pub async fn handle_request(emulator: &Arc<Emulator>, request: Request<Body>) -> Response<Body> {
    let result = async {
        let body = request.into_body().store_all_limited(MAX_COMMAND_BYTES).await;
        let command = serde_json::from_slice(&body.map_err(|error| anyhow!(error))?)?;
        execute_command(emulator, command).await
    };
    let (status, value) = match result.await {
        Ok(value) => (StatusCode::OK, value),
        Err(error) => (StatusCode::BAD_REQUEST, json!({ "error": format!("{error:#}") })),
    };
    let mut response = Response::new(Body::from(value.to_string()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

async fn execute_command(emulator: &Arc<Emulator>, command: Command) -> anyhow::Result<Value> {
    let Emulator { backend, network, rules, counters, .. } = emulator.as_ref();
    match command {
        Command::AddListener { client, port, bypass } => {
            let endpoint = emulator.start_listener(port, ListenerIdentity { client, bypass })?;
            return Ok(json!({ "endpoint": endpoint }));
        }
        Command::AddRule { rule } => return Ok(json!({ "id": rules.add_rule(rule)? })),
        Command::GetRule { id } => return Ok(json!(rules.get_rule(id)?.get_status())),
        Command::WaitForRule { id, minimum, timeout_ms } => {
            let timeout = Duration::from_millis(timeout_ms);
            return Ok(json!(rules.get_rule(id)?.wait_for_status(minimum, timeout).await));
        }
        Command::GetCounters => return Ok(json!({ "counters": counters.get_rows() })),
        Command::GetUsage { bucket, prefix } => {
            return Ok(json!(backend.get_store()?.get_usage(&bucket, &prefix)?));
        }
        Command::SetNetwork { client, settings } => network.update_settings(client, settings)?,
        Command::ReleaseRule { id } => rules.get_rule(id)?.release_requests(),
        Command::ReleaseAllRules => rules.release_all_rules(),
        Command::SilenceConnections { client } => drop(emulator.silenced_clients.send(client)),
        Command::ResetCounters => counters.clear_rows(),
        Command::SetConditions { mode } => backend.get_store()?.set_condition_mode(mode),
        Command::SetClockOffset { offset_seconds } => {
            backend.get_store()?.set_clock_offset(offset_seconds);
        }
    }
    Ok(json!({}))
}
