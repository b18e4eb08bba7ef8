//! Until when a writer may answer statements: a newer writer may have opened since its daemon last
//! confirmed the epoch.
//!
//! The deadline is kept in this process, on a clock that counts suspension, so it also passes while
//! the daemon or the whole machine is paused. A thread renews it, so a statement only reads it.
//! That thread ends while the writer is unused, which lets the daemon's volume become dormant.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pailfs_client::protocol::Request;
use pailfs_client::{Error, ErrorKind, Result, Session, read_clock};
use pailfs_clock::measure_omitted_time;
use parking_lot::Mutex;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The thread ends after this many renewals without a statement or an open transaction.
const IDLE_RENEWAL_COUNT: u32 = 5;

pub(super) struct Confirmation {
    session: Arc<Session>,
    /// The [`read_clock`] time at which the last confirmation was requested, and its validity.
    last_confirmation: Mutex<(Duration, Duration)>,
    /// The renewals that the thread has left. `None` if no thread runs.
    remaining_renewals: Mutex<Option<u32>>,
    /// The number of open transactions.
    pub transaction_count: AtomicU64,
}

impl Confirmation {
    /// Returns a confirmation that has expired.
    pub fn new(session: Arc<Session>) -> Arc<Self> {
        Arc::new(Self {
            session,
            last_confirmation: Mutex::default(),
            remaining_renewals: Mutex::default(),
            transaction_count: AtomicU64::new(0),
        })
    }

    /// Gets the first confirmation, and starts the thread.
    pub fn start_renewals(self: &Arc<Self>) -> Result<()> {
        self.renew_deadline(false)?;
        self.continue_renewals()
    }

    /// Starts the thread if none runs. It also ends with this value, or with the writer's failure.
    fn continue_renewals(self: &Arc<Self>) -> Result<()> {
        let mut remaining_renewals = self.remaining_renewals.lock();
        if remaining_renewals.is_none() {
            let confirmation = Arc::downgrade(self);
            let thread = std::thread::Builder::new().name("pailfs-writer".into());
            thread.spawn(move || renew_periodically(&confirmation)).map_err(|error| {
                Error::new(ErrorKind::Storage, format!("cannot start a thread: {error}"))
            })?;
        }
        *remaining_renewals = Some(IDLE_RENEWAL_COUNT);
        Ok(())
    }

    /// Returns whether the thread continues.
    fn count_renewal(&self) -> bool {
        let mut remaining_renewals = self.remaining_renewals.lock();
        if self.transaction_count.load(SeqCst) == 0 {
            *remaining_renewals = remaining_renewals.and_then(|count| count.checked_sub(1));
        }
        remaining_renewals.is_some()
    }

    /// Succeeds only if no newer writer had opened 15 s before this call. After the deadline, waits
    /// for the daemon to confirm the epoch.
    pub fn wait_until_valid(self: &Arc<Self>) -> Result<()> {
        self.session.check_failure()?;
        // At the limit on threads, the statements renew the deadline themselves.
        self.continue_renewals().unwrap_or(());
        let (sent_at, validity) = *self.last_confirmation.lock();
        if read_clock() + measure_omitted_time(sent_at) < sent_at + validity {
            return Ok(());
        }
        self.renew_deadline(true)
    }

    fn renew_deadline(&self, may_wait: bool) -> Result<()> {
        // The validity counts from the request, so that a delayed reply does not extend it.
        let sent_at = read_clock();
        let validity: Duration = self.session.call_daemon(&Request::ConfirmEpoch { may_wait })?;
        let mut last_confirmation = self.last_confirmation.lock();
        *last_confirmation = (sent_at, validity).max(*last_confirmation);
        Ok(())
    }
}

fn renew_periodically(confirmation: &Weak<Confirmation>) {
    loop {
        std::thread::sleep(RENEWAL_INTERVAL);
        let Some(confirmation) = confirmation.upgrade() else { return };
        if !confirmation.count_renewal()
            || confirmation.renew_deadline(false).is_err()
                && confirmation.session.check_failure().is_err()
        {
            return;
        }
    }
}
