//! Runs many seeds on several threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;

use parking_lot::Mutex;

use crate::{Coverage, run_simulation};

/// The result of a range of seeds.
#[derive(Debug, Default)]
pub struct Summary {
    /// The number of seeds that passed.
    pub passed_count: u64,
    /// The message of each seed that failed.
    pub failures: BTreeMap<u64, String>,
    /// The sum over the seeds that passed.
    pub coverage: Coverage,
}

/// Starts `seeds` in ascending order, and starts no more after `max_failure_count` failures.
pub fn run_seeds(seeds: Range<u64>, thread_count: usize, max_failure_count: usize) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let run_worker = || {
        while summary.lock().failures.len() < max_failure_count {
            let Some(seed) = seeds.lock().next() else { return };
            let outcome = catch_unwind(|| run_simulation(seed, false));
            let mut summary = summary.lock();
            match outcome {
                Ok(report) => {
                    summary.passed_count += 1;
                    for (name, count) in report.coverage {
                        *summary.coverage.entry(name).or_default() += count;
                    }
                }
                Err(payload) => {
                    let literal = payload.downcast_ref::<&str>().map(|&text| text.to_owned());
                    let message = payload.downcast_ref::<String>().cloned().or(literal);
                    summary.failures.insert(seed, message.unwrap_or_default());
                }
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    summary.into_inner()
}
