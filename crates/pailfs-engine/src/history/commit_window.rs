//! When the versions of the [commit journal](crate::journal) expire.
//!
//! The entries of the history date them, so the journal needs no clock of its own. The window
//! is at most the retention, and a restore point expires only once its successor is that old. An entry
//! beyond the window therefore always exists when the start should rise.

use std::time::Duration;

use super::clock::{HistoryClock, MAX_UNCONFIRMED_LIMIT};
use super::{Entry, EntryKind, History, HistoryPlan};
use crate::Version;
use crate::collector::RoundBasis;
use crate::format::Manifest;

/// Collectors on changing machines divide the window into this many intervals, by time marks.
const MARKS_PER_WINDOW: u32 = 4;

impl History {
    /// Returns the start of the journal that a round with `basis` may rely on. This history's summary was
    /// read before that round's last listing of the leases.
    pub fn get_journal_start(&self, basis: &RoundBasis) -> Version {
        basis.journal_start.max(Version(self.summary.record.journal_start))
    }

    /// Adds the journal's next start to `plan`. `manifest` is the round's last one.
    pub fn plan_journal(&self, plan: &mut HistoryPlan, manifest: &Manifest, basis: &RoundBasis) {
        let (start, window) =
            (self.get_journal_start(basis), manifest.settings.get_commit_window());
        let clock =
            HistoryClock::new(self.entries.iter().map(|entry| entry.time), basis.store_time);
        let later_entries = self.entries.iter().filter(|entry| entry.origin.version > start);
        let is_aged = |entry: &&Entry| clock.has_reached_age(entry, window);
        let aged_version = later_entries.clone().rfind(is_aged).map_or(start, |e| e.origin.version);
        // The later versions of the newest commit have only moved its chunks.
        let is_idle = window.is_zero() || aged_version >= manifest.sync_version;
        let next_start =
            if is_idle { basis.origin.version } else { aged_version.min(basis.origin.version) };
        plan.journal_start = (next_start > start).then_some(next_start);
        if !is_idle {
            let delays = later_entries.filter_map(|entry| clock.find_expiry_delay(entry, window));
            plan.expiry_delay = delays.fold(plan.expiry_delay, Duration::max);
            self.plan_last_expiry(plan, manifest, &clock, basis);
        }
    }

    /// Plans for the time at which the newest commit is a window old, and the journal protects nothing.
    fn plan_last_expiry(
        &self,
        plan: &mut HistoryPlan,
        manifest: &Manifest,
        clock: &HistoryClock,
        basis: &RoundBasis,
    ) {
        let window = manifest.settings.get_commit_window();
        let entries = self.entries.iter().filter(|e| e.origin.version >= manifest.sync_version);
        let Some(age) = entries.clone().map(|entry| clock.get_confirmed_age(entry)).max() else {
            return;
        };
        let delay = window.saturating_sub(age);
        plan.next_expiry_delay = Some(plan.next_expiry_delay.map_or(delay, |d| d.min(delay)));
        // The age of an entry that another machine has listed first grows only with later entries.
        let is_foreign = |e: &Entry| !e.listed_age.is_monotonic && !e.listed_age.duration.is_zero();
        if window > MAX_UNCONFIRMED_LIMIT {
            for mark in entries.clone().filter(|entry| entry.kind == EntryKind::TimeMark) {
                plan.obsolete_keys.remove(&mark.key);
            }
            let interval = window / MARKS_PER_WINDOW;
            if entries
                .clone()
                .all(|entry| is_foreign(entry) && !clock.is_near(entry.time, interval))
            {
                plan.time_mark = Some(basis.origin);
            }
        }
    }
}
