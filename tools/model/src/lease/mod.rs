//! Leases, named snapshots and the collector, on the store's clock.
//!
//! Version `v` references only object `v`, whose record is `[v, v + 1)`. One holder and one
//! collector run against a writer that commits at any step, and either may pause for any time
//! between two steps. A sent PUT or DELETE may be applied at any later time, any number of times
//! or never. Object deletes apply at once, which is the worst case.

mod collector;
mod holder;
mod snapshot;

use stateright::{Model, Property};

use self::collector::Collector;
pub use self::collector::{CORRECT_ORDER, Read};
use self::holder::Holder;
pub use self::holder::HolderAction;
use self::snapshot::{Content, NONCE_COUNT, NamedSnapshot};
use crate::{Mask, has_index, require};

/// An exposed version is intact when exposed, and until its lease expires or it is released.
pub const LEASED_VERSION_IS_INTACT: &str = "a leased version is intact";
/// A version that is handed out can be read for the whole lease duration.
pub const HANDED_OUT_VERSION_HAS_FULL_DURATION: &str = "a handed-out version has the full duration";
/// No object of a confirmed named snapshot is deleted, even if its creator has crashed.
pub const CONFIRMED_SNAPSHOT_IS_INTACT: &str = "a confirmed named snapshot is intact";
/// An acknowledged named snapshot stays in the store, until `snapshot delete` has read it.
pub const ACKNOWLEDGED_SNAPSHOT_EXISTS: &str = "an acknowledged named snapshot exists";

const MAX_VERSION_COUNT: usize = 4;
const LEASE_ID_COUNT: usize = 2;
/// Ticks for which a version that is handed out must stay readable.
const DURATION_TICKS: u8 = 2;
/// Ticks after a renewal was sent during which the holder uses its lease.
const VALIDITY_TICKS: u8 = 2;
/// Ticks after a lease was stored at which the collector ignores and deletes it.
const EXPIRY_TICKS: u8 = 3;

/// A deliberately broken variant of the protocol. For the collector's order, see [`Read`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The holder exposes the manifest that it read before it wrote the lease.
    SecondReadSkipped,
    /// The holder renews a lapsed lease under its old id, although it reads the manifest again.
    LapsedLeaseRenewed,
    /// The holder checks validity before it sends a renewal, but not when the reply arrives.
    ReplyNotChecked,
    /// The holder measures validity from the reply instead of from the request.
    ValidityFromReply,
    /// The holder exposes a manifest whose reply arrived after the lease lapsed.
    ExposedAfterLapse,
    /// A renewal names the holder's newest version instead of its oldest.
    NewestVersionRenewed,
    /// The holder hands out a version under any valid lease, however soon it ends.
    RemainingDurationNotChecked,
    /// `snapshot create` checks its newest lease, and not the one that covered its manifest.
    NewestLeaseChecked,
    /// `snapshot create` succeeds without checking its lease after the PUT.
    SnapshotLeaseNotChecked,
    /// The collector ignores named snapshots.
    SnapshotsIgnored,
    /// The collector ignores named snapshots that are pending.
    PendingSnapshotsIgnored,
    /// `snapshot create` stores its first record as confirmed.
    PendingStateSkipped,
    /// The PUT of a pending snapshot has no condition.
    UnconditionalPendingPut,
    /// The PUT that confirms a snapshot has no condition.
    UnconditionalConfirmation,
    /// A snapshot is removed without a condition, as by a DELETE.
    UnconditionalSnapshotDelete,
    /// The collector ignores the lease of the writer that owns its manifest's epoch.
    CurrentWriterLeaseIgnored,
}

