//! Deciding that a lease has expired, although the store's clock may have stepped forward.
//!
//! One step makes every lease look old, so a lease is only **overdue** when its age on the store's
//! clock exceeds its lifetime. It has expired once a second interval confirms that:
//!
//! - This process has seen the same renewal for the lifetime, on its monotonic clock. A running
//!   writer therefore expires a lease at most one round after it is overdue.
//! - Or the lease's **marker** is older than the lifetime. That is a probe object that a collector
//!   has stored on finding the lease overdue, for `pailfs gc` and for short-lived writers. The
//!   intervals before and after the marker both exceed the lifetime. The second is also measured on
//!   the collectors' own clocks, which the marker records, so no number of steps is enough.
//! - `pailfs gc` also stores an **early** marker, for a lease that is not overdue yet. Only one interval
//!   follows it, so it counts only on the monotonic clock that it records, as an observation does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{HostTime, PROBE_PREFIX};
use tokio::time::sleep;

use crate::collector::RoundBasis;
use crate::keys::LEASE_PREFIX;
use crate::{LeaseInfo, Result, Volume};

const CONCURRENT_MARKER_REQUESTS: usize = 32;
/// A standalone round waits for a lease with a lifetime up to this, instead of storing a marker.
const MAX_AWAITED_LIFETIME: Duration = Duration::from_secs(60);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// For each lease key, its last renewal and the [`Volume::get_time`] at which that was first seen.
pub(crate) type LeaseObservations = BTreeMap<String, (SystemTime, Duration)>;

/// What a round has decided about the leases.
#[derive(Default)]
pub(crate) struct LeaseExpiry {
    pub expired_keys: BTreeSet<String>,
    /// The markers of the expired leases.
    obsolete_marker_keys: Vec<String>,
    /// The number of leases that are overdue and still protect.
    pub overdue_count: u64,
    /// The markers of the leases that still protect, which no sweep may delete.
    needed_marker_keys: BTreeSet<String>,
    /// The keys in `needed_marker_keys` whose marker is absent, or belongs to an earlier renewal, with
    /// the body of the new one.
    missing_markers: Vec<(String, String)>,
    /// The markers of the expired leases that the round does not delete.
    postponed_marker_keys: BTreeSet<String>,
}

impl LeaseExpiry {
    /// Returns the keys of the expired leases and of their markers.
    pub fn list_obsolete_keys(&self) -> BTreeSet<String> {
        self.expired_keys.iter().chain(&self.obsolete_marker_keys).cloned().collect()
    }

    /// Keeps the expired `lease` in the bucket, and its marker, by which it stays expired.
    pub fn postpone_delete(&mut self, lease: &LeaseInfo) {
        let marker_key = lease.format_marker_key();
        self.expired_keys.remove(&lease.key);
        self.obsolete_marker_keys.retain(|key| *key != marker_key);
        self.postponed_marker_keys.insert(marker_key);
    }

    /// Whether a lease that stays in the bucket has the marker `key`.
    pub fn needs_marker(&self, key: &str) -> bool {
        self.needed_marker_keys.contains(key) || self.postponed_marker_keys.contains(key)
    }
}

impl LeaseInfo {
    fn format_marker_key(&self) -> String {
        self.key.replacen(LEASE_PREFIX, PROBE_PREFIX, 1)
    }

    /// Returns the first field of the marker of this renewal.
    fn format_renewal(&self) -> String {
        let since_epoch = self.renewed_at.duration_since(SystemTime::UNIX_EPOCH);
        format!("{} ", since_epoch.unwrap_or_default().as_millis())
    }

    /// Returns the marker by which a collector records that it had read this renewal at `time`.
    fn format_marker(&self, time: &HostTime) -> String {
        let (monotonic, wall) = (time.monotonic.as_millis(), time.wall.as_millis());
        format!("{}{monotonic} {wall} {}", self.format_renewal(), time.boot_id)
    }

    /// Returns the time in the marker `body`, if that belongs to this renewal.
    fn parse_marker(&self, body: &[u8]) -> Option<HostTime> {
        let mut fields =
            str::from_utf8(body).ok()?.strip_prefix(&self.format_renewal())?.split(' ');
        let mut parse_time = || fields.next()?.parse().ok().map(Duration::from_millis);
        let (monotonic, wall) = (parse_time()?, parse_time()?);
        Some(HostTime { monotonic, wall, boot_id: fields.next()?.into() })
    }
}

impl Volume {
    /// Records `leases`, and returns the keys of those that have had one renewal for their lifetime
    /// at `requested_at`, which is a time before they were read.
    fn observe_leases(&self, leases: &[LeaseInfo], requested_at: Duration) -> BTreeSet<String> {
        let (mut observations, now) = (self.lease_observations.lock(), self.get_time());
        let previous = std::mem::take(&mut *observations);
        let mut unchanged_keys = BTreeSet::new();
        for lease in leases {
            let known = previous.get(&lease.key).filter(|known| known.0 == lease.renewed_at);
            let first_seen_at = known.map_or(now, |known| known.1);
            observations.insert(lease.key.clone(), (lease.renewed_at, first_seen_at));
            if requested_at > first_seen_at + lease.get_lifetime() {
                unchanged_keys.insert(lease.key.clone());
            }
        }
        unchanged_keys
    }

