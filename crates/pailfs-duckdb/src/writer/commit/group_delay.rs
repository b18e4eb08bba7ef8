//! Decides how long a group stays open for further commits.
//!
//! The clients of a group return together, and most commit again at once. If the next sync started
//! with the first of them, the others would wait for two. So a group waits for as many commits as
//! the last one had, while they keep arriving. The commit of a single client completes its group.
//!
//! On a store that admits one sync a second, a group also stays open until that sync can start.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// The longest duration of a sync that is used. The limits below are fractions of their mean.
const MAX_SYNC_DURATION: Duration = Duration::from_millis(250);
const LAST_SYNC_WEIGHT: f64 = 0.25;
/// The wait for the next commit while a returned client is inside a transaction, and otherwise.
const ACTIVE_GAP_FRACTION: f64 = 0.25;
const IDLE_GAP_FRACTION: f64 = 0.05;
/// The age of a group at which it closes although commits keep arriving.
const MAX_AGE_FRACTION: f64 = 3.0;
/// The time for a sync to reach the daemon's committer, and so to share a manifest with maintenance.
const SYNC_LEAD_TIME: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct GroupDelay {
    mean_sync_duration: Duration,
    /// The members of the last group whose clients have not committed or failed since.
    expected_count: usize,
    /// For each connection in a transaction, whether it has arrived since the last sync.
    transactions: BTreeMap<u64, bool>,
    returned_count: usize,
    /// The connections whose changes have been refused since the last sync.
    refused_connections: BTreeSet<u64>,
    saved_at: Option<Instant>,
    opened_at: Option<Instant>,
    progress_at: Option<Instant>,
    /// An earlier sync would only wait for the store.
    paced_until: Option<Instant>,
}

impl GroupDelay {
    /// `has_returned` is false if the transaction was requested before the last sync ended.
    pub fn record_start(&mut self, connection_id: u64, has_returned: bool) {
        self.remove_transaction(connection_id);
        self.transactions.insert(connection_id, has_returned);
        self.returned_count += usize::from(has_returned);
    }

    /// Returns whether the transaction had arrived since the last sync.
    fn remove_transaction(&mut self, connection_id: u64) -> bool {
        let has_returned = self.transactions.remove(&connection_id) == Some(true);
        self.returned_count -= usize::from(has_returned);
        has_returned
    }

    pub fn record_end(&mut self, connection_id: u64, is_refused: bool) {
        let has_returned = self.remove_transaction(connection_id);
        if is_refused && self.opened_at.is_some() {
            self.refused_connections.insert(connection_id);
            self.expected_count = self.expected_count.saturating_sub(has_returned.into());
        }
    }

    /// Whether a repetition of the connection's transaction could conflict with the open group again.
    pub fn is_refused(&self, connection_id: u64) -> bool {
        self.refused_connections.contains(&connection_id)
    }

    /// Whether a commit of the only running transaction can expect further members.
    pub fn expects_others(&self, now: Instant) -> bool {
        self.transactions.len() > 1
            || self.paced_until.is_some_and(|time| now < time)
            || (self.expected_count > 1 && !self.has_expired(now))
    }

    fn has_expired(&self, now: Instant) -> bool {
        let max_age = self.mean_sync_duration.mul_f64(MAX_AGE_FRACTION);
        self.saved_at.is_none_or(|saved_at| now > saved_at + max_age)
    }

    pub fn record_member(&mut self, connection_id: u64, now: Instant) {
        if self.opened_at.is_none() && self.has_expired(now) {
            self.expected_count = 0;
        }
        let has_returned = self.remove_transaction(connection_id);
        self.expected_count = self.expected_count.saturating_sub(has_returned.into());
        self.opened_at.get_or_insert(now);
        self.record_progress(now);
    }

    /// Records that a commit has joined, or that a member of the last group has returned.
    pub fn record_progress(&mut self, now: Instant) {
        self.progress_at = Some(now);
    }

    pub fn record_sync_delay(&mut self, delay: Duration, now: Instant) {
        self.paced_until = (!delay.is_zero()).then(|| now + delay.saturating_sub(SYNC_LEAD_TIME));
    }

