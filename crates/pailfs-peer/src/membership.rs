//! Finding the members of one volume in the bucket. A record under the volume's prefix is the proof of
//! access to it.
//!
//! A member writes its record, then lists the others and probes each. The listing has their records. A
//! member that is probed by an unknown certificate reads that record, and probes back; while many join,
//! it lists them once a second instead. Of two members that join at once, at least one lists the other.
//! The periodic refresh, one PUT and
//! one LIST, only removes records and repairs what an outage has missed. Once clients without a
//! record have used up the reads, an unknown certificate causes an early refresh instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::future::{OptionFuture, join, try_join_all};
use pailfs_store::{Result, Store};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::PeerGroup;
use crate::member::Member;
use crate::record::{GroupName, MemberRecord};
use crate::tls::Fingerprint;

/// The delay after a failed refresh, which doubles up to the refresh interval.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the store requests that clients without a record can cause between periodic refreshes.
const MAX_FAILED_LOOKUP_COUNT: u32 = 256;
/// A larger object is not a record.
const MAX_RECORD_BYTES: u64 = 4096;
/// Lookups that are at most this far apart form a burst. Its listings are this far apart too.
const BURST_INTERVAL: Duration = Duration::from_secs(1);
/// The lookups of a burst that read one record each. The others share listings.
const MAX_BURST_READ_COUNT: u32 = 3;

/// One listing of a group.
#[derive(Default)]
struct Listing {
    /// When each record was written.
    write_times: BTreeMap<Fingerprint, SystemTime>,
    /// The record in the key of each copy, and when that was written.
    copies: BTreeMap<Fingerprint, (MemberRecord, SystemTime)>,
}

/// The records of one group.
pub(crate) struct Records {
    pub own_record: MemberRecord,
    store: Store,
    prefix: String,
    /// The lookups since the last refresh that are running, or have found no record.
    failed_lookup_count: AtomicU32,
    refresh_request: Notify,
    is_own_copy_listed: AtomicBool,
    /// The number of lookups in the last burst, and the time of the last one.
    burst: Mutex<(u32, Instant)>,
    /// When the last listing for a lookup started, and its result. Locked during the next one.
    burst_listing: tokio::sync::Mutex<Option<(Instant, Option<Listing>)>>,
}

impl Records {
    pub fn new(store: Store, name: &GroupName, own_record: MemberRecord) -> Self {
        Self {
            own_record,
            store,
            prefix: name.format_prefix(),
            failed_lookup_count: 0.into(),
            refresh_request: Notify::new(),
            is_own_copy_listed: false.into(),
            burst: Mutex::new((0, Instant::now())),
            burst_listing: tokio::sync::Mutex::default(),
        }
    }

    fn format_key(&self, fingerprint: Fingerprint) -> String {
        format!("{}/{fingerprint}", self.prefix)
    }

    fn format_copy_key(&self, fingerprint: Fingerprint, record: &MemberRecord) -> String {
        format!("{}.{}/{fingerprint}", self.prefix, record.format_name())
    }

    async fn list_records(&self) -> Result<Listing> {
        let mut listing = Listing::default();
        for object in self.store.list(&self.prefix).await? {
            let parts = object.key.strip_prefix(&self.prefix).and_then(|rest| rest.split_once('/'));
            let Some((suffix, Ok(fingerprint))) =
                parts.map(|(suffix, name)| (suffix, name.parse()))
            else {
                continue;
            };
            if let Some(record) = suffix.strip_prefix('.').and_then(MemberRecord::parse_name) {
                listing.copies.insert(fingerprint, (record, object.modified_at));
            } else if suffix.is_empty() && object.size <= MAX_RECORD_BYTES {
                listing.write_times.insert(fingerprint, object.modified_at);
            }
        }
        Ok(listing)
    }

    /// Counts a lookup, and returns whether it should share a listing.
    fn count_lookup(&self) -> bool {
        let (lookup_count, last_lookup_at) = &mut *self.burst.lock();
        let is_same_burst = last_lookup_at.elapsed() < BURST_INTERVAL;
        *lookup_count = if is_same_burst { lookup_count.saturating_add(1) } else { 1 };
        *last_lookup_at = Instant::now();
        *lookup_count > MAX_BURST_READ_COUNT
    }
}

