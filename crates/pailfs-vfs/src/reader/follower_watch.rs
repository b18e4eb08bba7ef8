//! The staleness of a replica, from the records of its follower.
//!
//! Invariants:
//!
//! - No wall clock is read. A poll that was sent at time *t* and returned an earlier record proves
//!   that the follower's acknowledgement of a later record arrived after *t*. That one pair of times
//!   bounds the follower's clock on the reader's, whatever delays a request.
//! - A record confirms only its `sync_version` and later ones, of the writer that it names.
//! - A later record's bound never converts an earlier record's times: the follower's clock can have
//!   omitted a pause between them.
//! - Until two further records have been stored, a new reader has no confirmation.
//! - The follower has an outage if its record reports one, or is unchanged for the duration of one.
//!   Its lag is no evidence. Before its first copy, the volume has no version of the source that
//!   could lag, and is treated as in an outage.
//! - That duration starts again if the store throttles a write of this reader, or if the follower has
//!   deleted [`UNTHROTTLED_KEY`]: a follower that is throttled or out of space can store no record either.
//!   The latter also ends the outage that its last record reports, unless the other markers show a stop.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::format::{Envelope, FollowerRecord, Manifest};
use pailfs_engine::{
    Error, FOLLOWER_RECORD_KEY, Head, OutageEvidence, Reader, Result, UNRESTARTED_KEY,
    UNSTOPPED_KEY, UNTHROTTLED_KEY, Volume, WriteProbe,
};
use pailfs_store::{MIN_OUTAGE_DURATION, RetryPolicy, Store, StoreError};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

/// The rates of two monotonic clocks differ by less than one part in this many.
const CLOCK_RATE_DIVISOR: i128 = 1000;
const MAX_OBSERVATION_COUNT: usize = 8;
/// Waiting callers start a poll this often.
const WAITING_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A poll that is running delays the next by at most this.
const POLL_OVERLAP_DELAY: Duration = Duration::from_millis(1500);
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// How long a caller waits for reloaded credentials, if the store refuses the polls.
const REJECTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A follower has replaced its record this long after its throttling has ended.
const RESUME_TIMEOUT: Duration = Duration::from_secs(2);
/// The polls of a record that has been unchanged for this long also check for throttling.
const THROTTLING_CHECK_DELAY: Duration = Duration::from_secs(8);

/// The follower's clock showed `follower_time` after the reader's showed `reader_time`.
#[derive(Clone, Copy)]
struct ClockBound {
    reader_time: Duration,
    follower_time: u64,
}

impl ClockBound {
    /// Returns the earliest time of the reader, in nanoseconds, that can be `follower_time`.
    fn convert_time(&self, follower_time: u64) -> i128 {
        let elapsed = i128::from(follower_time) - i128::from(self.follower_time);
        self.reader_time.as_nanos() as i128 + elapsed - elapsed.abs() / CLOCK_RATE_DIVISOR
    }
}

struct Observation {
    record: FollowerRecord,
    /// The last time when a poll that returned `record` was sent.
    polled_at: Duration,
    /// The record's `confirmed_at`, on the reader's clock.
    confirmed_at: Option<Duration>,
}

#[derive(Default)]
struct WatchState {
    /// The last records of one follower, oldest first.
    observations: VecDeque<Observation>,
    clock_bound: Option<ClockBound>,
    /// The last answered poll: when it was sent, and its record, unless that is missing or damaged.
    last_reply: Option<(Duration, Option<FollowerRecord>)>,
    /// When the first poll with that record was answered, or throttling was last detected.
    unchanged_since: Duration,
    /// When the first check since then has found no throttling.
    unthrottled_at: Option<Duration>,
    /// Whether the last answered poll has looked for [`UNTHROTTLED_KEY`], and has missed it without a stop.
    is_marker_deleted: bool,
    last_started_at: Option<Duration>,
    running_count: usize,
    store_error: Option<StoreError>,
}

impl WatchState {
    fn restart_silence(&mut self, now: Duration) {
        (self.unchanged_since, self.unthrottled_at) = (now, None);
    }

    /// Whether a poll at `sent_at`, which has returned `record`, must check for throttling.
    fn is_check_due(&self, record: &Option<FollowerRecord>, sent_at: Duration) -> bool {
        self.last_reply.as_ref().is_some_and(|(_, last_record)| last_record == record)
            && sent_at >= self.unchanged_since + THROTTLING_CHECK_DELAY
    }

    /// Whether the last poll has shown that the follower stores no record, although it could.
    fn is_silent(&self, polled_at: Duration) -> bool {
        polled_at >= self.unchanged_since + MIN_OUTAGE_DURATION
            && self.unthrottled_at.is_some_and(|time| polled_at >= time + RESUME_TIMEOUT)
    }

