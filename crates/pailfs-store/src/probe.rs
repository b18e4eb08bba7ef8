//! Requests that test the store: whether its conditions are atomic, its time, and whether it is up.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all, try_join_all};
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::probe_evidence::{ProbeEvidence, RaceKind, is_lost_race};
use crate::remote::body::delay_request_body;
use crate::retry::MIN_THROTTLING_TIMEOUT;
use crate::{Condition, ETag, Object, Result, RetryPolicy, Store, StoreError};

/// Holds short-lived objects only. One that outlives its process can be deleted.
pub const PROBE_PREFIX: &str = "probes/";
/// Nothing writes this key, so nothing blocks a read of it.
pub const UNWRITTEN_KEY: &str = "probes/reachability";

/// The number of races for each of the two conditions.
const RACE_COUNT: usize = 3;
const RACER_COUNT: usize = 8;
/// The racers of a store that limits the writes of a key take a second each.
const PACED_RACER_COUNT: usize = 2;
/// Some stores check the condition and then receive the body, so a larger body widens the race.
const RACER_BODY_BYTES: usize = 16 << 10;
/// The time between two writes that a limit of one write a second to a key admits.
const KEY_WRITE_INTERVAL: Duration = Duration::from_millis(1050);
/// Each round adds this to [`KEY_WRITE_INTERVAL`], so that jitter cannot hide the races of all rounds.
const INTERVAL_INCREMENT: Duration = Duration::from_millis(250);
const MAX_INTERVAL_INCREMENT_COUNT: u32 = 3;
const ROUND_BACKOFF: Duration = Duration::from_millis(100);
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

/// One run of all races.
struct ProbeRound<'a> {
    evidence: &'a ProbeEvidence,
    /// Cancelled by a throttled racer, which starts the spaced races.
    throttling: CancellationToken,
    /// The time between the two racers of a spaced race.
    interval: Duration,
}

/// What the replies to the racers of one simultaneous race have been.
#[derive(Default)]
struct RaceState {
    has_winner: AtomicBool,
    has_loser: AtomicBool,
    /// Whether a request has lost that was sent before the winner's reply.
    has_overlapping_loser: AtomicBool,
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

    /// Races conditional writes, and fails unless exactly one of them wins. Repeats the races while
    /// throttling or failures leave them inconclusive.
    pub async fn probe_conditional_writes(&self) -> Result<()> {
        self.probe_conditional_writes_until(std::future::pending()).await
    }

    /// Like [`Self::probe_conditional_writes`], but fails with the result of `failure` if that comes first.
    pub async fn probe_conditional_writes_until(
        &self,
        failure: impl Future<Output = StoreError>,
    ) -> Result<()> {
        let (probe, mut keys) = (self.with_probe_writes(), Vec::new());
        let opening_probe = probe.with_opening_policy();
        let result = tokio::select! {
            biased;
            result = opening_probe.repeat_rounds(&mut keys) => result,
            error = failure => Err(error),
        };
        // A delete between two rounds would use up a low request rate.
        probe.start_probe_delete(keys);
        if result.is_err() {
            self.backend.set_omits_etag_quotes(false);
            drop(self.wait_for_probe_deletes().await);
        }
        result
    }

    /// Appends the keys of all races to `keys`.
    async fn repeat_rounds(&self, keys: &mut Vec<String>) -> Result<()> {
        let (evidence, started_at) = (ProbeEvidence::default(), Instant::now());
        let (mut round_count, mut is_sequential) = (0, false);
        loop {
            let interval = KEY_WRITE_INTERVAL
                + INTERVAL_INCREMENT * MAX_INTERVAL_INCREMENT_COUNT.min(round_count);
            let throttling = CancellationToken::new();
            let round = ProbeRound { evidence: &evidence, throttling, interval };
            is_sequential = if is_sequential {
                let conclusive_count = evidence.count_conclusive_races();
                self.run_sequential_round(keys, &round).boxed().await?;
                evidence.count_conclusive_races() > conclusive_count
            } else {
                self.run_round(keys, &round).await?;
                round.throttling.is_cancelled()
            };
            if evidence.is_conclusive() || self.backend.guarantees_atomic_conditions() {
                return Ok(());
            }
            evidence.check_testability()?;
            round_count += 1;
            // A pause of this process can use up the time in one round.
            if round_count > MAX_INTERVAL_INCREMENT_COUNT
                && started_at.elapsed() > MIN_THROTTLING_TIMEOUT
            {
                return Err(evidence.describe_timeout());
            }
            sleep(ROUND_BACKOFF).await;
        }
    }

