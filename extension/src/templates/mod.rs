//! The calls of `cpp/adapter/plan_cache.cpp` to [`pailfs_duckdb::reuse::templates`].

mod bridge;

use std::sync::Arc;
use std::time::Duration;

use bridge::ffi::TemplateOutcome;
use pailfs_duckdb::reuse::templates::{Admission, Execution, Outcome, read_thread_cpu_time};
use pailfs_duckdb::statement_history::compute_shape as compute_text_shape;

pub(crate) struct TemplatePolicy(Arc<Admission>);

pub(crate) struct TemplateExecution(
    #[expect(dead_code, reason = "it reports when dropped")] Execution,
);

fn create_template_policy() -> Box<TemplatePolicy> {
    Box::new(TemplatePolicy(Arc::default()))
}

fn read_thread_cpu_nanoseconds() -> u64 {
    read_thread_cpu_time().as_nanos() as u64
}

impl TemplatePolicy {
    fn admit_request(&self, shape: u64) -> bool {
        self.0.admit_request(shape)
    }

    fn admit_keys(&self, keys: u64) -> bool {
        self.0.admit_keys(keys)
    }

    fn record_outcome(&self, shape: u64, outcome: TemplateOutcome) {
        let outcome = match outcome {
            TemplateOutcome::Hit => Outcome::Hit,
            TemplateOutcome::Miss => Outcome::Miss,
            TemplateOutcome::Created => Outcome::Created,
            TemplateOutcome::CreatedAndCompared => Outcome::CreatedAndCompared,
            _ => Outcome::Unusable,
        };
        self.0.record_outcome(shape, outcome);
    }

    fn start_execution(
        &self,
        shape: u64,
        keys: u64,
        planning_nanoseconds: u64,
    ) -> Box<TemplateExecution> {
        let planning = Duration::from_nanos(planning_nanoseconds);
        Box::new(TemplateExecution(Execution::start_timer(
            Arc::clone(&self.0),
            shape,
            keys,
            planning,
        )))
    }
}
