//! What protects the snapshots of a reader that holds no lease, and so writes nothing.
//!
//! The collector keeps a version for the minimum age after it is superseded, and a lowered minimum
//! age applies only to later versions. A version that a poll has found to be the newest was
//! superseded after that poll was *sent*, so the reader relies on it for 7/8 of the minimum age from
//! then, on its monotonic clock. Each version therefore has a [`LeaseTerm`] of its own.
//!
//! A named snapshot or a restore point is protected only by its own object. Its term ends with the
//! first poll that misses that object. Until then, a read can find an object missing, and fail.

use std::sync::Arc;
use std::time::Duration;

use crate::format::{Format, Manifest};
use crate::lease::LeaseTerm;
use crate::{Error, Result, Snapshot, Volume};

/// The lowest usable minimum age. A snapshot is handed out within 1/8 of the minimum age after its
/// poll was sent, so a poll's round trip must fit in that time.
const LOWEST_MIN_AGE: Duration = Duration::from_secs(4);

/// Returns the lease duration that the minimum age of `manifest` stands for.
fn compute_term_duration(manifest: &Manifest) -> Result<Duration> {
    let min_age = manifest.settings.min_age;
    if min_age >= LOWEST_MIN_AGE {
        return Ok(min_age * 3 / 4);
    }
    let upgrade =
        if manifest.get_format() == Format::V1 { "`pailfs upgrade URL` and " } else { "" };
    Err(Error::InvalidArgument(format!(
        "a reader without a lease requires a minimum age of at least {LOWEST_MIN_AGE:?}, and the \
         volume's is {}s; with write access, run {upgrade}`pailfs retention URL --min-age 1h`",
        min_age.as_secs()
    )))
}

/// Returns the term of `manifest` on which an earlier process on this machine relied until `ends_at`.
pub(crate) fn resume_term(
    volume: &Arc<Volume>,
    manifest: &Manifest,
    ends_at: Duration,
) -> Result<Arc<LeaseTerm>> {
    let term = LeaseTerm::start(volume, None, volume.get_time(), compute_term_duration(manifest)?);
    term.limit_end(ends_at);
    term.check_validity().map(|()| term)
}

impl Snapshot {
    /// Extends this snapshot's term by a poll that was sent at `sent_at`, or starts a new one.
    fn extend_term(&self, sent_at: Duration, duration: Duration) -> Arc<LeaseTerm> {
        match self.get_lease_term() {
            Some(term) if term.record_renewal(sent_at, duration) => term.clone(),
            _ => LeaseTerm::start(self.get_volume(), None, sent_at, duration),
        }
    }

    /// Returns the term of `newest`, which a poll that was sent at `sent_at` has found. This
    /// snapshot is the head. If it has the same version, its users keep their term.
    pub(crate) fn confirm_newest(
        &self,
        newest: &Manifest,
        sent_at: Duration,
    ) -> Result<Arc<LeaseTerm>> {
        let duration = compute_term_duration(newest)?;
        Ok(match newest.version == self.get_manifest().version {
            true => self.extend_term(sent_at, duration),
            false => LeaseTerm::start(self.get_volume(), None, sent_at, duration),
        })
    }

    /// Returns the term of this named snapshot or restore point, which a poll that was sent at
    /// `sent_at` has found.
    pub(crate) fn confirm_stored(&self, sent_at: Duration) -> Arc<LeaseTerm> {
        self.extend_term(sent_at, self.get_volume().options.lease_duration)
    }
}
