//! What one round of collection decides from the history and the volume's settings.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use super::clock::{HistoryClock, get_interval_index};
use super::summary::StoredSummary;
use super::thinning::is_point_kept;
use super::{Entry, EntryKind, History};
use crate::Version;
use crate::format::{PreviousMinAge, Settings};
use crate::rollback::ManifestOrigin;

/// While an age limit is awaited, time marks divide it into this many intervals.
const MARKS_PER_LIMIT: u32 = 16;

/// The decisions of one round.
#[derive(Debug, Default)]
pub(crate) struct HistoryPlan {
    /// The versions of the restore points that stay.
    pub kept_versions: BTreeSet<Version>,
    /// The versions of the restore points that are deleted.
    pub thinned_versions: BTreeSet<Version>,
    /// The keys of the deleted restore points, and of the obsolete time marks and pins.
    pub obsolete_keys: BTreeSet<String>,
    /// The minimum age protects this version and every later one.
    pub oldest_version: Version,
    /// The start of the commit journal for later rounds, if it rises.
    pub journal_start: Option<Version>,
    /// The earlier minimum ages that protect no version any more.
    pub lapsed_min_ages: Vec<PreviousMinAge>,
    /// The version to store a time mark for.
    pub time_mark: Option<ManifestOrigin>,
    /// After this time, the restore points that have exceeded a short retention on the store's clock
    /// have expired.
    pub expiry_delay: Duration,
    /// No kept restore point expires before this time has passed, nor does the whole commit journal. `None`
    /// if neither ever does.
    pub next_expiry_delay: Option<Duration>,
    /// The summary to store, if it has changed.
    pub summary: Option<StoredSummary>,
}

struct Planner<'a> {
    history: &'a History,
    clock: HistoryClock,
    needed_mark_keys: BTreeSet<&'a String>,
    needs_time_mark: bool,
    plan: HistoryPlan,
}

impl History {
    /// Plans a round that has read `store_time` and then the manifest `origin`.
    pub fn plan_round(
        &self,
        settings: &Settings,
        store_time: SystemTime,
        origin: ManifestOrigin,
    ) -> HistoryPlan {
        let version = origin.version;
        let mut planner = Planner {
            history: self,
            clock: HistoryClock::new(self.entries.iter().map(|entry| entry.time), store_time),
            needed_mark_keys: BTreeSet::new(),
            needs_time_mark: false,
            plan: HistoryPlan { oldest_version: version, ..HistoryPlan::default() },
        };
        planner.thin_restore_points(settings.retention);
        if !settings.min_age.is_zero() {
            planner.protect_min_age(settings.min_age, version);
        }
        for previous in &settings.previous_min_ages {
            if planner.find_aged_version(previous.min_age) > previous.last_version {
                planner.plan.lapsed_min_ages.push(*previous);
                planner.keep_min_age_marks(previous.min_age);
            } else {
                planner.protect_min_age(previous.min_age, version);
            }
        }
        let Planner { needed_mark_keys, needs_time_mark, mut plan, .. } = planner;
        plan.time_mark = needs_time_mark.then_some(origin);
        let mark_keys = self.list_entries(EntryKind::TimeMark).map(|mark| &mark.key);
        plan.obsolete_keys.extend(mark_keys.filter(|key| !needed_mark_keys.contains(key)).cloned());
        plan
    }
}

