//! Requests that test the store: whether its conditions are atomic, its time, and whether it is up.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all, join3, try_join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::remote::body::delay_request_body;
use crate::{Condition, ETag, FailureKind, Object, Result, RetryPolicy, Store, StoreError};

/// Holds short-lived objects only. One that outlives its process can be deleted.
pub const PROBE_PREFIX: &str = "probes/";

/// The number of races for each of the two conditions.
const RACE_COUNT: usize = 3;
const RACER_COUNT: usize = 8;
/// The racers of a store that limits the writes of a key take a second each.
const PACED_RACER_COUNT: usize = 2;
/// Some stores check the condition and then receive the body, so a larger body widens the race.
const RACER_BODY_BYTES: usize = 16 << 10;
/// The time between two writes that a limit of one write a second to a key admits.
const KEY_WRITE_INTERVAL: Duration = Duration::from_millis(1050);
/// The time from the headers of the second racer of a spaced race to its body.
const SPACED_BODY_DELAY: Duration = Duration::from_millis(100);
const SPACED_RACER_TIMEOUT: Duration = Duration::from_secs(6);
/// How long the delete of a probe's objects waits for its abandoned PUTs.
const ABANDONED_WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// After this time without a reply, [`Store::get_first_object`] tests another key.
const BLOCKED_READ_DELAY: Duration = Duration::from_secs(2);
/// MinIO blocks the reads of a key for 30 s if a client stops in the middle of a conditional PUT.
const OPENING_TIMEOUT: Duration = Duration::from_secs(45);

/// The deletes of probe objects, which no result waits for.
#[derive(Default)]
pub(crate) struct ProbeDeletes {
    tasks: TaskTracker,
    last_error: Mutex<Option<StoreError>>,
}

fn describe_rejection(header: &str, racer_count: usize) -> StoreError {
    StoreError::Unsupported(format!(
        "it rejects a PUT whose {header} condition is true \
         (0 of {racer_count} conflicting conditional writes succeeded)"
    ))
}

fn describe_non_atomic_condition(header: &str) -> String {
    format!("does not apply the {header} condition of a PUT atomically")
}

fn describe_race(winner_count: usize, racer_count: usize, fault: &str) -> StoreError {
    StoreError::Unsupported(format!(
        "it {fault} ({winner_count} of {racer_count} conflicting conditional writes succeeded)"
    ))
}

impl Store {
    fn generate_probe_key(&self) -> String {
        format!("{PROBE_PREFIX}{:016x}", self.get_platform().generate_random())
    }

    /// Returns a handle for one probe, whose [`Self::start_probe_delete`] first waits for the PUTs that
    /// a duplicate or a retry has overtaken. They would otherwise create the deleted objects again.
    pub fn with_probe_writes(&self) -> Self {
        let mut store = self.clone();
        store.probe_writes = Some(Default::default());
        store
    }

    /// Deletes `keys` in the background. If that fails, a later orphan sweep deletes them.
    pub fn start_probe_delete(&self, keys: Vec<String>) {
        let store = self.clone();
        let delete = self.probe_deletes.tasks.track_future(async move {
            if let Some(writes) = &store.probe_writes {
                writes.wait_for_outcomes(ABANDONED_WRITE_TIMEOUT).await;
            }
            if let Err(error) = store.delete(&keys).await {
                tracing::warn!(%error, "cannot delete the objects of a store probe");
                *store.probe_deletes.last_error.lock() = Some(error);
            }
        });
        self.get_platform().spawn_task(Box::pin(delete));
    }

    /// Waits for the deletes of all probes, and returns their last error, which has been logged.
    /// To be called before the process exits.
    pub async fn wait_for_probe_deletes(&self) -> Result<()> {
        self.probe_deletes.tasks.close();
        self.probe_deletes.tasks.wait().await;
        self.probe_deletes.last_error.lock().take().map_or(Ok(()), Err)
    }

    /// Returns a handle that waits for a stalled request, once the store has answered any request.
    pub fn with_opening_policy(&self) -> Self {
        let policy = RetryPolicy::persist_for(OPENING_TIMEOUT);
        self.with_deferred_retry_policy(RetryPolicy { retry_rejections: false, ..policy })
    }

    /// Like [`Self::get`], for a process's first request. It fails fast if the store answers no
    /// request, and waits if only `key` is blocked.
    pub async fn get_first_object(&self, key: &str) -> Result<Option<Object>> {
        let store = self.with_opening_policy();
        let read_other_key = async {
            sleep(BLOCKED_READ_DELAY).await;
            self.get(&self.generate_probe_key()).await
        };
        let mut read = std::pin::pin!(store.get(key));
        tokio::select! {
            biased;
            result = &mut read => result,
            _ = read_other_key => read.await,
        }
    }