    pub fn is_paced(&self) -> bool {
        self.paced_until.is_some()
    }

    /// Returns when the open group closes, unless something happens earlier.
    pub fn get_deadline(
        &self,
        has_queued_commits: bool,
        has_live_members: bool,
    ) -> Option<Instant> {
        self.get_arrival_deadline(has_queued_commits, has_live_members).max(self.paced_until)
    }

    fn get_arrival_deadline(
        &self,
        has_queued_commits: bool,
        has_live_members: bool,
    ) -> Option<Instant> {
        let (opened_at, scale) =
            (self.opened_at?, |factor| self.mean_sync_duration.mul_f64(factor));
        let latest = opened_at + scale(MAX_AGE_FRACTION);
        let gap = match self.expected_count {
            _ if has_queued_commits => return Some(latest),
            0 => Duration::ZERO,
            _ if has_live_members || self.returned_count > 0 => scale(ACTIVE_GAP_FRACTION),
            _ => scale(IDLE_GAP_FRACTION),
        };
        Some(latest.min(self.progress_at? + gap))
    }

    /// `sync_duration` is `None` for a checkpoint, whose size is not that of later groups.
    pub fn record_sync(
        &mut self,
        member_count: usize,
        sync_duration: Option<Duration>,
        now: Instant,
    ) {
        if let Some(duration) = sync_duration {
            let weight = if self.mean_sync_duration.is_zero() { 1.0 } else { LAST_SYNC_WEIGHT };
            self.mean_sync_duration = self.mean_sync_duration.mul_f64(1.0 - weight)
                + duration.min(MAX_SYNC_DURATION).mul_f64(weight);
        }
        self.transactions.values_mut().for_each(|has_returned| *has_returned = false);
        self.refused_connections.clear();
        (self.expected_count, self.returned_count) = (member_count, 0);
        (self.saved_at, self.opened_at) = (Some(now), None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SYNC: Duration = Duration::from_millis(100);

    fn create_delay(member_count: usize, saved_at: Instant) -> GroupDelay {
        let mut delay = GroupDelay::default();
        delay.record_sync(member_count, Some(SYNC), saved_at);
        delay
    }

    #[test]
    fn single_client_never_waits_although_queries_run() {
        let now = Instant::now();
        let mut delay = create_delay(1, now);
        delay.record_start(1, true);
        delay.record_start(2, true);
        delay.record_start(3, false);
        delay.record_member(1, now);
        assert_eq!(delay.get_deadline(false, false), Some(now));
    }

    #[test]
    fn group_waits_only_for_the_clients_of_the_last_one() {
        let now = Instant::now();
        let mut delay = create_delay(2, now);
        for (connection_id, has_returned) in [(1, false), (2, true)] {
            delay.record_start(connection_id, has_returned);
            delay.record_member(connection_id, now);
            assert_eq!(delay.get_deadline(false, false), Some(now + SYNC / 20));
        }
        delay.record_start(3, true);
        assert_eq!(delay.get_deadline(false, false), Some(now + SYNC / 4));
        assert_eq!(delay.get_deadline(true, false), Some(now + SYNC * 3));
        delay.record_member(3, now);
        assert_eq!(delay.get_deadline(false, false), Some(now));
    }

    #[test]
    fn group_stays_open_until_the_store_admits_its_sync() {
        let now = Instant::now();
        let mut delay = create_delay(1, now);
        delay.record_sync_delay(SYNC * 9, now);
        delay.record_start(1, true);
        assert!(delay.expects_others(now) && !delay.expects_others(now + SYNC * 9));
        delay.record_member(1, now);
        assert_eq!(delay.get_deadline(false, false), Some(now + SYNC * 9 - SYNC_LEAD_TIME));
        delay.record_sync_delay(Duration::ZERO, now);
        assert_eq!(delay.get_deadline(false, false), Some(now));
    }

    #[test]
    fn group_after_an_idle_period_waits_for_no_one() {
        let mut delay = create_delay(8, Instant::now());
        let now = Instant::now() + SYNC * 4;
        delay.record_start(1, true);
        assert!(!delay.expects_others(now));
        delay.record_member(1, now);
        assert_eq!(delay.get_deadline(false, false), Some(now));
    }
}