    /// Records the reply, which has arrived at `now`, to a poll that was sent at `sent_at`.
    fn record_reply(
        &mut self,
        record: Option<FollowerRecord>,
        is_marker_deleted: bool,
        sent_at: Duration,
        now: Duration,
    ) {
        match &self.last_reply {
            Some((last_sent_at, _)) if *last_sent_at > sent_at => return,
            Some((_, last_record)) if *last_record == record && !is_marker_deleted => {}
            _ => self.restart_silence(now),
        }
        (self.last_reply, self.is_marker_deleted) =
            (Some((sent_at, record.clone())), is_marker_deleted);
        let Some(record) = record else { return };
        if self.observations.back().is_some_and(|last| last.record.writer_id != record.writer_id) {
            (self.observations, self.clock_bound) = Default::default();
        }
        let earlier =
            self.observations.iter().filter(|seen| seen.record.sequence < record.stored_sequence);
        let new_bound = (earlier.map(|seen| seen.polled_at).max())
            .map(|reader_time| ClockBound { reader_time, follower_time: record.stored_at });
        // A record from the future shows that one of the clocks has stopped or jumped.
        self.clock_bound = (self.clock_bound.into_iter().chain(new_bound))
            .filter(|bound| bound.convert_time(record.created_at) <= now.as_nanos() as i128)
            .max_by_key(|bound| bound.convert_time(record.created_at));
        let confirmed_at = (self.clock_bound.zip(record.confirmed_at))
            .and_then(|(bound, time)| bound.convert_time(time).try_into().ok())
            .map(Duration::from_nanos);
        self.observations.retain(|seen| seen.record.sequence != record.sequence);
        self.observations.push_back(Observation { record, polled_at: sent_at, confirmed_at });
        if self.observations.len() > MAX_OBSERVATION_COUNT {
            self.observations.pop_front();
        }
    }

    /// `manifest` includes every sync of its source that completed before the returned time.
    fn find_confirmation(&self, manifest: &Manifest) -> Option<Duration> {
        let observations = self.observations.iter().filter(|Observation { record, .. }| {
            record.writer_id == manifest.writer_id.0
                && record.sync_version <= manifest.sync_version.0
        });
        observations.filter_map(|observation| observation.confirmed_at).max()
    }
}

/// Evidence that the follower does not keep the replica current.
pub struct FollowerOutage {
    /// When the last poll that has shown it was sent.
    pub polled_at: Duration,
    /// The cause, as a sentence.
    pub cause: String,
}

/// Polls the follower's record while the volume is a replica, and sends no request otherwise.
pub(super) struct FollowerWatch {
    volume: Arc<Volume>,
    write_probe: WriteProbe,
    state: Mutex<WatchState>,
    shutdown: CancellationToken,
}

/// A stored version never becomes stale, even if it is a replica's.
fn is_followed(manifest: &Manifest, confirmed_at: Duration) -> bool {
    manifest.get_replica_state().is_some() && confirmed_at < Duration::MAX
}

/// Whether a follower has stopped while a full store kept it behind, and none has been behind since.
async fn has_stopped_in_full_store(store: &Store) -> pailfs_store::Result<bool> {
    // In the opposite order, the PUTs of a new follower could land between the two reads.
    Ok(store.get_optional(UNRESTARTED_KEY).await?.is_some()
        && store.get_optional(UNSTOPPED_KEY).await?.is_none())
}

impl FollowerWatch {
    pub fn new(
        volume: &Arc<Volume>,
        write_probe: WriteProbe,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(Self { volume: volume.clone(), write_probe, state: Mutex::default(), shutdown })
    }

    /// Returns the time as of which `manifest`, which was its volume's newest at `confirmed_at`,
    /// includes every commit. That is time 0 for a replica whose lag is unknown.
    pub fn limit_confirmation(&self, manifest: &Manifest, confirmed_at: Duration) -> Duration {
        if !is_followed(manifest, confirmed_at) {
            return confirmed_at;
        }
        self.state.lock().find_confirmation(manifest).unwrap_or_default().min(confirmed_at)
    }

    /// Returns why the follower of `head` counts as an unreachable store, if it does.
    pub fn find_outage(&self, head: &Head) -> Option<FollowerOutage> {
        let (manifest, state) = (head.snapshot.get_manifest(), self.state.lock());
        let (polled_at, record) =
            state.last_reply.as_ref().filter(|_| is_followed(manifest, head.confirmed_at))?;
        let own_record = record.as_ref().filter(|record| record.writer_id == manifest.writer_id.0);
        let cause = match own_record.and_then(|record| record.interruption.clone()) {
            _ if state.is_silent(*polled_at) => {
                "the follower has stopped, or cannot reach the replica".to_owned()
            }
            _ if manifest.is_awaiting_first_copy() => {
                "the follower has copied no version yet".into()
            }
            cause => cause.filter(|_| !state.is_marker_deleted)?,
        };
        Some(FollowerOutage { polled_at: *polled_at, cause })
    }

    /// Gives each poll of the manifest, such as the one that has confirmed `head`, one of the record.
    pub fn follow_head(self: &Arc<Self>, head: &Head) {
        if is_followed(head.snapshot.get_manifest(), head.confirmed_at) {
            self.start_poll(head.confirmed_at);
        }
    }

