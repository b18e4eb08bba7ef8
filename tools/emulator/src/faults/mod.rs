//! The fault layer between the sockets and the backend.
//!
//! Each request runs in its own task. As on a real server, a request that has been received
//! takes effect even if its client has since disconnected.

mod body;
pub mod network;
mod random;
pub mod rate_limits;
mod realistic;
pub mod rules;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, stream};
use http::{Request, Response};
use http_body::Body as _;
use s3s::{Body, S3Error, S3ErrorCode};
use tokio::sync::oneshot;

use self::body::{Chunk, build_body, limit_bandwidth, meter_response, truncate_response};
use self::network::Link;
use self::rules::{Action, Rule};
use crate::request::RequestSummary;
use crate::server::Emulator;

/// The number of request body chunks that are buffered between the socket and the backend.
const UPLOAD_QUEUE_LENGTH: usize = 4;

/// The outcome of a request that gets no response.
#[derive(Debug, thiserror::Error)]
#[error("connection reset by the fault layer")]
pub struct ConnectionReset;

impl From<anyhow::Error> for ConnectionReset {
    fn from(error: anyhow::Error) -> Self {
        eprintln!("resetting the connection after a backend failure: {error:#}");
        Self
    }
}

type Outcome = Result<Response<Body>, ConnectionReset>;

/// Serves `request` under the network settings and rules of `emulator`.
pub async fn handle_request(
    emulator: Arc<Emulator>,
    summary: RequestSummary,
    request: Request<Body>,
) -> Outcome {
    let (sender, receiver) = oneshot::channel();
    let link = emulator.network.draw_link(&summary);
    let exchange = Exchange { emulator, summary, link, request_bytes: 0, sender: Some(sender) };
    tokio::spawn(exchange.serve_request(request));
    receiver.await.unwrap_or(Err(ConnectionReset))
}

/// One request and its response.
struct Exchange {
    emulator: Arc<Emulator>,
    summary: RequestSummary,
    link: Link,
    request_bytes: u64,
    /// Dropping the sender resets the connection.
    sender: Option<oneshot::Sender<Outcome>>,
}

impl Exchange {
    async fn serve_request(mut self, request: Request<Body>) {
        let running = self.emulator.counters.start_request(&self.summary);
        let rule = self.emulator.rules.select_rule(&self.summary);
        sleep_if_nonzero(self.link.request_delay).await;
        let outcome = match (&rule, self.link.refusal.take()) {
            (Some(rule), _) => self.execute_rule(rule, request).await,
            (None, Some(code)) => {
                self.buffer_request(request).await.and_then(|_| build_error(code))
            }
            (None, None) => self.stream_request(request).await,
        };
        sleep_if_nonzero(self.link.response_delay).await;

        let status = outcome.as_ref().map_or(0, |response| response.status().as_u16());
        let counters = &self.emulator.counters;
        let totals = counters.record_request(&self.summary, &running, status, self.request_bytes);
        if let Some(rule) = rule {
            rule.record_completion();
        }
        if let Some(sender) = self.sender {
            let meter = |response| meter_response(response, self.link.bandwidth, totals, running);
            let _ = sender.send(outcome.map(meter));
        }
    }

    /// Streams the request to the backend. The body is read to its end even if the backend
    /// rejects the request early: closing a socket with unread data would lose the response.
    async fn stream_request(&mut self, request: Request<Body>) -> Outcome {
        let backend = &self.emulator.backend;
        if request.body().is_end_stream() {
            return Ok(backend.execute_request(request).await?);
        }
        let (parts, body) = request.into_parts();
        let (mut sender, receiver) = mpsc::channel::<Chunk>(UPLOAD_QUEUE_LENGTH);
        let upload = async {
            let mut chunks = pin!(limit_bandwidth(body, self.link.bandwidth));
            while let Some(chunk) = chunks.next().await {
                self.request_bytes += chunk.as_ref().map_or(0, |bytes| bytes.len() as u64);
                let _ = sender.send(chunk).await;
            }
            sender.close_channel();
        };
        let request = Request::from_parts(parts, build_body(receiver));
        Ok(tokio::join!(upload, backend.execute_request(request)).1?)
    }

    /// Reads the whole body into memory, so that the request outlives its connection.
    async fn buffer_request(
        &mut self,
        request: Request<Body>,
    ) -> Result<Request<Body>, ConnectionReset> {
        if request.body().is_end_stream() {
            return Ok(request);
        }
        let (parts, body) = request.into_parts();
        let mut chunks = pin!(limit_bandwidth(body, self.link.bandwidth));
        let mut buffered = Vec::new();
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(|_| ConnectionReset)?;
            self.request_bytes += chunk.len() as u64;
            buffered.push(Ok(chunk));
        }
        Ok(Request::from_parts(parts, build_body(stream::iter(buffered))))
    }

    async fn execute_rule(&mut self, rule: &Rule, request: Request<Body>) -> Outcome {
        let request = self.buffer_request(request).await?;
        let backend = &self.emulator.backend;
        let action = rule.spec.action;
        let code = rule.spec.status.clone().map_or(S3ErrorCode::InternalError, |error| error.0);
        let apply_then_trigger = async |request| {
            let response = backend.execute_request(request).await;
            rule.record_trigger();
            response
        };
        match action {
            Action::Pause => {
                rule.record_trigger();
                rule.hold_request().await;
                Ok(backend.execute_request(request).await?)
            }
            Action::ApplyLate => {
                self.sender = None;
                rule.record_trigger();
                rule.hold_request().await;
                backend.execute_request(request).await?;
                Err(ConnectionReset)
            }
            Action::BlackHole => {
                drop(request);
                rule.record_trigger();
                let sender = self.sender.as_mut().ok_or(ConnectionReset)?;
                tokio::select! {
                    () = rule.hold_request() => {}
                    () = sender.closed() => {}
                }
                Err(ConnectionReset)
            }
            Action::Reset => {
                rule.record_trigger();
                Err(ConnectionReset)
            }
            Action::Error => {
                rule.record_trigger();
                build_error(code)
            }
            Action::ApplyThenError => {
                apply_then_trigger(request).await?;
                build_error(code)
            }
            Action::ApplyThenDrop => {
                apply_then_trigger(request).await?;
                Err(ConnectionReset)
            }
            Action::DelayResponse => {
                let response = apply_then_trigger(request).await?;
                rule.hold_request().await;
                Ok(response)
            }
            Action::TruncateBody => Ok(truncate_response(apply_then_trigger(request).await?)),
        }
    }
}

async fn sleep_if_nonzero(delay: Duration) {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
}

fn build_error(code: S3ErrorCode) -> Outcome {
    let mut error = S3Error::with_message(code, "injected by the emulator");
    if error.code().as_str() == network::KEY_REFUSAL_CODE {
        error.set_status_code(http::StatusCode::TOO_MANY_REQUESTS);
        error.set_message("too many write requests for the same object");
    }
    Ok(error.to_http_response().map_err(anyhow::Error::from)?)
}