impl PeerGroup {
    pub(crate) async fn refresh_periodically(
        self: Arc<Self>,
        interval: Duration,
        report_refresh: impl Fn(&Result<()>),
    ) {
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let outcome = self.refresh_members().await;
            report_refresh(&outcome);
            if outcome.is_ok() {
                retry_delay = MIN_RETRY_DELAY;
                self.wait_for_next_refresh(interval).await;
            } else {
                sleep(retry_delay.min(interval)).await;
                retry_delay = interval.min(retry_delay * 2);
            }
        }
    }

    /// Waits for `interval`, or until an early refresh is requested and a probe interval has passed.
    async fn wait_for_next_refresh(&self, interval: Duration) {
        let early_refresh = async {
            sleep(self.node.probe_interval).await;
            self.records.refresh_request.notified().await;
        };
        if timeout(interval, early_refresh).await.is_err() {
            self.records.failed_lookup_count.store(0, Relaxed);
        }
    }

    async fn refresh_members(self: &Arc<Self>) -> Result<()> {
        let (records, own_fingerprint) = (&self.records, self.node.identity.fingerprint);
        let put_record = async |key: String| {
            records.store.put(&key, records.own_record.encode().into()).await.map(drop)
        };
        let put_copy = (!records.is_own_copy_listed.load(Relaxed))
            .then(|| put_record(records.format_copy_key(own_fingerprint, &records.own_record)));
        // Without the copy, the others read the record.
        join(put_record(records.format_key(own_fingerprint)), OptionFuture::from(put_copy))
            .await
            .0?;
        // A member that is added after this can be missing from the listing.
        let known: Vec<Fingerprint> = self.members.lock().listed.keys().copied().collect();
        let listing = records.list_records().await?;
        self.add_members(&listing);
        let Listing { mut write_times, mut copies } = listing;
        records.is_own_copy_listed.store(copies.remove(&own_fingerprint).is_some(), Relaxed);
        // The record that was just written gives the store's time, so no local clock matters.
        let store_time = write_times.remove(&own_fingerprint);
        known
            .iter()
            .filter(|known| !write_times.contains_key(*known))
            .for_each(|&f| self.remove_member(f));
        let members = try_join_all(write_times.keys().map(|&f| self.find_member(f))).await?;
        let is_expired = |record: &MemberRecord, written_at| {
            let age = store_time.and_then(|time| time.duration_since(written_at).ok());
            age.is_some_and(|age| age.as_secs() > record.lifetime_seconds.into())
        };
        let mut expired_keys = Vec::new();
        for ((fingerprint, written_at), member) in write_times.into_iter().zip(members) {
            if member.is_some_and(|member| is_expired(&member.record, written_at)) {
                self.remove_member(fingerprint);
                expired_keys.push(records.format_key(fingerprint));
            } else {
                copies.remove(&fingerprint);
            }
        }
        // These have no live record. A new one can have been stored just before its record.
        copies.retain(|_, (record, written_at)| is_expired(record, *written_at));
        expired_keys
            .extend(copies.iter().map(|(&f, (record, _))| records.format_copy_key(f, record)));
        records.store.delete(&expired_keys).await
    }

    /// Returns the member with `fingerprint`, reading its record if it is not known.
    async fn find_member(
        self: &Arc<Self>,
        fingerprint: Fingerprint,
    ) -> Result<Option<Arc<Member>>> {
        if let Some(member) = self.get_member(fingerprint) {
            return Ok(Some(member));
        }
        let object = self.records.store.get(&self.records.format_key(fingerprint)).await?;
        let record = object.and_then(|object| MemberRecord::decode(&object.body));
        Ok(record.map(|record| self.add_member(fingerprint, record)))
    }

    /// Returns the member whose certificate has `fingerprint`, or `None` for any other client.
    pub(crate) async fn authenticate_client(
        self: &Arc<Self>,
        fingerprint: Fingerprint,
    ) -> Option<Arc<Member>> {
        if let Some(member) = self.get_member(fingerprint) {
            return Some(member);
        }
        let count = &self.records.failed_lookup_count;
        count
            .fetch_update(Relaxed, Relaxed, |n| (n < MAX_FAILED_LOOKUP_COUNT).then_some(n + 1))
            .inspect_err(|_| self.records.refresh_request.notify_one())
            .ok()?;
        if self.records.count_lookup() && !self.may_have_record(fingerprint).await {
            return None;
        }
        let member = self.find_member(fingerprint).await.ok()??;
        count.update(Relaxed, Relaxed, |n| n.saturating_sub(1));
        Some(member)
    }

    /// Returns false if a listing that started after this call lacks the record of `fingerprint`.
    async fn may_have_record(self: &Arc<Self>, fingerprint: Fingerprint) -> bool {
        let arrived_at = Instant::now();
        let mut last = self.records.burst_listing.lock().await;
        if self.get_member(fingerprint).is_some() {
            return true;
        }
        let listed_at = last.as_ref().map(|(time, _)| *time);
        if listed_at <= Some(arrived_at) {
            OptionFuture::from(listed_at.map(|time| sleep_until(time + BURST_INTERVAL))).await;
            let (started_at, listing) = (Instant::now(), self.records.list_records().await.ok());
            listing.iter().for_each(|listing| self.add_members(listing));
            *last = Some((started_at, listing));
        }
        let listing = last.as_ref().and_then(|(_, listing)| listing.as_ref());
        listing.is_none_or(|listing| listing.write_times.contains_key(&fingerprint))
    }

    /// Adds the other members whose record has a copy.
    fn add_members(self: &Arc<Self>, Listing { write_times, copies }: &Listing) {
        for (&fingerprint, (record, _)) in copies {
            if write_times.contains_key(&fingerprint)
                && fingerprint != self.node.identity.fingerprint
            {
                self.add_member(fingerprint, record.clone());
            }
        }
    }

    pub(crate) fn get_member(&self, fingerprint: Fingerprint) -> Option<Arc<Member>> {
        self.members.lock().listed.get(&fingerprint).cloned()
    }

    fn add_member(self: &Arc<Self>, fingerprint: Fingerprint, record: MemberRecord) -> Arc<Member> {
        let start_member = || {
            let member = self.node.create_member(self, fingerprint, record);
            let (group, followed) = (self.clone(), member.clone());
            let follow = async move { followed.follow_state(|| group.update_ownership()).await };
            drop(self.spawn_task(member.removal.clone().run_until_cancelled_owned(follow)));
            member
        };
        self.members.lock().listed.entry(fingerprint).or_insert_with(start_member).clone()
    }

    fn remove_member(&self, fingerprint: Fingerprint) {
        let member = self.members.lock().listed.remove(&fingerprint);
        member.inspect(|member| member.removal.cancel());
        self.update_ownership();
    }

    pub(crate) async fn delete_own_record(&self) -> Result<()> {
        let (records, fingerprint) = (&self.records, self.node.identity.fingerprint);
        let copy_key = records.format_copy_key(fingerprint, &records.own_record);
        records.store.delete(&[records.format_key(fingerprint), copy_key]).await
    }
}
