//! Which restore points are kept. Only their times and pins decide, never their size.
//!
//! A restore point is the state of the volume from its own time until that of its successor, so
//! its age is its successor's. It is kept while that span contains a multiple of the spacing for
//! its age. Spacings are powers of two that only grow, so all collectors, however late, remove
//! points in the same order. The oldest point has no predecessor that could stand in for it, and
//! is kept until it expires, as a pinned one is. See journal/history-thinning.md.

use std::time::Duration;

use super::Entry;
use super::clock::{HistoryClock, get_interval_index};

/// This many of the newest restore points are not thinned before they expire.
const UNTHINNED_POINT_COUNT: usize = 16;
const MIN_SPACING_SECONDS: u64 = 64;
/// The spacing of restore points is at most their age divided by this.
const AGE_DIVISOR: u32 = 4;
/// The spacing of restore points is at most the retention divided by this.
const RETENTION_DIVISOR: u32 = 16;

fn get_spacing(age: Duration, retention: Duration) -> Duration {
    let limit = (age / AGE_DIVISOR).min(retention / RETENTION_DIVISOR);
    Duration::from_secs(1 << limit.as_secs().max(MIN_SPACING_SECONDS).ilog2())
}

/// Whether the restore point at `index` is kept. `points` has all points, oldest version first.
pub(super) fn is_point_kept(
    points: &[&Entry],
    index: usize,
    is_pinned: bool,
    clock: &HistoryClock,
    retention: Duration,
) -> bool {
    let Some(successor) = points.get(index + 1) else { return !retention.is_zero() };
    let spacing = get_spacing(clock.get_confirmed_age(successor), retention);
    let spans_multiple = get_interval_index(points[index].time, spacing)
        != get_interval_index(successor.time, spacing);
    // Points with equal times are listed with an offset by their index, which thinning must not shift.
    let first_unthinned = points.len().saturating_sub(UNTHINNED_POINT_COUNT);
    let is_recent = index >= first_unthinned || points[index].time == points[first_unthinned].time;
    let is_exempt = is_recent || is_pinned || index == 0;
    !clock.has_reached_age(successor, retention) && (spans_multiple || is_exempt)
}
