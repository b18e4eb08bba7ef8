//! Exhaustive model checks of the pailfs protocols, on `stateright`.
//!
//! | Model | Proves | Assumes |
//! |---|---|---|
//! | [`commit`] | Manifests form one chain; an old writer cannot extend it | Atomic conditional PUT |
//! | [`flush`] | A liveness record covers every version that references its object | `commit` |
//! | [`expiry`] | A lease expires only after its lifetime | No step of a collector's own clock |
//! | [`lease`] | The collector spares leased versions and named snapshots | `commit`, `flush`, `expiry` |
//! | [`leaseless`] | The minimum age spares the versions of a reader without a lease | `commit`, `flush`, no step of the store's clock |
//! | [`outage`] | A reader whose lease has ended returns the right bytes or an error | `lease`, no collision of hashes |
//! | [`sweep`] | Orphan sweeps and inline copies lose no referenced object | `commit`, `flush`, `lease` |
//! | [`history`] | A complete or opened restore point is intact | `commit`, `flush`, `expiry` |
//! | [`journal`] | Every version of the commit window, and an opened one, is intact | `commit`, `flush`, `expiry` |
//! | [`rollback`] | Nothing continues from a manifest that is provably rolled back | `commit` |
//! | [`standby`] | Standbys replace only the version that they found inactive | `commit` |
//! | [`repair`] | A rebuilt manifest has the last commit | `commit`, a lease that outlasts its writer |
//! | [`reset`] | A reset commit loses no object to a paused collector | `commit`, `flush`, `lease` |
//! | [`owner`] | A recreated manifest misleads no writer and no reader | The owner record is not lost |
//! | [`branch`] | A branch loses no object to a collector or a deletion | `flush`, `expiry` |
//! | [`publication`] | Publishing a branch drops no commit of its parent | `commit` |
//! | [`deletion`] | A deletion harms neither a new writer nor the next volume | Atomic conditional PUT |
//! | [`replication`] | A follower harms no commit of its replica, or of the volume that succeeds it | `commit`, `lease` |
//! | [`lag`] | The staleness of a replica includes its lag | Equal rates of two clocks |
//! | [`series`] | Files that a follower has replaced meet no version of its source | Equal rates of two clocks, no outage |
//!
//! Each model has a `Mutation` enum of deliberately broken variants. The tests assert that the
//! correct protocol satisfies every property and that each mutation violates a named one.
//! `cargo run --release -p pailfs-model --example large -- MODEL` checks larger bounds.

pub mod branch;
pub mod commit;
pub mod deletion;
pub mod expiry;
pub mod flush;
pub mod history;
pub mod journal;
pub mod lag;
pub mod lease;
pub mod leaseless;
pub mod outage;
pub mod owner;
pub mod publication;
pub mod repair;
pub mod replication;
pub mod reset;
pub mod rollback;
pub mod series;
pub mod standby;
pub mod sweep;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// A set of indices below 8, as a bit mask.
type Mask = u8;

/// Returns the set that holds only `index`.
fn to_mask(index: u8) -> Mask {
    1 << index
}

/// Returns whether `mask` holds `index`.
fn has_index(mask: Mask, index: u8) -> bool {
    mask & to_mask(index) != 0
}

/// Returns the set of `indices`.
fn collect_mask(indices: impl IntoIterator<Item = u8>) -> Mask {
    indices.into_iter().fold(0, |mask, index| mask | to_mask(index))
}

/// Disables the current action unless `condition` holds. Use it as `require(condition)?`.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Explores every reachable state of `model` and returns the number of unique states.
///
/// # Panics
///
/// Panics with the trace if an `always` property is violated, and with the property's name if a
/// `sometimes` property is unreachable.
pub fn assert_correct<M>(model: M, thread_count: usize) -> usize
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = model
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    for (name, path) in checker.discoveries() {
        let is_violation = checker.model().property(name).expectation.discovery_is_failure();
        assert!(!is_violation, "property {name:?} is violated by {:#?}", path.into_actions());
    }
    checker.assert_properties();
    checker.unique_state_count()
}

/// Prints a trace of `model` that violates `property`.
///
/// # Panics
///
/// Panics if `property` holds in every reachable state.
pub fn assert_violated<M>(model: M, property: &'static str)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let finish_condition = HasDiscoveries::AnyOf([property].into());
    let checker = model.checker().finish_when(finish_condition).spawn_bfs().join();
    let actions = checker.assert_any_discovery(property).into_actions();
    println!("{property:?} is violated in {} steps: {actions:?}", actions.len());
}