/// What the lease holder is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// A reader mount.
    Reader,
    /// A writer mount, whose lease ends with its epoch.
    Writer,
    /// A reader of a named snapshot, and one `snapshot delete`.
    NamedSnapshotReader,
    /// One `snapshot create`.
    SnapshotCreator,
    /// Two runs of `snapshot create` with one name, and one `snapshot delete`.
    RetryingSnapshotCreator,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct LeaseModel {
    /// What the lease holder is.
    pub role: Role,
    /// Number of manifest versions. At most 4.
    pub version_count: u8,
    /// The last tick of the store's clock.
    pub max_time: u8,
    /// The order of the collector's reads.
    pub collector_order: &'static [Read],
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Lease {
    version: u8,
    modified_at: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Store {
    time: u8,
    version: u8,
    /// The first version of the next epoch, after a takeover.
    takeover_version: Option<u8>,
    deleted_objects: Mask,
    leases: [Option<Lease>; LEASE_ID_COUNT],
    snapshot: NamedSnapshot,
}

/// Every lease request that was sent, and that the store may therefore still apply.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Network {
    /// The versions sent for each lease id.
    lease_puts: [Mask; LEASE_ID_COUNT],
    lease_deletes: [bool; LEASE_ID_COUNT],
}

/// The store, the network, the holder and the collector.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    store: Store,
    network: Network,
    holder: Holder,
    collector: Collector,
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The store's clock advances.
    Tick,
    /// The writer publishes a version and retires the previous object.
    Commit,
    /// A newer writer replaces the holder, and publishes a version.
    TakeOver,
    /// The store applies a PUT of this lease id and version.
    ApplyLeasePut(usize, u8),
    /// The store applies a DELETE of this lease id.
    ApplyLeaseDelete(usize),
    /// The store applies the PUT of the named snapshot with this nonce.
    ApplySnapshotPut(u8),
    /// `snapshot delete` reads the record and sends its tombstone.
    SendSnapshotDelete,
    /// The holder takes a step.
    Holder(HolderAction),
    /// The collector reads this version, which is old if it is a fenced writer's last manifest.
    CollectorManifest(u8),
    /// The collector makes another read.
    Collector(Read),
    /// The collector deletes objects and expired leases, and ends its round.
    CollectorDelete,
}

impl LeaseModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn creates_snapshot(&self) -> bool {
        matches!(self.role, Role::SnapshotCreator | Role::RetryingSnapshotCreator)
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let State { store, network, holder, collector } = state;
        match action {
            Action::Tick => {
                require(store.time < self.max_time)?;
                store.time += 1;
            }
            Action::Commit | Action::TakeOver => {
                require(store.version + 1 < self.version_count)?;
                store.version += 1;
                if action == Action::TakeOver {
                    require(self.role == Role::Writer && store.takeover_version.is_none())?;
                    store.takeover_version = Some(store.version);
                    holder.end_epoch();
                }
            }
            Action::ApplyLeasePut(id, version) => {
                store.leases[id] = Some(Lease { version, modified_at: store.time });
                holder.observe_lease_put(id, version);
            }
            Action::ApplyLeaseDelete(id) => {
                require(network.lease_deletes[id])?;
                store.leases[id] = None;
            }
            Action::ApplySnapshotPut(nonce) => {
                store.snapshot.apply_put(self, nonce)?;
                holder.observe_snapshot_put(nonce);
            }
            Action::SendSnapshotDelete => {
                require(matches!(
                    self.role,
                    Role::RetryingSnapshotCreator | Role::NamedSnapshotReader
                ))?;
                store.snapshot.send_delete()?;
            }
            Action::Holder(action) => holder.apply_action(self, store, network, action)?,
            Action::CollectorManifest(version) => collector.read_manifest(version),
            Action::Collector(read) => collector.read_store(self, read, store),
            Action::CollectorDelete => collector.delete_garbage(self, store, network),
        }
        Some(())
    }

    fn list_reachability_properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::sometimes("a lease is deleted", |_, state: &State| {
                state.network.lease_deletes[0] && state.store.leases[0].is_none()
            }),
            Property::sometimes("an object is deleted beside a leased one", |_, state: &State| {
                state.store.deleted_objects != 0 && state.holder.get_protected(&state.store) != 0
            }),
        ];
        if self.role == Role::Writer {
            properties.push(Property::sometimes(
                "a replaced writer's lease is ignored before it can expire",
                |_, State { store, .. }: &State| {
                    let has_lease = store.leases[0].is_some_and(|lease| lease.version == 0);
                    has_lease
                        && store.time == 0
                        && store.deleted_objects != 0
                        && store.takeover_version.is_some()
                },
            ));
        }
        if self.role == Role::RetryingSnapshotCreator {
            properties.push(Property::sometimes(
                "a deleted name is created again",
                |_, State { store, holder, .. }: &State| {
                    store.snapshot.deleted_etag == Some(1) && holder.acknowledged_etag == Some(3)
                },
            ));
        }
        if self.role == Role::NamedSnapshotReader {
            properties.push(Property::sometimes(
                "only the lease protects a deleted named snapshot",
                |_, State { store, holder, .. }: &State| {
                    store.snapshot.content == Content::Deleted
                        && has_index(holder.get_protected(store), 0)
                        && has_index(store.deleted_objects, 1)
                },
            ));
        }
        if self.creates_snapshot() {
            properties.push(Property::sometimes(
                "only the named snapshot protects a retired object",
                |_, State { store, .. }: &State| {
                    store
                        .snapshot
                        .get_confirmed_version()
                        .is_some_and(|version| version < store.version)
                        && store.leases == [None; LEASE_ID_COUNT]
                },
            ));
        } else {
            properties.push(Property::sometimes(
                "a holder exposes a version after its first lease expired",
                |_, state: &State| state.network.lease_deletes[0] && state.holder.exposed != 0,
            ));
            properties.push(Property::sometimes(
                "renewals protect a retired object beyond one expiry",
                |_, State { store, holder, .. }: &State| {
                    let is_retired = store.version > 0 && store.time >= EXPIRY_TICKS;
                    is_retired && holder.lease_id == 0 && has_index(holder.get_protected(store), 0)
                },
            ));
        }
        properties
    }
}

