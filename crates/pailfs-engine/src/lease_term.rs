//! The period in which a reader relies on the protection of its snapshots.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::options::compute_lease_validity;
use crate::{Error, Result, Volume};

/// The period in which one lease id is valid. Once it has ended, no renewal extends it.
pub(crate) struct LeaseTerm {
    /// `None` for a [reader without a lease](crate::leaseless), and for a
    /// [provisional term](crate::full_store).
    pub id: Option<u64>,
    volume: Arc<Volume>,
    state: Mutex<TermState>,
    /// Set for a term that protects nothing: the term that its snapshot was detached from.
    origin: Option<Arc<LeaseTerm>>,
}

struct TermState {
    /// When the last successful renewal was sent.
    renewed_at: Duration,
    /// How long a snapshot must stay readable after it is handed out.
    duration: Duration,
    ends_at: Duration,
    /// Whether the term has ended because its reader has become dormant.
    is_released: bool,
}

impl LeaseTerm {
    /// Starts a term with a request that was sent at `sent_at`.
    pub fn start(
        volume: &Arc<Volume>,
        id: Option<u64>,
        sent_at: Duration,
        duration: Duration,
    ) -> Arc<Self> {
        let ends_at = sent_at + compute_lease_validity(duration);
        let state =
            Mutex::new(TermState { renewed_at: sent_at, duration, ends_at, is_released: false });
        Arc::new(Self { id, volume: volume.clone(), state, origin: None })
    }

    /// Returns an ended term, for a snapshot that this one no longer protects.
    pub fn detach(self: &Arc<Self>) -> Arc<Self> {
        let state = Mutex::new(TermState { ends_at: Duration::ZERO, ..*self.state.lock() });
        let origin = Some(self.origin.as_ref().unwrap_or(self).clone());
        Arc::new(Self { id: self.id, volume: self.volume.clone(), state, origin })
    }

    /// Whether this term is detached from one that has not ended.
    pub fn has_valid_origin(&self) -> bool {
        self.origin.as_ref().is_some_and(|origin| origin.is_valid())
    }

    /// Returns how much longer the lease can be relied on without a renewal.
    pub fn get_remaining(&self) -> Duration {
        self.state.lock().ends_at.saturating_sub(self.volume.get_time())
    }

    pub fn get_duration(&self) -> Duration {
        self.state.lock().duration
    }

    pub fn get_renewal_time(&self) -> Duration {
        self.state.lock().renewed_at
    }

    pub fn is_valid(&self) -> bool {
        !self.get_remaining().is_zero()
    }

    /// Fails if the term has ended.
    pub fn check_validity(&self) -> Result<()> {
        match self.id {
            _ if self.is_valid() => Ok(()),
            None if !self.volume.options.has_reader_lease => Err(Error::ProtectionEnded),
            _ if self.is_released() => {
                Err(Error::LeaseReleased(self.volume.store.get_last_error()))
            }
            _ => Err(Error::LeaseExpired),
        }
    }

    /// Whether a snapshot that is handed out now would be protected for the whole lease duration.
    pub fn has_full_duration(&self) -> bool {
        self.get_remaining() >= self.get_duration()
    }

    /// Records a renewal for `duration` that was sent at `sent_at`. Returns false if the term has
    /// ended, since the renewal may then have landed after the lease expired.
    pub fn record_renewal(&self, sent_at: Duration, duration: Duration) -> bool {
        let mut state = self.state.lock();
        let is_valid = state.ends_at > self.volume.get_time();
        if is_valid {
            let ends_at = state.ends_at.max(sent_at + compute_lease_validity(duration));
            *state = TermState { renewed_at: sent_at, duration, ends_at, ..*state };
        }
        is_valid
    }

    /// Ends the term of a dormant reader.
    pub fn record_release(&self) {
        let mut state = self.state.lock();
        (state.ends_at, state.is_released) = (Duration::ZERO, true);
    }

    pub fn is_released(&self) -> bool {
        self.origin.as_deref().unwrap_or(self).state.lock().is_released
    }

    /// Ends the term at `ends_at`, unless it ends earlier.
    pub fn limit_end(&self, ends_at: Duration) {
        let mut state = self.state.lock();
        state.ends_at = state.ends_at.min(ends_at);
    }
}