    /// Runs the spaced races that are still needed, one at a time and with one write in each interval.
    /// Under a low limit for the whole store, concurrent races throttle each other.
    async fn run_sequential_round(
        &self,
        keys: &mut Vec<String>,
        round: &ProbeRound<'_>,
    ) -> Result<()> {
        let mut start_time = Instant::now() + round.interval;
        for kind in [RaceKind::Spaced, RaceKind::Nested] {
            // The ETag only selects the evidence.
            for condition in [Condition::IfAbsent, Condition::IfMatch(ETag(String::new()))] {
                let has_race = |kind| round.evidence.has_conclusive_race(&condition, kind);
                if has_race(RaceKind::Simultaneous) || has_race(kind) {
                    continue;
                }
                sleep_until(start_time).await;
                let key = self.generate_probe_key();
                keys.push(key.clone());
                match condition {
                    Condition::IfAbsent => {
                        self.race_spaced_writes(&key, &condition, kind, round).await?
                    }
                    _ => self.race_spaced_replacements(&key, kind, round).await?,
                }
                // A nested race ends an interval after its last request has started.
                let delay = if kind == RaceKind::Nested { Duration::ZERO } else { round.interval };
                start_time = Instant::now() + delay;
            }
        }
        Ok(())
    }

    /// Fails if a race has shown a fault.
    async fn run_round(&self, keys: &mut Vec<String>, round: &ProbeRound<'_>) -> Result<()> {
        // Each race has its own key, since some stores accept only one write a second to a key.
        let throttling = &round.throttling;
        let has_ended = CancellationToken::new();
        let run_races = async {
            let _guard = has_ended.clone().drop_guard();
            tokio::select! {
                biased;
                () = self.executor.key_pacer.wait_until_enabled() => throttling.cancel(),
                result = self.run_races(keys, RACE_COUNT, RACER_COUNT, round) => {
                    return result;
                }
            }
            // Paced racers do not overlap. They test the conditions, and the spaced races their atomicity.
            self.run_races(keys, 1, PACED_RACER_COUNT, round).await
        };
        let mut spaced_keys = Vec::new();
        let run_spaced_races = async {
            tokio::select! {
                biased;
                () = throttling.cancelled() => {}
                () = has_ended.cancelled() => return Ok(()),
            }
            spaced_keys.extend((0..4).map(|_| self.generate_probe_key()));
            let kinds = [RaceKind::Spaced, RaceKind::Nested];
            let races = (spaced_keys.chunks(2).zip(kinds)).map(|(keys, kind)| {
                join(
                    self.race_spaced_writes(&keys[0], &Condition::IfAbsent, kind, round),
                    self.race_spaced_replacements(&keys[1], kind, round),
                )
            });
            join_all(races).await.into_iter().try_for_each(|results| results.0.and(results.1))
        };
        // With its own type, this future would exceed the compiler's depth limit in its callers.
        let races = join(run_races, run_spaced_races).boxed();
        let (result, spaced_result): (Result<()>, _) = races.await;
        keys.append(&mut spaced_keys);
        result.and(spaced_result)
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
        round: &ProbeRound<'_>,
    ) -> Result<()> {
        let first_index = keys.len();
        keys.extend((0..2 * race_count).map(|_| self.generate_probe_key()));
        let (creation_keys, replacement_keys) = keys[first_index..].split_at(race_count);
        let race_creations = |key| self.race_creations(key, racer_count, round);
        let race_replacements = |key| self.race_replacements(key, racer_count, round);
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
        round: &ProbeRound<'_>,
    ) -> Result<ETag> {
        let etag = self
            .race_writes(key, &Condition::IfAbsent, "If-None-Match", racer_count, round)
            .await?;
        etag.ok_or_else(|| describe_rejection("If-None-Match", racer_count))
    }

    async fn race_replacements(
        &self,
        key: &str,
        racer_count: usize,
        round: &ProbeRound<'_>,
    ) -> Result<()> {
        let condition = Condition::IfMatch(self.race_creations(key, 1, round).await?);
        if self.race_writes(key, &condition, "If-Match", racer_count, round).await?.is_some() {
            return Ok(());
        }
        self.backend.set_omits_etag_quotes(true);
        let etag = self.race_writes(key, &condition, "If-Match", racer_count, round).await?;
        etag.map(drop).ok_or_else(|| describe_rejection("If-Match", racer_count))
    }

    async fn race_spaced_replacements(
        &self,
        key: &str,
        kind: RaceKind,
        round: &ProbeRound<'_>,
    ) -> Result<()> {
        let condition = Condition::IfMatch(self.race_creations(key, 1, round).await?);
        sleep(round.interval).await;
        self.race_spaced_writes(key, &condition, kind, round).await
    }