    /// Decides which of `leases` have expired. They were read after `basis`.
    pub(crate) async fn find_expired_leases(
        &self,
        leases: &[LeaseInfo],
        basis: &RoundBasis,
    ) -> Result<LeaseExpiry> {
        let unchanged_keys = self.observe_leases(leases, basis.started_at);
        let mut expiry = LeaseExpiry::default();
        let mut marked_leases = Vec::new();
        for lease in leases {
            if lease.has_older_epoch(basis.origin.epoch) {
                expiry.expired_keys.insert(lease.key.clone());
            } else if lease.exceeds_lifetime(lease.renewed_at, basis.store_time) {
                marked_leases.push(lease);
            } else if lease.exceeds_lifetime(basis.store_time, lease.renewed_at)
                && unchanged_keys.contains(&lease.key)
            {
                // The store's clock has stepped backward.
                expiry.expired_keys.insert(lease.key.clone());
            } else if basis.stores_early_markers {
                marked_leases.push(lease);
            }
        }
        let keys: Vec<String> = marked_leases.iter().map(|l| l.format_marker_key()).collect();
        let reads = stream::iter(keys).map(|key| async move { self.store.get(&key).await });
        let markers: Vec<_> = reads.buffered(CONCURRENT_MARKER_REQUESTS).try_collect().await?;
        let now = self.store.get_platform().read_host_time();
        let round_duration = self.get_time() - basis.started_at;
        for (lease, marker) in marked_leases.into_iter().zip(markers) {
            let marker_key = lease.format_marker_key();
            let marked_at = marker.as_ref().and_then(|marker| {
                let is_early = !lease.exceeds_lifetime(lease.renewed_at, marker.modified_at);
                let is_usable = |time: &HostTime| !is_early || now.shares_monotonic_clock(time);
                Some((marker.modified_at, lease.parse_marker(&marker.body).filter(is_usable)?))
            });
            let is_marker_old = marked_at.as_ref().is_some_and(|(store_time, host_time)| {
                lease.exceeds_lifetime(*store_time, basis.store_time)
                    && now.get_duration_since(host_time) > lease.get_lifetime() + round_duration
            });
            let is_overdue = lease.exceeds_lifetime(lease.renewed_at, basis.store_time);
            let is_confirmed = unchanged_keys.contains(&lease.key) || is_marker_old;
            if is_overdue && is_confirmed {
                expiry.expired_keys.insert(lease.key.clone());
                expiry.obsolete_marker_keys.extend(marker.map(|_| marker_key));
                continue;
            }
            if marked_at.is_none() {
                expiry.missing_markers.push((marker_key.clone(), lease.format_marker(&now)));
            }
            expiry.overdue_count += u64::from(is_overdue);
            expiry.needed_marker_keys.insert(marker_key);
        }
        Ok(expiry)
    }

    /// Stores the markers that `expiry` lacks.
    pub(crate) async fn store_markers(&self, expiry: &LeaseExpiry) -> Result<()> {
        let writes = stream::iter(expiry.missing_markers.clone())
            .map(|(key, body)| async move { self.store.put(&key, body.into()).await });
        Ok(writes.buffered(CONCURRENT_MARKER_REQUESTS).map_ok(drop).try_collect().await?)
    }

    /// Waits until each overdue lease with a short lifetime has been renewed or has expired, so that
    /// the next [`Volume::collect_garbage`] can decide on it.
    pub async fn wait_for_overdue_leases(&self) -> Result<()> {
        let epoch = self.read_manifest().await?.0.epoch;
        self.wait_for_selected_leases(|lease| !lease.has_older_epoch(epoch)).await
    }

    /// Like [`Volume::wait_for_overdue_leases`], for the leases that `is_selected` accepts.
    pub(crate) async fn wait_for_selected_leases(
        &self,
        is_selected: impl Fn(&LeaseInfo) -> bool,
    ) -> Result<()> {
        let is_awaited =
            |lease: &LeaseInfo| lease.get_lifetime() <= MAX_AWAITED_LIFETIME && is_selected(lease);
        let mut store_time = None;
        loop {
            let requested_at = self.get_time();
            let mut leases = self.read_leases().await?;
            let unchanged_keys = self.observe_leases(&leases, requested_at);
            leases.retain(|lease| is_awaited(lease) && !unchanged_keys.contains(&lease.key));
            if leases.is_empty() {
                return Ok(());
            }
            let time = match store_time {
                Some(time) => time,
                None => match self.store.read_store_time().await {
                    // A full store shows no time, and no lease expires in it.
                    Err(error) if error.is_out_of_space() => return Ok(()),
                    result => *store_time.insert(result?),
                },
            };
            if !leases.iter().any(|lease| lease.exceeds_lifetime(lease.renewed_at, time)) {
                return Ok(());
            }
            sleep(RECHECK_INTERVAL).await;
        }
    }
}