impl<'a> Planner<'a> {
    fn thin_restore_points(&mut self, retention: Duration) {
        let points: Vec<&Entry> = self.history.list_entries(EntryKind::RestorePoint).collect();
        let delays =
            points.iter().skip(1).map(|point| self.clock.find_expiry_delay(point, retention));
        self.plan.expiry_delay = delays.flatten().max().unwrap_or_default();
        for deleted in self.history.list_entries(EntryKind::DeletedRestorePoint) {
            self.record_decision(deleted, false);
        }
        let pins: Vec<&Entry> = self.history.list_entries(EntryKind::Pin).collect();
        let (mut kept_times, mut kept_ages) = (Vec::new(), Vec::new());
        for (index, point) in points.iter().enumerate() {
            let is_pinned = pins.iter().any(|pin| pin.origin.version == point.origin.version);
            let is_kept = is_point_kept(&points, index, is_pinned, &self.clock, retention);
            kept_times.extend(is_kept.then_some(point.time));
            let successor = points.get(index + 1).filter(|_| is_kept);
            kept_ages.extend(successor.map(|successor| self.clock.get_confirmed_age(successor)));
            self.record_decision(point, is_kept);
        }
        self.plan.next_expiry_delay =
            kept_ages.iter().max().map(|&age| retention.saturating_sub(age));
        // A listing in pages can show a point as pending, and its successor from a later time.
        let earlier_point = points.iter().rfind(|point| self.clock.is_past(point.time));
        let newest_version = earlier_point.map(|point| point.origin.version);
        for pending in self.history.list_entries(EntryKind::PendingRestorePoint) {
            let is_newest = Some(pending.origin.version) > newest_version;
            self.record_decision(pending, is_newest && !retention.is_zero());
        }
        // A listing in pages can miss the point of a new pin. The oldest point needs no pin.
        let oldest_version = self.plan.kept_versions.first();
        let obsolete_pins =
            pins.iter().filter(|pin| oldest_version.is_none_or(|&v| pin.origin.version < v));
        self.plan.obsolete_keys.extend(obsolete_pins.map(|pin| pin.key.clone()));
        // The newest restore point never expires, so no age matters unless there is another.
        if let Some(&first_superseded_at) = kept_times.iter().skip(1).min() {
            let marks = self.list_spaced_marks(retention);
            let later_marks = marks.into_iter().filter(|mark| mark.time > first_superseded_at);
            self.needed_mark_keys.extend(later_marks.map(|mark| &mark.key));
            self.request_mark_after(self.history.entries.iter(), retention);
        }
    }

    fn record_decision(&mut self, point: &Entry, is_kept: bool) {
        if is_kept {
            self.plan.kept_versions.insert(point.origin.version);
        } else {
            self.plan.thinned_versions.insert(point.origin.version);
            self.plan.obsolete_keys.insert(point.key.clone());
        }
    }

    /// Returns the newest version that is known to have been published `age` ago. Every older one
    /// has been superseded for that long.
    fn find_aged_version(&self, age: Duration) -> Version {
        let is_aged = |entry: &&Entry| self.clock.get_confirmed_age(entry) >= age;
        self.history.entries.iter().rfind(is_aged).map_or(Version(0), |entry| entry.origin.version)
    }

    fn protect_min_age(&mut self, min_age: Duration, version: Version) {
        let aged_version = self.find_aged_version(min_age);
        self.plan.oldest_version = self.plan.oldest_version.min(aged_version);
        self.keep_min_age_marks(min_age);
        if aged_version < version {
            // Restore points do not count: they can expire before they reach `min_age`.
            self.request_mark_after(self.history.list_entries(EntryKind::TimeMark), min_age);
        }
    }

    /// Keeps the newest time mark that has reached `min_age`, and the later ones.
    fn keep_min_age_marks(&mut self, min_age: Duration) {
        let marks = self.list_spaced_marks(min_age);
        let start = marks.iter().rposition(|mark| self.clock.get_confirmed_age(mark) >= min_age);
        self.needed_mark_keys.extend(marks[start.unwrap_or(0)..].iter().map(|mark| &mark.key));
    }

    /// Returns the first time mark of each interval of the age limit `limit`.
    fn list_spaced_marks(&self, limit: Duration) -> Vec<&'a Entry> {
        let mut marks: Vec<&Entry> = self.history.list_entries(EntryKind::TimeMark).collect();
        marks.dedup_by_key(|mark| get_interval_index(mark.time, get_mark_interval(limit)));
        marks
    }

    /// Requests a time mark, unless one of `entries` was stored within an interval of `limit`.
    fn request_mark_after(
        &mut self,
        mut entries: impl Iterator<Item = &'a Entry>,
        limit: Duration,
    ) {
        let interval = get_mark_interval(limit);
        self.needs_time_mark |= !entries.any(|entry| self.clock.is_near(entry.time, interval));
    }
}

/// Times in whole seconds cannot separate shorter intervals.
fn get_mark_interval(limit: Duration) -> Duration {
    (limit / MARKS_PER_LIMIT).max(Duration::from_secs(1))
}
