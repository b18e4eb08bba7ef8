//! The one snapshot name of the lease model: its record, the conditional PUTs, and a deleter.

use super::{LeaseModel, Mutation};
use crate::require;

/// Two PUTs for each of two creators, and one for the deleter.
pub(super) const NONCE_COUNT: u8 = 5;
const DELETER_NONCE: u8 = NONCE_COUNT - 1;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) enum Content {
    /// No object, or a tombstone.
    #[default]
    Deleted,
    Pending(u8),
    Confirmed(u8),
}

/// The nonce of the PUT that stored the record, or `None` if there is no object.
pub(super) type ETag = Option<u8>;

/// The object, and the PUTs that the store may still apply.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct NamedSnapshot {
    pub(super) etag: ETag,
    pub(super) content: Content,
    /// The condition and the content of the PUT with each nonce.
    puts: [Option<(ETag, Content)>; NONCE_COUNT as usize],
    /// The record that `snapshot delete` has read.
    pub(super) deleted_etag: ETag,
}

impl NamedSnapshot {
    /// Returns a snapshot of version 0 whose creation has ended.
    pub(super) fn create_confirmed() -> Self {
        Self { etag: Some(1), content: Content::Confirmed(0), ..Self::default() }
    }

    pub(super) fn get_confirmed_version(&self) -> Option<u8> {
        if let Content::Confirmed(version) = self.content { Some(version) } else { None }
    }

    /// Returns the version that a collector must spare.
    pub(super) fn get_protected_version(&self, model: &LeaseModel) -> Option<u8> {
        require(!model.has_mutation(Mutation::SnapshotsIgnored))?;
        match self.content {
            Content::Pending(version) if !model.has_mutation(Mutation::PendingSnapshotsIgnored) => {
                Some(version)
            }
            _ => self.get_confirmed_version(),
        }
    }

    pub(super) fn send_put(&mut self, nonce: u8, condition: ETag, content: Content) {
        self.puts[usize::from(nonce)] = Some((condition, content));
    }

    /// `snapshot delete` reads the record, and sends a tombstone that is conditional on it.
    pub(super) fn send_delete(&mut self) -> Option<()> {
        require(self.deleted_etag.is_none() && self.content != Content::Deleted)?;
        self.deleted_etag = self.etag;
        self.send_put(DELETER_NONCE, self.etag, Content::Deleted);
        Some(())
    }

    pub(super) fn apply_put(&mut self, model: &LeaseModel, nonce: u8) -> Option<()> {
        let (condition, content) = self.puts[usize::from(nonce)]?;
        let is_unconditional = model.has_mutation(match content {
            Content::Deleted => Mutation::UnconditionalSnapshotDelete,
            Content::Pending(_) => Mutation::UnconditionalPendingPut,
            Content::Confirmed(_) => Mutation::UnconditionalConfirmation,
        });
        require(is_unconditional || condition == self.etag)?;
        (self.etag, self.content) = (Some(nonce), content);
        Some(())
    }
}
