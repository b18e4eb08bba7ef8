//! Returns a query to DuckDB's own plan for a while if its partials do not pay off.

use parking_lot::Mutex;

use super::slices::SliceSize;

/// After this many executions in a row that have reused too little, a query backs off.
const MAX_MISS_COUNT: u32 = 4;
/// The first backoff skips this many plans, and each further one four times as many.
const MIN_SKIPPED_PLANS: u32 = 8;
const MAX_SKIPPED_PLANS: u32 = 2048;

/// The recent outcomes of one query, whatever its windows and joined rows.
#[derive(Default)]
pub struct Admission {
    state: Mutex<State>,
    /// What the last execution has measured.
    pub(super) slice_size: Mutex<SliceSize>,
}

#[derive(Default)]
struct State {
    miss_count: u32,
    last_backoff: u32,
    plans_to_skip: u32,
}

impl Admission {
    /// Whether the next plan should use partials.
    pub fn admit_plan(&self) -> bool {
        let mut state = self.state.lock();
        let is_admitted = state.plans_to_skip == 0;
        state.plans_to_skip = state.plans_to_skip.saturating_sub(1);
        is_admitted
    }

    /// `is_useful` is false for an index scan, and for an aggregate with too many groups.
    pub(super) fn record_outcome(&self, is_useful: bool, has_reused: bool) {
        let mut state = self.state.lock();
        if is_useful && has_reused {
            *state = State::default();
            return;
        }
        state.miss_count += 1;
        if !is_useful || state.miss_count >= MAX_MISS_COUNT {
            let min_backoff = if is_useful { MIN_SKIPPED_PLANS } else { MAX_SKIPPED_PLANS / 16 };
            let backoff = (state.last_backoff * 4).clamp(min_backoff, MAX_SKIPPED_PLANS);
            // Two executions follow the backoff: one records, and the other can reuse.
            let miss_count = MAX_MISS_COUNT - 2;
            *state = State { miss_count, last_backoff: backoff, plans_to_skip: backoff };
        }
    }
}