    /// A store that admits one write a second to a key throttles all simultaneous racers but one.
    /// These two start a second apart, and overlap because the first sends its body no earlier than
    /// the second. They are not retried, since a retry would be in no race.
    async fn race_spaced_writes(
        &self,
        key: &str,
        condition: &Condition,
        kind: RaceKind,
        round: &ProbeRound<'_>,
    ) -> Result<()> {
        if round.evidence.has_conclusive_race(condition, kind) {
            return Ok(());
        }
        let body_time = Instant::now() + round.interval + SPACED_BODY_DELAY;
        let body_gap = if kind == RaceKind::Nested { round.interval } else { Duration::ZERO };
        let try_write = async |delay, body_time| {
            sleep(delay).await;
            let write = self.backend.put(key, self.generate_racer_body(), condition);
            let deadline = body_time + SPACED_RACER_TIMEOUT;
            let reply = timeout_at(deadline, delay_request_body(body_time, write)).await;
            reply.unwrap_or_else(|_| {
                let cause = format!("no reply within {SPACED_RACER_TIMEOUT:?}");
                Err(StoreError::Unreachable(cause.into()))
            })
        };
        let first_write = try_write(Duration::ZERO, body_time + body_gap);
        let results: [_; 2] = join(first_write, try_write(round.interval, body_time)).await.into();
        self.executor.key_pacer.record_attempt(self.describe_keys(&[key.into()]), Duration::ZERO);
        if results.iter().all(Result::is_ok) {
            let header =
                if *condition == Condition::IfAbsent { "If-None-Match" } else { "If-Match" };
            return Err(describe_race(2, 2, &describe_non_atomic_condition(header)));
        }
        round.evidence.record_pair(condition, kind, &results);
        Ok(())
    }

    /// Returns the ETag of the only write that succeeded, or `None` if none did.
    async fn race_writes(
        &self,
        key: &str,
        condition: &Condition,
        header: &str,
        racer_count: usize,
        round: &ProbeRound<'_>,
    ) -> Result<Option<ETag>> {
        let bodies: Vec<Bytes> = (0..racer_count).map(|_| self.generate_racer_body()).collect();
        let race = RaceState::default();
        let racers = bodies.iter().map(|body| self.try_write(key, body, condition, &race, round));
        let mut winners: Vec<ETag> = try_join_all(racers).await?.into_iter().flatten().collect();
        if winners.len() > 1 {
            let (body, race) = (self.generate_racer_body(), RaceState::default());
            let fault = match self.try_write(key, &body, condition, &race, round).await? {
                Some(_) => format!("ignores the {header} condition of a PUT"),
                None => describe_non_atomic_condition(header),
            };
            return Err(describe_race(winners.len(), racer_count, &fault));
        }
        if let Some(etag) = winners.pop() {
            // Under a limit for each key, a racer can lose only after the winner's write.
            if race.has_overlapping_loser.into_inner() && self.get_key_write_interval().is_zero() {
                round.evidence.record_conclusive_race(condition, RaceKind::Simultaneous);
            }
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

    /// Returns `None` if the write has lost, or is throttled once the `race` has a loser. Its retry
    /// would be in no race, and some stores accept only one write a second to a key.
    async fn try_write(
        &self,
        key: &str,
        body: &Bytes,
        condition: &Condition,
        race: &RaceState,
        round: &ProbeRound<'_>,
    ) -> Result<Option<ETag>> {
        let send = || async {
            let is_overlapping = !race.has_winner.load(Relaxed);
            // All racers start before a backend that never waits has answered the first.
            yield_now().await;
            let result = self.send_put(key, body.clone(), condition).await;
            match &result {
                Ok(_) => race.has_winner.store(true, Relaxed),
                // S3 answers 409 to racers that have overlapped, which needs no spaced race.
                Err(error) if is_lost_race(error) => {
                    race.has_overlapping_loser.fetch_or(is_overlapping, Relaxed);
                }
                Err(error) => {
                    round.evidence.record_error(error);
                    if matches!(error, StoreError::Throttled(_)) {
                        round.throttling.cancel();
                    }
                }
            }
            match result {
                Err(StoreError::Throttled(_)) if race.has_loser.load(Relaxed) => {
                    Err(StoreError::PreconditionFailed(key.into()))
                }
                result => result,
            }
        };
        match self.execute_write(key, body.len() as u64, send).await {
            Err(StoreError::PreconditionFailed(_)) => {
                race.has_loser.store(true, Relaxed);
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    async fn read_probe(&self, key: &str) -> Result<Object> {
        self.get(key).await?.ok_or_else(|| StoreError::NotFound(key.into()))
    }
}
