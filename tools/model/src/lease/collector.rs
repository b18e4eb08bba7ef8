//! The collector of the lease model: its reads in a configurable order, then the deletes.

use super::{EXPIRY_TICKS, LEASE_ID_COUNT, Lease, LeaseModel, Mutation, Network, Role, Store};
use crate::{collect_mask, to_mask};

/// One of the collector's reads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Read {
    /// The store's clock.
    Time,
    /// The manifest.
    Manifest,
    /// The leases, one at a time: a listing is not atomic.
    Leases,
    /// The named snapshots.
    Snapshots,
    /// The leases that the first listing did not have.
    NewLeases,
}

/// The order of the correct protocol.
pub const CORRECT_ORDER: &[Read] =
    &[Read::Time, Read::Manifest, Read::Leases, Read::Snapshots, Read::NewLeases];

/// What the collector has read in the current round.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Collector {
    completed_read_count: u8,
    time: u8,
    version: u8,
    read_lease_count: u8,
    leases: [Option<Lease>; LEASE_ID_COUNT],
    snapshot: Option<u8>,
}

impl Collector {
    pub(super) fn get_next_read(&self, model: &LeaseModel) -> Option<Read> {
        model.collector_order.get(usize::from(self.completed_read_count)).copied()
    }

    pub(super) fn read_manifest(&mut self, version: u8) {
        self.version = version;
        self.completed_read_count += 1;
    }

    pub(super) fn read_store(&mut self, model: &LeaseModel, read: Read, store: &Store) {
        match read {
            Read::Time => self.time = store.time,
            Read::Manifest => self.version = store.version,
            Read::Snapshots => self.snapshot = store.snapshot.get_protected_version(model),
            Read::Leases | Read::NewLeases => {
                // The newer id comes first, so a round can miss it and still see the older id.
                let id = LEASE_ID_COUNT - 1 - usize::from(self.read_lease_count) % LEASE_ID_COUNT;
                self.read_lease_count += 1;
                self.leases[id] = self.leases[id].or(store.leases[id]);
                if id > 0 {
                    return;
                }
            }
        }
        self.completed_read_count += 1;
    }

    pub(super) fn delete_garbage(
        &mut self,
        model: &LeaseModel,
        store: &mut Store,
        network: &mut Network,
    ) {
        let has_newer_epoch = store.takeover_version.is_some_and(|first| first <= self.version);
        let is_ignored = has_newer_epoch || model.has_mutation(Mutation::CurrentWriterLeaseIgnored);
        let (mut oldest_version, mut named_versions) = (self.version, collect_mask(self.snapshot));
        for (id, lease) in self.leases.into_iter().enumerate() {
            let Some(lease) = lease else { continue };
            if self.time >= lease.modified_at + EXPIRY_TICKS {
                network.lease_deletes[id] = true;
            } else if model.role == Role::NamedSnapshotReader {
                named_versions |= to_mask(lease.version);
            } else if !is_ignored {
                oldest_version = oldest_version.min(lease.version);
            }
        }
        // Object `v` is retired at `v + 1`, so these are retired at or before `oldest_version`.
        store.deleted_objects |= collect_mask(0..oldest_version) & !named_versions;
        *self = Self::default();
    }
}
