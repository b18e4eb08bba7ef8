//! A process that reaches several volumes of the bucket, and can be held before any request.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use pailfs_engine::format::Format;
use pailfs_engine::{Options, Volume};
use pailfs_store::{
    Backend, Condition, ETag, ListCursor, ListPage, Object, Platform, Result, RetryPolicy, Store,
    VolumeUrl,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::network::Connection;
use crate::world::World;

/// Exceeds the time for which any race holds a process.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3600);

/// The request before which a process is held. It sends no other write either until it continues.
#[derive(Clone, Copy)]
pub(super) enum Breakpoint {
    /// The request that follows this many.
    After(usize),
    /// The next request with this method, whose key in the bucket has this prefix.
    Before(&'static str, &'static str),
}

#[derive(Clone, Copy, PartialEq)]
enum RunState {
    Running,
    Held,
    /// Reads continue, since some of them would fail the command after their timeout.
    HeldAtWrite,
    Ended,
}

struct Control {
    breakpoint: Mutex<Option<Breakpoint>>,
    state: watch::Sender<RunState>,
}

impl Control {
    async fn admit_request(&self, method: &str, key: &str) {
        if *self.state.borrow() == RunState::Running {
            let is_reached = |breakpoint: &mut Breakpoint| match breakpoint {
                Breakpoint::After(count) => {
                    count.checked_sub(1).map(|rest| *count = rest).is_none()
                }
                Breakpoint::Before(expected, prefix) => {
                    method == *expected && key.starts_with(*prefix)
                }
            };
            if self.breakpoint.lock().take_if(is_reached).is_some() {
                let held = if method == "PUT" { RunState::HeldAtWrite } else { RunState::Held };
                self.state.send_replace(held);
            }
        }
        let may_send = |state: &RunState| match state {
            RunState::Held => false,
            RunState::HeldAtWrite => matches!(method, "GET" | "LIST"),
            RunState::Running | RunState::Ended => true,
        };
        drop(self.state.subscribe().wait_for(may_send).await);
    }
}

struct PrefixedBackend {
    connection: Arc<Connection>,
    control: Arc<Control>,
    url: VolumeUrl,
}

impl PrefixedBackend {
    /// Returns the key in the bucket, once the process may send the request.
    async fn admit_request(&self, method: &str, key: &str) -> String {
        let key = format!("{}{key}", self.url.prefix);
        self.control.admit_request(method, &key).await;
        key
    }
}

#[async_trait]
impl Backend for PrefixedBackend {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        etag: Option<&ETag>,
    ) -> Result<Object> {
        self.connection.get(&self.admit_request("GET", key).await, range, etag).await
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        self.connection.put(&self.admit_request("PUT", key).await, body, condition).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let prefix = self.admit_request("DELETE", "").await;
        self.connection
            .delete(&Vec::from_iter(keys.iter().map(|key| format!("{prefix}{key}"))))
            .await
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        let mut page =
            self.connection.list(&self.admit_request("LIST", prefix).await, cursor).await?;
        page.objects.iter_mut().for_each(|object| drop(object.key.drain(..self.url.prefix.len())));
        Ok(page)
    }

    fn get_url(&self) -> Option<&VolumeUrl> {
        Some(&self.url)
    }

    fn connect_volume(&self, url: VolumeUrl) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self {
            connection: self.connection.clone(),
            control: self.control.clone(),
            url,
        }))
    }
}

/// A command that runs in a process with faults.
pub(super) struct Command {
    control: Arc<Control>,
    has_succeeded: Arc<Mutex<bool>>,
}

fn start_process(
    world: &Arc<World>,
    prefix: &str,
    fault_factor: f64,
) -> (Arc<Volume>, Arc<Control>) {
    let connection = world.start_node(fault_factor).connection;
    let state = watch::Sender::new(RunState::Running);
    let control = Arc::new(Control { breakpoint: Mutex::default(), state });
    let url = format!("s3://bucket/{prefix}").parse().expect("`prefix` is valid");
    let process = connection.process.clone();
    let backend = PrefixedBackend { connection, control: control.clone(), url };
    let store = Store::new(Arc::new(backend), process);
    let store = store.with_retry_policy(RetryPolicy::persist_for(RETRY_TIMEOUT));
    let options = Options { new_volume_format: Format::V3, ..world.settings.options.clone() };
    (Volume::new(store, options, None, "process".into()), control)
}

/// Connects a process without faults to the volume under `prefix`.
pub(super) fn connect_volume(world: &Arc<World>, prefix: &str) -> Arc<Volume> {
    start_process(world, prefix, 0.0).0
}

impl Command {
    /// Runs `work` on the volume under `prefix`, until it is held at `breakpoint` or has ended.
    pub async fn start<E, F: Future<Output = std::result::Result<(), E>> + Send + 'static>(
        world: &Arc<World>,
        prefix: &str,
        breakpoint: Breakpoint,
        work: impl FnOnce(Arc<Volume>) -> F,
    ) -> Self {
        let (volume, control) = start_process(world, prefix, 1.0);
        let command = Self { control: control.clone(), has_succeeded: Arc::default() };
        let platform: Arc<dyn Platform> = volume.get_store().get_platform().clone();
        let (work, has_succeeded) = (work(volume), command.has_succeeded.clone());
        platform.spawn_task(Box::pin(async move {
            let is_ok = work.await.is_ok();
            *has_succeeded.lock() = is_ok;
            control.state.send_replace(RunState::Ended);
        }));
        command.continue_until(Some(breakpoint)).await;
        command
    }

    /// Lets the process run until it is held at `breakpoint` or has ended.
    pub async fn continue_until(&self, breakpoint: Option<Breakpoint>) {
        let Control { state, .. } = &*self.control;
        *self.control.breakpoint.lock() = breakpoint;
        if matches!(*state.borrow(), RunState::Held | RunState::HeldAtWrite) {
            state.send_replace(RunState::Running);
        }
        drop(state.subscribe().wait_for(|state| *state != RunState::Running).await);
    }

    /// Lets the process run to its end, and returns whether it has succeeded.
    pub async fn finish(self) -> bool {
        self.continue_until(None).await;
        *self.has_succeeded.lock()
    }
}