impl Model for LeaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        if self.role == Role::NamedSnapshotReader {
            state.store.snapshot = NamedSnapshot::create_confirmed();
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let list_versions = |mask| (0..self.version_count).filter(move |&id| has_index(mask, id));
        actions.extend([Action::Tick, Action::Commit, Action::TakeOver]);
        for (id, &versions) in state.network.lease_puts.iter().enumerate() {
            actions
                .extend(list_versions(versions).map(|version| Action::ApplyLeasePut(id, version)));
            actions.push(Action::ApplyLeaseDelete(id));
        }
        actions.extend((0..NONCE_COUNT).map(Action::ApplySnapshotPut));
        actions.push(Action::SendSnapshotDelete);
        actions.extend(state.holder.list_actions(self).iter().copied().map(Action::Holder));
        match state.collector.get_next_read(self) {
            Some(Read::Manifest) => {
                actions.extend((0..=state.store.version).map(Action::CollectorManifest));
            }
            Some(read) => actions.push(Action::Collector(read)),
            None => actions.push(Action::CollectorDelete),
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = self.list_reachability_properties();
        properties.extend([
            Property::always(LEASED_VERSION_IS_INTACT, |_, state: &State| {
                state.holder.get_protected(&state.store) & state.store.deleted_objects == 0
            }),
            Property::always(HANDED_OUT_VERSION_HAS_FULL_DURATION, |_, state: &State| {
                state.holder.is_promise_kept(&state.store)
            }),
            Property::always(CONFIRMED_SNAPSHOT_IS_INTACT, |_, State { store, .. }: &State| {
                !matches!(store.snapshot.content, Content::Confirmed(version) if has_index(store.deleted_objects, version))
            }),
            Property::always(ACKNOWLEDGED_SNAPSHOT_EXISTS, |_, state: &State| {
                let NamedSnapshot { etag, deleted_etag, .. } = state.store.snapshot;
                [None, etag, deleted_etag].contains(&state.holder.acknowledged_etag)
            }),
        ]);
        properties
    }
}
