//! What a follower has achieved, for its record and for its operator.

use std::time::Duration;

use pailfs_engine::format::{FollowerRecord, Manifest};
use pailfs_engine::{Head, Reader, Version, Volume};
use pailfs_store::MAX_EVIDENCE_GAP;
use parking_lot::Mutex;
use serde::Serialize;

use crate::transfer::Progress;

/// A follower that has stored no record for this long is unhealthy.
const FOLLOWER_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// An interruption ends once the lag is below this.
const CAUGHT_UP_LAG: Duration = Duration::from_secs(5);
/// With a higher lag, the replica's readers cannot meet the freshness bound.
const MAX_HEALTHY_LAG: Duration = Duration::from_secs(15);

/// Why a follower does not keep its replica current.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Interruption {
    /// Both stores answer, and the commits since the start or since an outage are being copied.
    CatchUp,
    Failure(String),
    /// The source's store has been unreachable for the duration of an outage.
    Outage(String),
    Stop,
}

/// The health of a follower. Only `Following` is healthy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FollowerState {
    /// It copies what the source has committed before its start, or during an outage.
    #[default]
    CatchingUp,
    /// The lag is within the freshness bound.
    Following,
    /// Both stores answer, and the lag is beyond the freshness bound.
    Lagging,
    /// A store does not answer, or refuses the follower. It resumes by itself.
    Unreachable,
}

/// What a running follower knows.
#[derive(Debug, Clone, Default, Serialize)]
pub struct FollowerStatus {
    /// The health.
    pub state: FollowerState,
    /// The cause of the state `Unreachable`.
    pub error: Option<String>,
    /// The source's version that the replica has. `None` until this process has confirmed one.
    pub version: Option<Version>,
    /// The newest version that was seen in the source.
    pub source_version: Option<Version>,
    /// The replica includes every commit that completed in the source more than this long ago.
    pub lag_seconds: Option<f64>,
    /// The content size of the chunks that this process has copied.
    pub copied_bytes: u64,
}

pub(super) struct FollowerProgress {
    /// See [`FollowerStatus::version`].
    pub version: Option<Version>,
    /// The replica's `sync_version`, and the time as of which it was the source's newest.
    pub confirmation: Option<(Version, Duration)>,
    pub interruption: Option<Interruption>,
    /// When the PUT of the last record was acknowledged, and whether it was sent in an interruption.
    pub stored_record: Option<(Duration, bool)>,
    /// The time of the last confirmation, which outlasts a session.
    confirmed_at: Option<Duration>,
    source_version: Option<Version>,
    checked_at: Duration,
    copied_bytes: u64,
}

impl Default for FollowerProgress {
    fn default() -> Self {
        Self {
            version: None,
            confirmation: None,
            interruption: Some(Interruption::CatchUp),
            stored_record: None,
            confirmed_at: None,
            source_version: None,
            checked_at: Duration::ZERO,
            copied_bytes: 0,
        }
    }
}

impl FollowerProgress {
    pub fn record_source_head(&mut self, head: &Head) {
        let version = head.snapshot.get_manifest().sync_version;
        self.source_version = self.source_version.max(Some(version));
    }

    /// Records that `replica`, which is published, has the files of `head`.
    pub fn record_copy(&mut self, head: &Head, replica: &Manifest) {
        self.record_source_head(head);
        self.version = Some(head.snapshot.get_manifest().sync_version);
        self.confirmation = Some((replica.sync_version, head.confirmed_at));
        self.confirmed_at = Some(head.confirmed_at);
    }

    /// `volume` provides the clock.
    pub fn get_lag(&self, volume: &Volume) -> Option<Duration> {
        Some(volume.measure_age(self.confirmed_at?, volume.get_time()))
    }

    /// Precedes each record.
    pub fn update_interruption(&mut self, source: &Reader) {
        let volume = source.get_head().snapshot.get_volume().clone();
        let now = volume.get_time();
        let silence = now - std::mem::replace(&mut self.checked_at, now);
        let was_interrupted = self.interruption.is_some() || silence > FOLLOWER_SILENCE_TIMEOUT;
        let is_behind = self.get_lag(&volume).is_none_or(|lag| lag > CAUGHT_UP_LAG);
        let describe_failure = || {
            let cause = volume.get_store().get_last_error().unwrap_or_default();
            format!("the source is unreachable: {cause}")
        };
        self.interruption = if source.has_outage() {
            Some(Interruption::Outage(describe_failure()))
        } else if !source.is_store_reachable() {
            Some(Interruption::Failure(describe_failure()))
        } else {
            (was_interrupted && is_behind).then_some(Interruption::CatchUp)
        };
    }

    pub fn fill_record(&self, record: &mut FollowerRecord, volume: &Volume) {
        record.created_at = volume.get_time().as_nanos() as u64;
        record.sync_version = self.confirmation.map_or(0, |(version, _)| version.0);
        // A correction that reaches time 0 can be incomplete.
        record.confirmed_at = (self.confirmation)
            .map(|(_, time)| volume.correct_confirmation_time(time).as_nanos() as u64)
            .filter(|&time| time > 0);
        record.source_version = self.source_version.unwrap_or_default().0;
        // Readers suspend the freshness bound for an interruption in the record.
        record.interruption = match &self.interruption {
            Some(Interruption::Outage(cause)) => Some(cause.clone()),
            // With this lag, the replica meets the bound until the stop has lasted as long as an outage.
            Some(Interruption::Stop)
                if self.get_lag(volume).is_some_and(|lag| lag <= MAX_EVIDENCE_GAP) =>
            {
                Some("the follower has stopped".into())
            }
            _ => None,
        };
    }

    /// `target_error` is the last error of the target's store.
    pub fn build_status(&self, volume: &Volume, target_error: Option<String>) -> FollowerStatus {
        let (now, lag) = (volume.get_time(), self.get_lag(volume));
        let is_target_silent = (self.stored_record)
            .is_some_and(|(stored_at, _)| now.saturating_sub(stored_at) > FOLLOWER_SILENCE_TIMEOUT);
        let (state, error) = match &self.interruption {
            Some(Interruption::Failure(cause) | Interruption::Outage(cause)) => {
                (FollowerState::Unreachable, Some(cause.clone()))
            }
            _ if is_target_silent => {
                let cause = target_error.unwrap_or_else(|| "it has not answered".into());
                (FollowerState::Unreachable, Some(format!("the target is unreachable: {cause}")))
            }
            Some(_) => (FollowerState::CatchingUp, None),
            // Readers know only the stored record.
            None if !matches!(self.stored_record, Some((_, false))) => {
                (FollowerState::CatchingUp, None)
            }
            None if lag > Some(MAX_HEALTHY_LAG) => (FollowerState::Lagging, None),
            None => (FollowerState::Following, None),
        };
        FollowerStatus {
            state,
            error,
            version: self.version,
            source_version: self.source_version,
            lag_seconds: lag.map(|lag| lag.as_secs_f64()),
            copied_bytes: self.copied_bytes,
        }
    }
}

impl Progress for Mutex<FollowerProgress> {
    fn set_total_bytes(&self, _: u64) {}

    fn add_completed_bytes(&self, byte_count: u64) {
        self.lock().copied_bytes += byte_count;
    }
}
