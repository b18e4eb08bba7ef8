//! Leases as operators see them.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::format::LeaseRecord;
use crate::{Epoch, LeaseInfo, Version, Volume};

/// The state of one lease.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LeaseSummary {
    /// The holder's host and process. `None` for a damaged lease, as is `version`.
    pub host: Option<String>,
    /// The oldest version that the holder uses.
    pub version: Option<Version>,
    /// Whether the holder is a writer.
    pub is_writer: bool,
    /// The time since the last renewal.
    pub age_seconds: u64,
    /// Whether the holder was replaced, or the lease is older than its lifetime.
    pub expired: bool,
}

/// What this process has learned about leases from its regular requests.
#[derive(Default)]
pub(crate) struct KnownLeases {
    /// This process's lease, and when its last renewal was sent.
    pub own: Option<(LeaseRecord, Duration)>,
    /// The unexpired leases that the last round of collection read, and when it read them.
    pub listed: Option<(Vec<LeaseSummary>, Duration)>,
}

impl LeaseInfo {
    /// Returns the state of the lease at `time`, given that `epoch` has been reached.
    pub fn summarize(&self, time: SystemTime, epoch: Epoch) -> LeaseSummary {
        let record = self.record.as_ref().ok();
        LeaseSummary {
            host: record.map(LeaseRecord::describe_holder),
            version: record.map(|record| record.version),
            is_writer: record.is_some_and(|record| record.writer_epoch.is_some()),
            age_seconds: time.duration_since(self.renewed_at).unwrap_or_default().as_secs(),
            expired: self.has_older_epoch(epoch) || self.exceeds_lifetime(self.renewed_at, time),
        }
    }
}

impl Volume {
    /// Returns this process's lease, followed by the others as its last round of collection read
    /// them, and the age of that round if there was one. Sends no request.
    pub fn get_known_leases(&self) -> (Vec<LeaseSummary>, Option<Duration>) {
        let known = self.known_leases.lock();
        let now = self.get_time();
        let own = known.own.iter().map(|(record, sent_at)| LeaseSummary {
            host: Some(record.describe_holder()),
            version: Some(record.version),
            is_writer: record.writer_epoch.is_some(),
            age_seconds: (now - *sent_at).as_secs(),
            expired: now - *sent_at >= self.options.get_lease_validity(),
        });
        let listed = known.listed.iter().flat_map(|(summaries, _)| summaries);
        let others = listed.filter(|summary| summary.host.as_ref() != Some(&self.host)).cloned();
        (own.chain(others).collect(), known.listed.as_ref().map(|(_, listed_at)| now - *listed_at))
    }
}
