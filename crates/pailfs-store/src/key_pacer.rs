//! Pacing for stores that admit one write a second to a key, as Cloudflare R2 and Google Cloud
//! Storage do. See journal/key-pacing.md.
//!
//! Invariants:
//!
//! - The pacer is off, and records nothing, until the backend declares the limit or a refusal names
//!   it. Other throttling never enables it.
//! - A wait precedes its attempt, so it is part of no reply timeout, hedge delay or latency sample.
//! - Safety never depends on it: another process can take a key's next write at any time.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until};

use crate::retry::Call;
use crate::{Condition, ETag, Result, Store, StoreError};

/// One second, and a margin for the timers.
const KEY_WRITE_INTERVAL: Duration = Duration::from_millis(1010);
/// The interval starts in the middle of an attempt, so the margin for jitter grows with the latency.
/// A slow attempt can have stalled on its way to the store, so it starts at most this long before the reply.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(250);

/// The keys that a call creates, replaces or deletes.
#[derive(Clone, Copy, Default)]
pub(crate) struct WrittenKeys<'a> {
    /// The volume's prefix. The volumes of a bucket can share a pacer.
    pub prefix: &'a str,
    pub keys: &'a [String],
    /// Whether the call ends at a refusal for the key's write rate, instead of repeating the request.
    pub returns_refusal: bool,
}

impl WrittenKeys<'_> {
    pub fn ends_call(&self, error: &StoreError) -> bool {
        self.returns_refusal && error.is_key_refusal()
    }

    fn format_paths(&self) -> impl Iterator<Item = String> {
        self.keys.iter().map(|key| format!("{}{key}", self.prefix))
    }
}

#[derive(Default)]
pub(crate) struct KeyPacer {
    enabled: SetOnce<()>,
    /// The earliest time of the next write, by path.
    ready_times: Mutex<HashMap<String, Instant>>,
    refusal_count: AtomicU64,
}

impl KeyPacer {
    pub fn enable_pacing(&self) {
        self.enabled.set(()).unwrap_or(());
    }

    pub async fn wait_until_enabled(&self) {
        self.enabled.wait().await;
    }

    /// Returns zero while the pacer is off.
    pub fn get_interval(&self) -> Duration {
        if self.enabled.initialized() { KEY_WRITE_INTERVAL } else { Duration::ZERO }
    }

    /// Waits until all of `written` can be written, and excludes other calls for one interval.
    pub async fn reserve_keys(&self, written: WrittenKeys<'_>) {
        if !self.enabled.initialized() {
            return;
        }
        loop {
            let ready_at = {
                let mut ready_times = self.ready_times.lock();
                let Some(ready_at) = find_ready_time(&ready_times, written) else {
                    return postpone_writes(&mut ready_times, written, Instant::now());
                };
                ready_at
            };
            sleep_until(ready_at).await;
        }
    }

    /// Records an attempt that has just ended. One that has failed can have been counted too.
    pub fn record_attempt(&self, written: WrittenKeys<'_>, duration: Duration) {
        if self.enabled.initialized() {
            let counted_at = Instant::now() - (duration / 2).min(MAX_REPLY_DELAY);
            postpone_writes(&mut self.ready_times.lock(), written, counted_at);
        }
    }

    /// Records that the store has refused an attempt for its key's write rate.
    pub fn record_refusal(&self) {
        if self.enabled.set(()).is_ok() {
            tracing::info!("the store admits one write a second to a key; pacing the writes");
        }
        self.refusal_count.fetch_add(1, Relaxed);
    }
}

/// Returns `None` if all of `written` can be written now.
fn find_ready_time(times: &HashMap<String, Instant>, written: WrittenKeys<'_>) -> Option<Instant> {
    let ready_at = written.format_paths().filter_map(|path| times.get(&path)).max();
    ready_at.copied().filter(|ready_at| *ready_at > Instant::now())
}

fn postpone_writes(
    times: &mut HashMap<String, Instant>,
    written: WrittenKeys<'_>,
    counted_at: Instant,
) {
    let (now, ready_at) = (Instant::now(), counted_at + KEY_WRITE_INTERVAL);
    if times.len() + written.keys.len() > times.capacity() {
        times.retain(|_, time| *time > now);
    }
    for path in written.format_paths() {
        times.entry(path).and_modify(|time| *time = ready_at.max(*time)).or_insert(ready_at);
    }
}

impl Store {
    pub(crate) fn describe_keys<'a>(&'a self, keys: &'a [String]) -> WrittenKeys<'a> {
        let prefix = self.backend.get_url().map_or("", |url| &url.prefix);
        WrittenKeys { prefix, keys, returns_refusal: false }
    }

    /// Returns the time between two writes of one key, which is zero unless the store is known to limit them.
    pub fn get_key_write_interval(&self) -> Duration {
        self.executor.key_pacer.get_interval()
    }

    /// Returns how many of the throttled requests were refused for their key's write rate.
    pub fn count_key_refusals(&self) -> u64 {
        self.executor.key_pacer.refusal_count.load(Relaxed)
    }

    /// Returns when a write of `key` can be sent, or `None` if it would not wait.
    pub fn find_next_write_time(&self, key: &str) -> Option<Instant> {
        let times = self.executor.key_pacer.ready_times.lock();
        find_ready_time(&times, self.describe_keys(&[key.into()]))
    }

    /// Like [`Self::write`], but fails with [`StoreError::is_key_refusal`]
    /// if the store has just admitted another write of `key`.
    pub async fn write_unless_contended(
        &self,
        key: &str,
        body: &Bytes,
        condition: &Condition,
    ) -> Result<ETag> {
        let keys = [key.into()];
        let written = WrittenKeys { returns_refusal: true, ..self.describe_keys(&keys) };
        let call = Call { written, ..self.describe_call(true, body.len() as u64) };
        self.execute_put(call, || self.backend.put(key, body.clone(), condition)).await
    }
}
