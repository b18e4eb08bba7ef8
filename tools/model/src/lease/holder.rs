//! The holder of the lease model: acquiring, renewing, exposing versions and `snapshot create`.

use super::snapshot::{Content, ETag};
use super::{
    DURATION_TICKS, EXPIRY_TICKS, LEASE_ID_COUNT, LeaseModel, MAX_VERSION_COUNT, Mutation, Network,
    Role, Store, VALIDITY_TICKS,
};
use crate::{Mask, collect_mask, has_index, require, to_mask};

/// One atomic step of the holder.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum HolderAction {
    /// Reads the manifest or the named snapshot, before the lease is written or as a poll.
    ReadManifest,
    /// Sends the first PUT of a lease id, or a renewal.
    SendLease,
    /// Receives the reply to the lease PUT.
    ConfirmLease,
    /// Stops waiting for the reply to a renewal.
    AbandonRenewal,
    /// Receives the polled manifest and exposes it.
    Expose,
    /// Gives the newest exposed version to a client.
    HandOut,
    /// Releases the oldest of several exposed versions.
    ReleaseOldest,
    /// Abandons a lapsed lease and starts again under a new id.
    Restart,
    /// Reads the record of the name, concurrently with the reads of the manifest.
    CheckName,
    /// Sends the named snapshot as pending.
    SendSnapshot,
    /// Learns that it is stored, checks the lease, releases it, and sends a confirmation or a
    /// tombstone.
    ConfirmSnapshot,
    /// Learns that the confirmation is stored, and reports success.
    AcknowledgeSnapshot,
    /// Crashes or exits. Another `snapshot create` reads the record, and finds the name unused.
    RetrySnapshot,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Starting,
    /// The first manifest read returned this version.
    Acquiring(u8),
    Writing {
        version: u8,
        sent_at: u8,
        is_applied: bool,
    },
    Active,
    /// The store answered a poll with this version, and the reply is in flight.
    Polling(u8),
    WritingSnapshot {
        version: u8,
        is_applied: bool,
    },
    ConfirmingSnapshot,
    Done,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Holder {
    phase: Phase,
    pub(super) lease_id: u8,
    /// When the last confirmed PUT of `lease_id` was sent.
    renewed_at: Option<u8>,
    /// The versions in use under `lease_id`.
    pub(super) exposed: Mask,
    /// The time before which each version must stay intact. Only the properties read it.
    protected_until: [u8; MAX_VERSION_COUNT],
    /// The time before which the lease of a version that was handed out must be valid.
    promised_until: u8,
    /// The record that `snapshot create` found under its name.
    name_etag: Option<ETag>,
    /// The version that `snapshot create` stores, and the lease id that it checks afterwards.
    head: Option<(u8, u8)>,
    /// The record of the last `snapshot create` that succeeded.
    pub(super) acknowledged_etag: ETag,
}

impl Holder {
    /// Returns the versions that must be intact now.
    pub(super) fn get_protected(&self, store: &Store) -> Mask {
        let protected = (0..).zip(self.protected_until).filter(|entry| store.time < entry.1);
        collect_mask(protected.map(|entry| entry.0))
    }

    /// Whether a client that was given a version within the lease duration can still read it.
    pub(super) fn is_promise_kept(&self, store: &Store) -> bool {
        store.time >= self.promised_until || self.is_valid(store)
    }

    /// Stops the holder and ends its protection: a writer's lease ends with its epoch.
    pub(super) fn end_epoch(&mut self) {
        *self = Self { phase: Phase::Done, ..Self::default() };
    }