    /// Starts a poll, unless one was sent at `required_at` or later.
    fn start_poll(self: &Arc<Self>, required_at: Duration) {
        let (mut state, sent_at) = (self.state.lock(), self.volume.get_time());
        if let Some(started_at) = state.last_started_at
            && (started_at >= required_at
                || state.running_count > 0 && sent_at < started_at + POLL_OVERLAP_DELAY)
        {
            return;
        }
        state.running_count += 1;
        state.last_started_at = Some(sent_at);
        self.volume.spawn_task(&self.shutdown, self.clone().run_poll(sent_at));
    }

    async fn run_poll(self: Arc<Self>, sent_at: Duration) {
        let result = self.poll_record(sent_at).await;
        let mut state = self.state.lock();
        state.running_count -= 1;
        state.store_error = result.err();
    }

    async fn poll_record(&self, sent_at: Duration) -> pailfs_store::Result<()> {
        let policy = RetryPolicy::persist_for(Duration::ZERO);
        let store = self.volume.get_store().with_retry_policy(policy);
        let object = store.get(FOLLOWER_RECORD_KEY).await?;
        let record = object
            .and_then(|object| FollowerRecord::decode(FOLLOWER_RECORD_KEY, &object.body).ok());
        let is_due = self.state.lock().is_check_due(&record, sent_at);
        // A record that reports an outage can be of any age, also if this reader has not seen it before.
        let needs_marker = |record: &FollowerRecord| {
            record.has_unthrottled_marker && (is_due || record.interruption.is_some())
        };
        let is_marker_deleted = record.as_ref().is_some_and(needs_marker)
            && store.get_optional(UNTHROTTLED_KEY).await?.is_none()
            && !has_stopped_in_full_store(&store).await?;
        if is_due && !is_marker_deleted && self.state.lock().unthrottled_at.is_none() {
            let is_throttled = self.write_probe.detect_throttling().await;
            let (mut state, now) = (self.state.lock(), self.volume.get_time());
            match state.is_check_due(&record, sent_at) {
                true if is_throttled => state.restart_silence(now),
                true => state.unthrottled_at = state.unthrottled_at.or(Some(now)),
                false => {}
            }
        }
        self.state.lock().record_reply(record, is_marker_deleted, sent_at, self.volume.get_time());
        Ok(())
    }

    /// Returns `head`, or a later one of `reader`, that includes the source's syncs before
    /// `required_at`. Returns an older one on `evidence` of an outage of the store or the follower.
    pub async fn wait_for_confirmation(
        self: &Arc<Self>,
        reader: &Reader,
        mut head: Head,
        required_at: Duration,
        evidence: OutageEvidence,
    ) -> Result<Head> {
        let (arrived_at, mut polled_at) = (self.volume.get_time(), required_at);
        // Counted in timer intervals, since a pause of this process is no reason to fail.
        let mut waited = Duration::ZERO;
        loop {
            let manifest = head.snapshot.get_manifest();
            let is_store_unreachable = head.confirmed_at < polled_at;
            if is_store_unreachable
                || self.limit_confirmation(manifest, head.confirmed_at) >= required_at
                || self.find_outage(&head).is_some_and(|outage| outage.polled_at >= arrived_at)
            {
                return Ok(head);
            }
            self.check_wait(waited)?;
            let now = self.volume.get_time();
            polled_at = now.saturating_sub(WAITING_POLL_INTERVAL * 2);
            self.start_poll(now.saturating_sub(WAITING_POLL_INTERVAL).max(arrived_at));
            sleep(CHECK_INTERVAL).await;
            waited += CHECK_INTERVAL;
            let max_staleness = self.volume.get_time() - polled_at;
            head = reader.wait_for_head_or_outage(max_staleness, evidence).await?;
        }
    }

    fn check_wait(&self, waited: Duration) -> Result<()> {
        let sync_timeout = self.volume.get_options().sync_timeout;
        match self.state.lock().store_error.clone() {
            Some(error @ StoreError::Rejected(_))
                if waited > REJECTION_TIMEOUT && !error.has_pending_keys() =>
            {
                Err(error.into())
            }
            error if waited > sync_timeout => {
                let cause = format!(
                    "the replica's follower has not caught up in {sync_timeout:?}; it is slow, throttled or out of space"
                );
                Err(Error::Store(error.unwrap_or(StoreError::Throttled(cause.into()))))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_that_the_follower_omits_makes_no_confirmation_newer() {
        let mut state = WatchState::default();
        // The follower's clock omits 20 s after the third record, and it confirms nothing afterwards.
        for (sequence, reader_seconds) in (1..).zip([101, 102, 103, 124, 125, 126]) {
            let created_at = sequence * 1_000_000_000;
            let record = FollowerRecord {
                sequence,
                created_at,
                stored_sequence: sequence - 1,
                stored_at: created_at - 1_000_000_000,
                confirmed_at: (sequence <= 3).then_some(created_at),
                ..FollowerRecord::default()
            };
            let now = Duration::from_secs(reader_seconds);
            state.record_reply(Some(record), false, now, now);
        }
        let times = state.observations.iter().filter_map(|observation| observation.confirmed_at);
        assert_eq!(times.max().map(|time| time.as_secs()), Some(101));
    }
}
