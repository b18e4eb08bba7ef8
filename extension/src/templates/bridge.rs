//! The functions of [`super`] that cross between Rust and C++.

#![expect(unsafe_code, reason = "cxx generates `extern` functions")]

use super::{
    TemplateExecution, TemplatePolicy, compute_text_shape, create_template_policy,
    read_thread_cpu_nanoseconds,
};

#[cxx::bridge(namespace = "pailfs")]
pub(crate) mod ffi {
    /// A `pailfs_duckdb::reuse::templates::Outcome`.
    enum TemplateOutcome {
        Hit,
        Miss,
        Created,
        CreatedAndCompared,
        Unusable,
    }

    extern "Rust" {
        type TemplatePolicy;
        type TemplateExecution;
        fn compute_text_shape(text: &[u8]) -> u64;
        fn read_thread_cpu_nanoseconds() -> u64;
        fn create_template_policy() -> Box<TemplatePolicy>;
        fn admit_request(self: &TemplatePolicy, shape: u64) -> bool;
        fn admit_keys(self: &TemplatePolicy, keys: u64) -> bool;
        fn record_outcome(self: &TemplatePolicy, shape: u64, outcome: TemplateOutcome);
        fn start_execution(
            self: &TemplatePolicy,
            shape: u64,
            keys: u64,
            planning_nanoseconds: u64,
        ) -> Box<TemplateExecution>;
    }
}