    pub(super) fn list_actions(&self, model: &LeaseModel) -> &'static [HolderAction] {
        use HolderAction::*;
        match self.phase {
            Phase::Starting => &[ReadManifest, CheckName],
            Phase::Acquiring(_) => &[SendLease, CheckName],
            Phase::Writing { .. } => &[ConfirmLease, AbandonRenewal, Restart, CheckName],
            // The reader of `snapshot create` keeps running until the check of the name returns.
            Phase::Active if model.creates_snapshot() && self.exposed != 0 => {
                &[SendSnapshot, Restart, CheckName]
            }
            Phase::Active => {
                &[ReadManifest, SendLease, HandOut, ReleaseOldest, Restart, CheckName, SendSnapshot]
            }
            Phase::Polling(_) => &[Expose, Restart, CheckName],
            Phase::WritingSnapshot { .. } => &[ConfirmSnapshot, RetrySnapshot],
            Phase::ConfirmingSnapshot => &[AcknowledgeSnapshot, RetrySnapshot],
            Phase::Done => &[RetrySnapshot],
        }
    }

    pub(super) fn observe_lease_put(&mut self, id: usize, applied_version: u8) {
        if let Phase::Writing { version, is_applied, .. } = &mut self.phase {
            *is_applied |= id == usize::from(self.lease_id) && applied_version == *version;
        }
    }

    /// The reply can arrive after another process has replaced the record.
    pub(super) fn observe_snapshot_put(&mut self, nonce: u8) {
        let is_own = nonce == self.get_pending_nonce();
        if let Phase::WritingSnapshot { is_applied, .. } = &mut self.phase {
            *is_applied |= is_own;
        }
    }

    fn is_valid(&self, store: &Store) -> bool {
        self.renewed_at.is_some_and(|renewed_at| store.time < renewed_at + VALIDITY_TICKS)
    }

    /// Returns the version that a read of the manifest or of the named snapshot yields.
    fn read_version(&self, model: &LeaseModel, store: &Store) -> Option<u8> {
        if model.role != Role::NamedSnapshotReader {
            return Some(store.version);
        }
        // A version that the current lease covers outlives its named snapshot.
        self.get_oldest_version().or(store.snapshot.get_confirmed_version())
    }

    fn hand_out(&mut self, model: &LeaseModel, store: &Store) -> Option<Phase> {
        require(model.role == Role::Reader && self.exposed != 0 && self.is_valid(store))?;
        self.promised_until = store.time + DURATION_TICKS;
        let has_full_duration = self.promised_until <= self.renewed_at? + VALIDITY_TICKS;
        require(has_full_duration || model.has_mutation(Mutation::RemainingDurationNotChecked))?;
        Some(Phase::Active)
    }

    fn send_snapshot(&mut self, model: &LeaseModel, store: &mut Store) -> Option<Phase> {
        let (version, _) = self.head?;
        if model.has_mutation(Mutation::NewestLeaseChecked) {
            self.head = Some((version, self.lease_id));
        }
        let skips_pending = model.has_mutation(Mutation::PendingStateSkipped);
        let content = if skips_pending { Content::Confirmed } else { Content::Pending };
        store.snapshot.send_put(self.get_pending_nonce(), self.name_etag?, content(version));
        Some(Phase::WritingSnapshot { version, is_applied: false })
    }

    fn get_oldest_version(&self) -> Option<u8> {
        (0..8).find(|&version| has_index(self.exposed, version))
    }

    /// Promises the exposed versions until the lease expires, and at least for the current tick.
    fn protect_exposed(&mut self, store: &Store) -> Option<()> {
        let deadline = (self.renewed_at? + EXPIRY_TICKS).max(store.time + 1);
        for (version, protected_until) in (0..).zip(&mut self.protected_until) {
            if has_index(self.exposed, version) {
                *protected_until = deadline;
            }
        }
        Some(())
    }

    fn get_renewal_version(&self, model: &LeaseModel, store: &Store) -> Option<u8> {
        require(self.is_valid(store))?;
        if model.has_mutation(Mutation::NewestVersionRenewed) {
            return (0..8).rfind(|&version| has_index(self.exposed, version));
        }
        self.get_oldest_version()
    }

    fn confirm_lease(&mut self, model: &LeaseModel, store: &Store) -> Option<Phase> {
        let Phase::Writing { version, sent_at, is_applied: true } = self.phase else { return None };
        let is_first = self.renewed_at.is_none();
        let is_unchecked = model.has_mutation(Mutation::ReplyNotChecked);
        require(is_first || is_unchecked || self.is_valid(store))?;
        let is_from_reply = model.has_mutation(Mutation::ValidityFromReply);
        self.renewed_at = Some(if is_from_reply { store.time } else { sent_at });
        self.protect_exposed(store)?;
        let skips_read = is_first && model.has_mutation(Mutation::SecondReadSkipped);
        Some(if skips_read { Phase::Polling(version) } else { Phase::Active })
    }

    /// Moves to a new lease id. Versions exposed under the old id stay protected until it expires.
    fn restart_lease(&mut self, model: &LeaseModel) -> Option<Phase> {
        if model.has_mutation(Mutation::LapsedLeaseRenewed) {
            // Promises nothing about the old versions, so only a late DELETE can expose the fault.
            self.protected_until = Default::default();
        } else {
            self.lease_id += 1;
        }
        require(usize::from(self.lease_id) < LEASE_ID_COUNT)?;
        self.renewed_at = None;
        self.exposed = 0;
        Some(Phase::Starting)
    }

    /// Each attempt has its own lease id, and sends this nonce and the next.
    fn get_pending_nonce(&self) -> u8 {
        self.lease_id * 2
    }

    fn confirm_snapshot(
        &mut self,
        model: &LeaseModel,
        store: &mut Store,
        network: &mut Network,
        version: u8,
    ) -> Phase {
        let nonce = self.get_pending_nonce();
        network.lease_deletes[usize::from(self.lease_id)] = true;
        self.protected_until = Default::default();
        let is_protected = self.is_valid(store) && self.head == Some((version, self.lease_id))
            || model.has_mutation(Mutation::SnapshotLeaseNotChecked);
        let content = if is_protected { Content::Confirmed(version) } else { Content::Deleted };
        store.snapshot.send_put(nonce + 1, Some(nonce), content);
        Phase::ConfirmingSnapshot
    }

    /// Starts `snapshot create` again. The requests of the previous attempt stay in flight.
    fn retry_snapshot(&mut self, model: &LeaseModel, store: &Store) -> Option<Phase> {
        require(model.role == Role::RetryingSnapshotCreator)?;
        require(store.snapshot.get_confirmed_version().is_none())?;
        (self.name_etag, self.head) = (None, None);
        self.restart_lease(model)
    }

    pub(super) fn apply_action(
        &mut self,
        model: &LeaseModel,
        store: &mut Store,
        network: &mut Network,
        action: HolderAction,
    ) -> Option<()> {
        self.phase = match (action, self.phase) {
            (HolderAction::ReadManifest, Phase::Starting) => {
                Phase::Acquiring(self.read_version(model, store)?)
            }
            (HolderAction::ReadManifest, _) => Phase::Polling(self.read_version(model, store)?),
            (HolderAction::HandOut, _) => self.hand_out(model, store)?,
            (HolderAction::CheckName, phase) => {
                require(model.creates_snapshot() && self.name_etag.is_none())?;
                require(store.snapshot.get_confirmed_version().is_none())?;
                self.name_etag = Some(store.snapshot.etag);
                phase
            }
            (HolderAction::SendLease, phase) => {
                let version = match phase {
                    Phase::Acquiring(version) => version,
                    _ => self.get_renewal_version(model, store)?,
                };
                network.lease_puts[usize::from(self.lease_id)] |= to_mask(version);
                Phase::Writing { version, sent_at: store.time, is_applied: false }
            }
            (HolderAction::ConfirmLease, _) => self.confirm_lease(model, store)?,
            (HolderAction::AbandonRenewal, _) => self.renewed_at.map(|_| Phase::Active)?,
            (HolderAction::Expose, Phase::Polling(version)) => {
                require(self.is_valid(store) || model.has_mutation(Mutation::ExposedAfterLapse))?;
                self.exposed |= to_mask(version);
                self.head = model.creates_snapshot().then_some((version, self.lease_id));
                self.protect_exposed(store)?;
                Phase::Active
            }
            (HolderAction::ReleaseOldest, _) => {
                require(self.exposed.count_ones() > 1)?;
                let version = self.get_oldest_version()?;
                self.exposed &= !to_mask(version);
                self.protected_until[usize::from(version)] = 0;
                Phase::Active
            }
            (HolderAction::Restart, _) => {
                require(!self.is_valid(store))?;
                self.restart_lease(model)?
            }
            (HolderAction::SendSnapshot, _) => self.send_snapshot(model, store)?,
            (
                HolderAction::ConfirmSnapshot,
                Phase::WritingSnapshot { version, is_applied: true },
            ) => self.confirm_snapshot(model, store, network, version),
            (HolderAction::AcknowledgeSnapshot, _) => {
                store.snapshot.get_confirmed_version()?;
                require(store.snapshot.etag == Some(self.get_pending_nonce() + 1))?;
                self.acknowledged_etag = store.snapshot.etag;
                Phase::Done
            }
            (HolderAction::RetrySnapshot, _) => self.retry_snapshot(model, store)?,
            _ => return None,
        };
        Some(())
    }
}