    /// Returns a time that the store's clock showed at or before the end of this call.
    pub async fn read_store_time(&self) -> Result<SystemTime> {
        let (store, key) = (self.with_probe_writes(), self.generate_probe_key());
        store.put(&key, Bytes::from_static(b"time")).await?;
        let probe = store.read_probe(&key).await?;
        store.start_probe_delete(vec![key]);
        Ok(probe.modified_at)
    }

    /// Races conditional writes, and fails unless exactly one of them wins.
    pub async fn probe_conditional_writes(&self) -> Result<()> {
        // Each race has its own key, since some stores accept only one write a second to a key.
        let mut keys = Vec::new();
        let probe = self.with_probe_writes();
        let store = probe.with_opening_policy();
        let throttling = CancellationToken::new();
        let has_ended = CancellationToken::new();
        let run_races = async {
            let _guard = has_ended.clone().drop_guard();
            tokio::select! {
                biased;
                () = self.executor.key_pacer.wait_until_enabled() => throttling.cancel(),
                result = store.run_races(&mut keys, RACE_COUNT, RACER_COUNT, &throttling) => {
                    return result;
                }
            }
            // Paced racers do not overlap. They test the conditions, and the spaced races their atomicity.
            store.run_races(&mut keys, 1, PACED_RACER_COUNT, &throttling).await
        };
        let mut spaced_keys = Vec::new();
        let run_spaced_races = async {
            tokio::select! {
                biased;
                () = throttling.cancelled() => {}
                () = has_ended.cancelled() => return Ok(()),
            }
            spaced_keys.extend((0..3).map(|_| self.generate_probe_key()));
            let race_creations = |key, body_gap| {
                store.race_spaced_writes(key, &Condition::IfAbsent, "If-None-Match", body_gap)
            };
            let (creation, replacement, slow_creation) = join3(
                race_creations(&spaced_keys[0], Duration::ZERO),
                store.race_spaced_replacements(&spaced_keys[1], &throttling),
                // For a store that checks the condition at the headers, and counts the request later.
                race_creations(&spaced_keys[2], KEY_WRITE_INTERVAL),
            )
            .await;
            creation.and(replacement).and(slow_creation)
        };
        // With its own type, this future would exceed the compiler's depth limit in its callers.
        let races = join(run_races, run_spaced_races).boxed();
        let (result, spaced_result): (Result<()>, _) = races.await;
        keys.append(&mut spaced_keys);
        probe.start_probe_delete(keys);
        let result = result.and(spaced_result);
        if result.is_err() {
            self.backend.set_omits_etag_quotes(false);
            drop(self.wait_for_probe_deletes().await);
        }
        result
    }

    /// See [`Self::accepts_match_of_missing_key`].
    pub(crate) async fn probe_match_of_missing_key(&self) -> Result<bool> {
        let (key, body) = (self.generate_probe_key(), Bytes::from_static(b"missing"));
        let condition = Condition::IfMatch(ETag(format!("\"{:032x}\"", 0)));
        let probe = self.with_probe_writes();
        let store = probe.with_opening_policy();
        match store.write(&key, &body, &condition).await {
            Err(StoreError::PreconditionFailed(_) | StoreError::NotFound(_)) => {
                // The reply to an earlier attempt may have been lost.
                if store.get_optional(&key).await?.is_none() {
                    return Ok(false);
                }
            }
            result => drop(result?),
        }
        probe.start_probe_delete(vec![key]);
        Ok(true)
    }

    /// Runs `race_count` races for each of the two conditions, and appends their keys to `keys`.
    async fn run_races(
        &self,
        keys: &mut Vec<String>,
        race_count: usize,
        racer_count: usize,
        throttling: &CancellationToken,
    ) -> Result<()> {
        let first_index = keys.len();
        keys.extend((0..2 * race_count).map(|_| self.generate_probe_key()));
        let (creation_keys, replacement_keys) = keys[first_index..].split_at(race_count);
        let race_creations = |key| self.race_creations(key, racer_count, throttling);
        let race_replacements = |key| self.race_replacements(key, racer_count, throttling);
        let (creations, replacements) = join(
            join_all(creation_keys.iter().map(String::as_str).map(race_creations)),
            join_all(replacement_keys.iter().map(String::as_str).map(race_replacements)),
        )
        .await;
        creations.into_iter().map(|result| result.map(drop)).chain(replacements).collect()
    }

    async fn race_creations(
        &self,
        key: &str,
        racer_count: usize,
        throttling: &CancellationToken,
    ) -> Result<ETag> {
        let etag = self
            .race_writes(key, &Condition::IfAbsent, "If-None-Match", racer_count, throttling)
            .await?;
        etag.ok_or_else(|| describe_rejection("If-None-Match", racer_count))
    }

