//! Fault rules: which requests they select, and their progress counts.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::RwLock;
use rand::RngExt;
use rand::rngs::SmallRng;
use s3s::S3ErrorCode;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::random::create_generator;
use crate::request::{Operation, RequestSummary};

/// What happens to a request that a rule selects. A hold lasts until the rule is released, or
/// for `delay_ms`.
#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Holds the request, then serves it, even if the client has disconnected.
    Pause,
    /// Holds the request, then resets the connection. The request is never applied.
    BlackHole,
    /// Resets the connection without applying the request.
    Reset,
    /// Responds with `status` without applying the request.
    Error,
    /// Applies the request, then responds with `status`.
    ApplyThenError,
    /// Applies the request, then resets the connection.
    ApplyThenDrop,
    /// Resets the connection, holds the request, then applies it.
    ApplyLate,
    /// Applies the request, then holds the response.
    DelayResponse,
    /// Sends the headers and half of the response body, then closes the connection.
    TruncateBody,
}

/// An HTTP status that a rule can inject, with the error code that S3 sends for it.
#[derive(Clone, Deserialize)]
#[serde(try_from = "u16")]
pub struct InjectedError(pub S3ErrorCode);

impl TryFrom<u16> for InjectedError {
    type Error = String;

    fn try_from(status: u16) -> Result<Self, String> {
        Ok(Self(match status {
            403 => S3ErrorCode::AccessDenied,
            404 => S3ErrorCode::NoSuchKey,
            409 => S3ErrorCode::ConditionalRequestConflict,
            412 => S3ErrorCode::PreconditionFailed,
            500 => S3ErrorCode::InternalError,
            503 => S3ErrorCode::SlowDown,
            _ => {
                return Err(format!("status must be 403, 404, 409, 412, 500 or 503, got {status}"));
            }
        }))
    }
}

/// The definition of a rule. An unset filter matches every request.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RuleSpec {
    pub action: Action,
    pub status: Option<InjectedError>,
    delay_ms: Option<u32>,
    client: Option<String>,
    method: Option<String>,
    operation: Option<Operation>,
    key_contains: Option<String>,
    /// The number of initial matches to pass through.
    #[serde(default)]
    skip: u64,
    /// The maximum number of requests to select.
    count: Option<u64>,
    probability: Option<f64>,
}

impl RuleSpec {
    fn matches_request(&self, summary: &RequestSummary) -> bool {
        let method = summary.method.as_str();
        self.client.as_ref().is_none_or(|client| *client == summary.client)
            && self.method.as_ref().is_none_or(|expected| expected.eq_ignore_ascii_case(method))
            && self.operation.is_none_or(|operation| operation == summary.operation)
            && self.key_contains.as_ref().is_none_or(|substring| summary.key.contains(substring))
    }
}

/// The progress of a rule.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct RuleStatus {
    /// Requests that passed the filters, including skipped ones.
    matched_count: u64,
    /// Requests that reached the fault. For actions that apply the request first, it is applied.
    triggered_count: u64,
    /// Selected requests that the server has finished with.
    completed_count: u64,
}

struct RuleState {
    status: RuleStatus,
    selected_count: u64,
    generator: SmallRng,
}

/// An installed rule.
pub struct Rule {
    pub spec: RuleSpec,
    state: watch::Sender<RuleState>,
    is_released: watch::Sender<bool>,
}

impl Rule {
    fn select_request(&self, summary: &RequestSummary) -> bool {
        if *self.is_released.borrow() || !self.spec.matches_request(summary) {
            return false;
        }
        let mut is_selected = false;
        self.state.send_modify(|state| {
            state.status.matched_count += 1;
            is_selected = state.status.matched_count > self.spec.skip
                && self.spec.count.is_none_or(|count| state.selected_count < count)
                && self
                    .spec
                    .probability
                    .is_none_or(|probability| state.generator.random_bool(probability));
            state.selected_count += u64::from(is_selected);
        });
        is_selected
    }

    /// Records that a request reached the fault.
    pub fn record_trigger(&self) {
        self.state.send_modify(|state| state.status.triggered_count += 1);
    }

    /// Records that the server has finished with a selected request.
    pub fn record_completion(&self) {
        self.state.send_modify(|state| state.status.completed_count += 1);
    }

    /// Waits until the rule is released or `delay_ms` has elapsed.
    pub async fn hold_request(&self) {
        let delay = self.spec.delay_ms.map_or(Duration::MAX, |ms| Duration::from_millis(ms.into()));
        let mut receiver = self.is_released.subscribe();
        let _ = tokio::time::timeout(delay, receiver.wait_for(|is_released| *is_released)).await;
    }

    /// Deactivates the rule and ends its holds.
    pub fn release_requests(&self) {
        self.is_released.send_replace(true);
    }

    /// Returns the current counts.
    pub fn get_status(&self) -> RuleStatus {
        self.state.borrow().status
    }

    /// Returns the counts once each has reached its value in `minimum`, or after `timeout`.
    pub async fn wait_for_status(&self, minimum: RuleStatus, timeout: Duration) -> RuleStatus {
        let mut receiver = self.state.subscribe();
        let reached = receiver.wait_for(|RuleState { status, .. }| {
            status.matched_count >= minimum.matched_count
                && status.triggered_count >= minimum.triggered_count
                && status.completed_count >= minimum.completed_count
        });
        let _ = tokio::time::timeout(timeout, reached).await;
        self.get_status()
    }
}

/// All rules in order of creation. A rule's id is its index.
pub struct Rules {
    rules: RwLock<Vec<Arc<Rule>>>,
    seed: u64,
}

impl Rules {
    /// Creates an empty list. `seed` determines which matches a rule with a probability selects.
    pub fn new(seed: u64) -> Self {
        Self { rules: RwLock::default(), seed }
    }

    /// Installs a rule and returns its id.
    pub fn add_rule(&self, spec: RuleSpec) -> anyhow::Result<usize> {
        if let Some(probability) = spec.probability {
            let is_valid = (0.0..=1.0).contains(&probability);
            ensure!(is_valid, "probability must be between 0 and 1, got {probability}");
        }
        let mut rules = self.rules.write();
        let generator = create_generator(self.seed, rules.len());
        let state = RuleState { status: RuleStatus::default(), selected_count: 0, generator };
        rules.push(Arc::new(Rule {
            spec,
            state: watch::Sender::new(state),
            is_released: Default::default(),
        }));
        Ok(rules.len() - 1)
    }

    /// Returns the rule with `id`, also after its release.
    pub fn get_rule(&self, id: usize) -> anyhow::Result<Arc<Rule>> {
        self.rules.read().get(id).cloned().with_context(|| format!("no rule has id {id}"))
    }

    /// Returns the oldest rule that selects the request. Newer rules do not count that request.
    pub fn select_rule(&self, summary: &RequestSummary) -> Option<Arc<Rule>> {
        self.rules.read().iter().find(|rule| rule.select_request(summary)).cloned()
    }

    /// Releases every rule.
    pub fn release_all_rules(&self) {
        self.rules.read().iter().for_each(|rule| rule.release_requests());
    }
}
