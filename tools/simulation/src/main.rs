//! Runs a range of simulation seeds in parallel, or traces one.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use clap::Parser;
use pailfs_simulation::{run_seeds, run_simulation};

/// Simulates writers, readers and collectors under faults, and prints each seed that fails.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds.
    #[arg(long, default_value_t = 1000)]
    seed_count: u64,
    /// The number of threads [default: the number of cores].
    #[arg(long)]
    thread_count: Option<NonZeroUsize>,
    /// Start no more seeds after this many have failed.
    #[arg(long, default_value = "1")]
    max_failure_count: NonZeroUsize,
    /// Run only this seed, and print each request and fault.
    #[arg(long, value_name = "SEED", exclusive = true)]
    trace: Option<u64>,
}

fn main() -> std::io::Result<ExitCode> {
    let arguments = Arguments::parse();
    if let Some(seed) = arguments.trace {
        run_simulation(seed, true);
        return Ok(ExitCode::SUCCESS);
    }
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seed_count);
    let thread_count =
        arguments.thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let summary = run_seeds(seeds, thread_count.get(), arguments.max_failure_count.get());
    for (name, count) in &summary.coverage {
        println!("{count:>12}  {name}");
    }
    for (seed, message) in &summary.failures {
        println!("seed {seed} failed: {message}");
    }
    println!("{} seeds passed, {} failed", summary.passed_count, summary.failures.len());
    Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
