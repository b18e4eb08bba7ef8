use pailfs_store::HostTime;

use super::*;
use crate::format::{Settings, WriterId};

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(60 * 60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
/// The bound that the manual states for the default retention.
const MAX_POINT_COUNT: usize = 72;

/// A volume whose rounds of collection run on a simulated clock.
struct Timeline {
    history: History,
    manifest: Manifest,
    now: SystemTime,
    /// The store's time at which the collector's clocks showed zero.
    host_started_at: SystemTime,
    /// Empty if each round runs on another machine.
    boot_id: &'static str,
}

impl Timeline {
    fn new(retention: Duration) -> Self {
        let settings = Settings { retention, ..Settings::default() };
        let manifest =
            Manifest { settings, ..Manifest::default() }.create_takeover(WriterId(1), "");
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(1_799_400_617);
        Self { history: History::default(), manifest, now, host_started_at: now - DAY, boot_id: "" }
    }

    fn step_store_clock(&mut self, step: Duration, is_forward: bool) {
        for time in [&mut self.now, &mut self.host_started_at] {
            *time = if is_forward { *time + step } else { *time - step };
        }
    }

    fn add_entry(&mut self, kind: EntryKind) {
        let origin = self.manifest.get_origin();
        let key = format!("{} {kind:?} {:?}", origin.version, self.now);
        self.history.entries.push(Entry {
            key,
            origin,
            kind,
            time: self.now,
            listed_age: ListedAge::default(),
        });
    }

    fn run_round(&mut self) -> HistoryPlan {
        let Self { history, manifest, now, host_started_at, boot_id } = self;
        let elapsed = now.duration_since(*host_started_at).unwrap_or_default();
        let host_time = HostTime { boot_id: (*boot_id).into(), monotonic: elapsed, wall: elapsed };
        for entry in &mut history.entries {
            entry.apply_summary(&history.summary.record, &host_time);
        }
        let plan = history.plan_round(&manifest.settings, *now, manifest.get_origin());
        if let Some(summary) = history.update_summary(&plan, &host_time) {
            history.summary = summary;
        }
        history.entries.retain(|entry| !plan.obsolete_keys.contains(&entry.key));
        manifest.settings.previous_min_ages.retain(|age| !plan.lapsed_min_ages.contains(age));
        if plan.time_mark.is_some() {
            self.add_entry(EntryKind::TimeMark);
        }
        plan
    }

    /// Publishes a version after `interval`, stores it if history is on, and runs a round.
    fn commit_after(&mut self, interval: Duration) -> HistoryPlan {
        self.now += interval;
        self.manifest = self.manifest.create_successor();
        if !self.manifest.settings.retention.is_zero() {
            self.add_entry(EntryKind::RestorePoint);
        }
        self.run_round()
    }

    fn commit_each_minute(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() / 60 {
            self.commit_after(MINUTE);
        }
    }

    fn stay_idle(&mut self, duration: Duration) {
        for _ in 0..duration.as_secs() / 60 {
            self.now += MINUTE;
            self.run_round();
        }
    }

    /// Returns the ages of the restore points, oldest first.
    fn list_ages(&self) -> Vec<Duration> {
        let points = self.history.list_entries(EntryKind::RestorePoint);
        points.map(|point| self.now.duration_since(point.time).unwrap_or_default()).collect()
    }
}

#[test]
fn thinning_bounds_the_count_the_age_and_the_spacing() {
    let mut timeline = Timeline::new(DAY);
    timeline.commit_each_minute(DAY);
    for _ in 0..2 * 24 * 60 {
        timeline.commit_after(MINUTE);
        let ages = timeline.list_ages();
        assert!(ages.len() <= MAX_POINT_COUNT, "{ages:?}");
        assert!((DAY..DAY + HOUR * 4).contains(&ages[0]), "{ages:?}");
        for pair in ages.windows(2) {
            let max_spacing = (pair[0] / 4).clamp(MINUTE, Duration::from_secs(4096)) + MINUTE;
            assert!(pair[0] - pair[1] <= max_spacing, "{ages:?}");
        }
    }
}

#[test]
fn count_is_bounded_for_any_schedule() {
    for intervals in [&[1][..], &[11], &[3600], &[5, 5, 5, 4000], &[20, 600, 7, 9000, 1]] {
        let mut timeline = Timeline::new(DAY);
        for seconds in intervals.iter().cycle().take(10_000) {
            timeline.commit_after(Duration::from_secs(*seconds));
            assert!(timeline.list_ages().len() <= MAX_POINT_COUNT, "{intervals:?}");
        }
    }
}

#[test]
fn state_of_an_idle_period_is_kept_for_the_retention_after_it_is_superseded() {
    let mut timeline = Timeline::new(DAY);
    timeline.commit_after(MINUTE);
    timeline.stay_idle(DAY * 7);
    timeline.commit_after(Duration::ZERO);
    timeline.stay_idle(DAY);
    assert_eq!(timeline.list_ages(), [DAY * 8, DAY]);
    timeline.stay_idle(HOUR * 2);
    assert_eq!(timeline.list_ages(), [DAY + HOUR * 2]);
    assert_eq!(timeline.history.entries.len(), 1, "a time mark remains");
}

#[test]
fn pinned_point_is_kept_for_the_retention_and_then_expires_with_its_pin() {
    let mut timeline = Timeline::new(DAY);
    timeline.commit_each_minute(HOUR);
    let pinned_version = timeline.manifest.version;
    timeline.add_entry(EntryKind::Pin);
    for minute in 0..=24 * 60 {
        let kept_versions = timeline.commit_after(MINUTE).kept_versions;
        assert!(kept_versions.contains(&pinned_version), "minute {minute}");
        assert!(kept_versions.len() <= MAX_POINT_COUNT + 1, "minute {minute}");
    }
    timeline.commit_each_minute(HOUR * 4);
    assert!(timeline.history.entries.iter().all(|entry| entry.origin.version > pinned_version));
}

#[test]
fn pending_point_is_deleted_only_for_a_successor_that_precedes_the_round() {
    let mut timeline = Timeline::new(DAY);
    let (pending_version, round_time) = (timeline.manifest.version, timeline.now);
    timeline.add_entry(EntryKind::PendingRestorePoint);
    (timeline.manifest, timeline.now) = (timeline.manifest.create_successor(), round_time + MINUTE);
    timeline.add_entry(EntryKind::RestorePoint);
    for (now, is_kept) in [(round_time, true), (round_time + MINUTE, false)] {
        timeline.now = now;
        assert_eq!(timeline.run_round().kept_versions.contains(&pending_version), is_kept);
    }
}

#[test]
fn a_step_of_the_clock_keeps_the_history() {
    for is_forward in [true, false] {
        let mut timeline = Timeline::new(DAY);
        timeline.commit_each_minute(HOUR * 20);
        let expected = timeline.run_round().kept_versions;
        timeline.now = if is_forward { timeline.now + DAY * 30 } else { timeline.now - DAY * 30 };
        // The interval that was the longest before a forward step counts from then on.
        let kept_versions = timeline.run_round().kept_versions;
        assert!(kept_versions.len() + 4 >= expected.len(), "{kept_versions:?}");
        timeline.commit_each_minute(HOUR);
        assert!(timeline.run_round().kept_versions.contains(expected.first().unwrap()));
    }
}

#[test]
fn repeated_steps_of_the_store_clock_shorten_no_age_limit() {
    for boot_id in ["", "boot"] {
        for directions in [[true, true, true], [false, true, true], [true, false, true]] {
            let mut timeline = Timeline { boot_id, ..Timeline::new(DAY) };
            timeline.manifest.set_min_age(DAY);
            timeline.commit_each_minute(HOUR);
            let oldest_version = timeline.run_round().kept_versions.pop_first();
            for is_forward in directions {
                timeline.step_store_clock(DAY * 30, is_forward);
                timeline.commit_each_minute(MINUTE * 10);
                let plan = timeline.run_round();
                assert_eq!(plan.kept_versions.first(), oldest_version.as_ref(), "{directions:?}");
                assert!(plan.kept_versions.len() > 20, "{:?}", plan.kept_versions);
                assert_eq!(plan.oldest_version, Version(0));
            }
        }
    }
}

#[test]
fn one_machine_expires_the_history_in_its_next_round_even_after_a_backward_step() {
    for step in [Duration::ZERO, DAY * 30] {
        let mut timeline = Timeline { boot_id: "boot", ..Timeline::new(DAY) };
        timeline.commit_each_minute(MINUTE * 5);
        timeline.step_store_clock(step, false);
        timeline.now += DAY;
        assert_eq!(timeline.run_round().kept_versions.len(), 1);
    }
}

#[test]
fn rare_rounds_expire_the_history_after_a_second_interval() {
    let mut timeline = Timeline::new(DAY);
    timeline.commit_each_minute(MINUTE * 5);
    for expected_count in [5, 1] {
        timeline.now += DAY;
        assert_eq!(timeline.run_round().kept_versions.len(), expected_count);
    }
}

#[test]
fn minimum_age_protects_superseded_versions_through_a_step_of_the_clock() {
    for retention in [Duration::ZERO, MINUTE * 10, DAY] {
        let mut timeline = Timeline::new(retention);
        timeline.manifest.set_min_age(HOUR);
        for minute in 0..600 {
            let step = if minute == 300 { DAY } else { Duration::ZERO };
            let oldest_version = timeline.commit_after(MINUTE + step).oldest_version;
            let age_minutes = timeline.manifest.version.0 - oldest_version.0;
            assert!(oldest_version.0 == 0 || age_minutes >= 60, "{age_minutes} at {minute}");
            assert!(age_minutes <= 75, "{age_minutes} at {minute}");
            assert!(timeline.history.list_entries(EntryKind::TimeMark).count() <= 40);
        }
    }
}

#[test]
fn lowered_minimum_age_applies_until_its_versions_have_aged() {
    let mut timeline = Timeline::new(Duration::ZERO);
    timeline.manifest.set_min_age(HOUR);
    timeline.commit_each_minute(HOUR * 2);
    let last_version = timeline.manifest.version;
    timeline.manifest.set_min_age(Duration::ZERO);
    for _ in 0..60 {
        assert!(timeline.commit_after(MINUTE).oldest_version <= last_version);
    }
    timeline.commit_each_minute(MINUTE * 15);
    assert_eq!(timeline.run_round().oldest_version, timeline.manifest.version);
    assert_eq!(timeline.manifest.settings.previous_min_ages, []);
    assert!(timeline.history.entries.is_empty());
}

#[test]
fn write_time_is_rounded_up_to_the_precision_of_the_store() {
    for (listed_nanos, expected_millis) in [(7_000_000_000, 8000), (7_250_000_295, 7251)] {
        let modified_at = SystemTime::UNIX_EPOCH + Duration::from_nanos(listed_nanos);
        let object = ObjectInfo { key: String::new(), size: 0, etag: None, modified_at };
        let expected = SystemTime::UNIX_EPOCH + Duration::from_millis(expected_millis);
        assert_eq!(get_latest_write_time(&object), expected);
    }
}

#[test]
fn restore_points_with_one_listed_time_get_distinct_times() {
    let mut timeline = Timeline::new(DAY);
    timeline.commit_after(MINUTE);
    timeline.commit_after(MINUTE);
    timeline.step_store_clock(MINUTE * 2, false);
    timeline.commit_after(MINUTE);
    let points = timeline.history.list_restore_points();
    let first_time = timeline.now + POINT_TIME_OFFSET;
    let offsets = points.iter().map(|point| point.time.duration_since(first_time).ok());
    assert_eq!(Vec::from_iter(offsets), [Duration::ZERO, MINUTE, SAME_TIME_STEP].map(Some));
}