    async fn race_replacements(
        &self,
        key: &str,
        racer_count: usize,
        throttling: &CancellationToken,
    ) -> Result<()> {
        let condition = Condition::IfMatch(self.race_creations(key, 1, throttling).await?);
        if self.race_writes(key, &condition, "If-Match", racer_count, throttling).await?.is_some() {
            return Ok(());
        }
        self.backend.set_omits_etag_quotes(true);
        let etag = self.race_writes(key, &condition, "If-Match", racer_count, throttling).await?;
        etag.map(drop).ok_or_else(|| describe_rejection("If-Match", racer_count))
    }

    async fn race_spaced_replacements(
        &self,
        key: &str,
        throttling: &CancellationToken,
    ) -> Result<()> {
        let condition = Condition::IfMatch(self.race_creations(key, 1, throttling).await?);
        sleep(KEY_WRITE_INTERVAL).await;
        self.race_spaced_writes(key, &condition, "If-Match", Duration::ZERO).await
    }

    /// A store that admits one write a second to a key throttles all simultaneous racers but one.
    /// These two start a second apart, and overlap because the first sends its body `body_gap` after
    /// the second. They are not retried, since a retry would be in no race.
    async fn race_spaced_writes(
        &self,
        key: &str,
        condition: &Condition,
        header: &str,
        body_gap: Duration,
    ) -> Result<()> {
        let body_time = Instant::now() + KEY_WRITE_INTERVAL + SPACED_BODY_DELAY;
        let try_write = async |delay, body_time| {
            sleep(delay).await;
            let write = self.backend.put(key, self.generate_racer_body(), condition);
            let reply = timeout(SPACED_RACER_TIMEOUT, delay_request_body(body_time, write)).await;
            matches!(reply, Ok(Ok(_)))
        };
        let first_write = try_write(Duration::ZERO, body_time + body_gap);
        let successes = join(first_write, try_write(KEY_WRITE_INTERVAL, body_time)).await;
        self.executor.key_pacer.record_attempt(self.describe_keys(&[key.into()]), Duration::ZERO);
        match successes {
            (true, true) => Err(describe_race(2, 2, &describe_non_atomic_condition(header))),
            _ => Ok(()),
        }
    }

    /// Returns the ETag of the only write that succeeded, or `None` if none did.
    async fn race_writes(
        &self,
        key: &str,
        condition: &Condition,
        header: &str,
        racer_count: usize,
        throttling: &CancellationToken,
    ) -> Result<Option<ETag>> {
        let bodies: Vec<Bytes> = (0..racer_count).map(|_| self.generate_racer_body()).collect();
        let has_loser = AtomicBool::new(false);
        let racers =
            bodies.iter().map(|body| self.try_write(key, body, condition, &has_loser, throttling));
        let mut winners: Vec<ETag> = try_join_all(racers).await?.into_iter().flatten().collect();
        if winners.len() > 1 {
            let (body, has_loser) = (self.generate_racer_body(), AtomicBool::new(false));
            let fault = match self.try_write(key, &body, condition, &has_loser, throttling).await? {
                Some(_) => format!("ignores the {header} condition of a PUT"),
                None => describe_non_atomic_condition(header),
            };
            return Err(describe_race(winners.len(), racer_count, &fault));
        }
        if let Some(etag) = winners.pop() {
            return Ok(Some(etag));
        }
        // The winner's reply may have been lost, and its retry refused.
        let object = self.get(key).await?.filter(|object| bodies.contains(&object.body));
        Ok(object.map(|object| object.etag))
    }

    fn generate_racer_body(&self) -> Bytes {
        let pattern = self.get_platform().generate_random().to_le_bytes();
        pattern.repeat(RACER_BODY_BYTES / pattern.len()).into()
    }

    /// Returns `None` if the write has lost, or is throttled once the race `has_loser`. Its retry
    /// would be in no race, and some stores accept only one write a second to a key.
    /// A throttled attempt cancels `throttling`, which starts the spaced races.
    async fn try_write(
        &self,
        key: &str,
        body: &Bytes,
        condition: &Condition,
        has_loser: &AtomicBool,
        throttling: &CancellationToken,
    ) -> Result<Option<ETag>> {
        let send = || async {
            let result = self.send_put(key, body.clone(), condition).await;
            // S3 answers 409 to racers that have overlapped, which needs no spaced race.
            if matches!(&result, Err(StoreError::Throttled(failure)) if failure.kind != Some(FailureKind::Conflict))
            {
                throttling.cancel();
            }
            match result {
                Err(StoreError::Throttled(_)) if has_loser.load(Relaxed) => {
                    Err(StoreError::PreconditionFailed(key.into()))
                }
                result => result,
            }
        };
        match self.execute_write(key, body.len() as u64, send).await {
            Err(StoreError::PreconditionFailed(_)) => {
                has_loser.store(true, Relaxed);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    async fn read_probe(&self, key: &str) -> Result<Object> {
        self.get(key).await?.ok_or_else(|| StoreError::NotFound(key.into()))
    }
}
