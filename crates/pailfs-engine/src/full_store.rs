//! A full store, which refuses each PUT, and still serves GET, LIST and DELETE.
//!
//! Invariants:
//!
//! - A reader whose lease the store refuses for lack of space gets a **provisional term**, which has
//!   no id. No collector deletes an object of the newest version, and no version is superseded without
//!   a PUT. So the term ends with the first poll that finds a later version, unless a poll under a
//!   lease has found its own. For a named snapshot or a restore point, it ends with that object.
//!   It never ends before a lease that the reader had stored earlier.
//! - Each poll tries to store the lease again.
//! - A poll can be late, so a read in a provisional term can find an object missing, and fail. No
//!   stored reference is therefore created under such a term.
//! - Making room is a round of collection. It respects leases, named snapshots and the minimum age.

use std::sync::Arc;
use std::time::Duration;

use crate::format::Manifest;
use crate::lease::LeaseTerm;
use crate::{Error, Result, Snapshot, Version, Volume, retry_open};

/// How long a store may take to count deleted objects out of its quota.
const QUOTA_UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

impl Error {
    /// Whether the store has named a lack of space, or a quota, as the cause.
    pub fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Store(error) if error.is_out_of_space())
    }
}

impl Snapshot {
    /// Returns this snapshot's term, if it is provisional.
    pub(crate) fn get_provisional_term(&self) -> Option<&Arc<LeaseTerm>> {
        let needs_lease = self.get_volume().options.has_reader_lease;
        self.get_lease_term().filter(|term| needs_lease && term.id.is_none())
    }

    /// Returns a provisional term for `version`, which a poll that was sent at `sent_at` has found. This
    /// snapshot is the head.
    pub(crate) fn confirm_provisionally(
        &self,
        version: Version,
        sent_at: Duration,
    ) -> Arc<LeaseTerm> {
        let duration = self.get_volume().options.lease_duration;
        let term = self.get_provisional_term().filter(|_| version <= self.get_manifest().version);
        match term {
            Some(term) if term.record_renewal(sent_at, duration) => term.clone(),
            _ => LeaseTerm::start(self.get_volume(), None, sent_at, duration),
        }
    }

    /// Like [`Snapshot::check_lease`], but also fails for a provisional term.
    pub(crate) fn check_stored_lease(&self) -> Result<()> {
        match self.get_provisional_term() {
            Some(_) => Err(Error::LeaseNotRenewed("the store was full".into())),
            None => self.check_lease(),
        }
    }
}

/// Repeats `write` while the store refuses it for lack of space, after objects have been deleted.
pub(crate) async fn retry_until_space_is_free<T, F: Future<Output = Result<T>>>(
    write: impl Fn() -> F,
) -> Result<T> {
    retry_open(QUOTA_UPDATE_TIMEOUT, Error::is_out_of_space, write).await
}

impl Volume {
    /// Runs a round of collection if the writer of `manifest` has a lease. The store can have had room for
    /// new settings, and not for that writer's commit, which then also blocks the writer's own rounds.
    pub async fn collect_for_running_writer(self: &Arc<Self>, manifest: &Manifest) -> Result<()> {
        if self.read_leases().await?.iter().any(|lease| lease.may_be_writer_since(manifest.epoch)) {
            self.collect_garbage(false).await?;
        }
        Ok(())
    }

    /// Like [`Volume::change_settings`], for a `change` that sets `retention`, in a store that has refused
    /// it for lack of space. It first deletes what that retention would not keep.
    pub async fn change_retention_in_full_store(
        self: &Arc<Self>,
        retention: Duration,
        change: impl Fn(&mut Manifest) -> Result<()>,
    ) -> Result<Manifest> {
        let collect = || Box::pin(self.collect_with_max_retention(retention, false));
        collect().await?;
        retry_until_space_is_free(|| async {
            let result = self.change_settings_unless_full(&change).await;
            // The first deletes can have made room for a reader to advance the lease that protects the rest.
            if result.as_ref().is_err_and(Error::is_out_of_space) {
                collect().await?;
            }
            result
        })
        .await
    }
}
