//! Deterministic simulation of the real store, engine and file layers.
//!
//! All processes of a run share one thread, a paused clock and an in-memory bucket. A seed
//! determines the options, the workload, the faults and the order of tasks.

mod actors;
mod branches;
mod bucket;
mod checker;
mod damage;
mod deletion;
mod failover;
mod journal_races;
mod journal_space;
mod late_restore_point;
mod model;
mod network;
mod random;
mod recovery;
mod replication;
mod scenario;
mod scheduler;
mod script;
mod seeds;
mod session;
mod world;

pub use branches::{BranchRace, run_branch_race};
pub use damage::{DamageKind, RecoveryMethod, run_damage_case};
pub use deletion::run_deletions;
pub use journal_races::{JournalRace, run_journal_race};
pub use journal_space::run_journal_space;
pub use late_restore_point::run_late_restore_point;
pub use replication::run_replication;
pub use scenario::run_simulation;
pub use script::{Step, run_script};
pub use seeds::{Summary, run_seeds};
pub use session::{ConcurrentSync, Operation};
pub use world::{Coverage, FIRST_DORMANCY_SEED, Report};
