//! Finding the members in the bucket.
//!
//! A member writes its record, then lists the others and probes each. A member that is probed by an
//! unknown certificate reads that record, and probes back. Of two members that join at once, at
//! least one lists the other, so a join needs no further listing. The periodic refresh, one PUT and
//! one LIST, only removes records and repairs what an outage has missed. Once clients without a
//! record have used up the reads, an unknown certificate causes an early refresh instead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use pailfs_store::{Result, Store};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::PeerGroup;
use crate::group::spawn_task;
use crate::member::Member;
use crate::record::{GroupName, MemberRecord};
use crate::tls::Fingerprint;

/// The delay after a failed refresh, which doubles up to the refresh interval.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the store requests that clients without a record can cause between periodic refreshes.
const MAX_FAILED_LOOKUP_COUNT: u32 = 256;
/// A larger object is not a record.
const MAX_RECORD_BYTES: u64 = 4096;

/// The records of one group.
pub(crate) struct Records {
    pub own_record: MemberRecord,
    store: Store,
    prefix: String,
    /// The lookups since the last refresh that are running, or have found no record.
    failed_lookup_count: AtomicU32,
    refresh_request: Notify,
}

impl Records {
    pub fn new(store: Store, name: &GroupName, own_record: MemberRecord) -> Self {
        Self {
            own_record,
            store,
            prefix: name.format_prefix(),
            failed_lookup_count: 0.into(),
            refresh_request: Notify::new(),
        }
    }

    fn format_key(&self, fingerprint: Fingerprint) -> String {
        format!("{}{fingerprint}", self.prefix)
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
            sleep(self.probe_interval).await;
            self.records.refresh_request.notified().await;
        };
        if timeout(interval, early_refresh).await.is_err() {
            self.records.failed_lookup_count.store(0, Relaxed);
        }
    }

    async fn refresh_members(self: &Arc<Self>) -> Result<()> {
        let (records, own_fingerprint) = (&self.records, self.identity.fingerprint);
        let own_key = records.format_key(own_fingerprint);
        records.store.put(&own_key, records.own_record.encode().into()).await?;
        // A member that is added after this can be missing from the listing.
        let known: Vec<Fingerprint> = self.members.lock().listed.keys().copied().collect();
        let mut write_times = BTreeMap::new();
        for object in records.store.list(&records.prefix).await? {
            let fingerprint = object.key.strip_prefix(&records.prefix).and_then(|s| s.parse().ok());
            if let Some(fingerprint) = fingerprint.filter(|_| object.size <= MAX_RECORD_BYTES) {
                write_times.insert(fingerprint, object.modified_at);
            }
        }
        // The record that was just written gives the store's time, so no local clock matters.
        let store_time = write_times.remove(&own_fingerprint);
        known
            .iter()
            .filter(|known| !write_times.contains_key(*known))
            .for_each(|&f| self.remove_member(f));
        let members = try_join_all(write_times.keys().map(|&f| self.find_member(f))).await?;
        let mut expired_keys = Vec::new();
        for ((&fingerprint, &written_at), member) in write_times.iter().zip(members) {
            if let Some(member) = member
                && let Some(Ok(age)) = store_time.map(|time| time.duration_since(written_at))
                && age.as_secs() > member.record.lifetime_seconds.into()
            {
                self.remove_member(fingerprint);
                expired_keys.push(records.format_key(fingerprint));
            }
        }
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
        let member = self.find_member(fingerprint).await.ok()??;
        count.update(Relaxed, Relaxed, |n| n.saturating_sub(1));
        Some(member)
    }

    fn get_member(&self, fingerprint: Fingerprint) -> Option<Arc<Member>> {
        self.members.lock().listed.get(&fingerprint).cloned()
    }

    fn add_member(self: &Arc<Self>, fingerprint: Fingerprint, record: MemberRecord) -> Arc<Member> {
        let start_member = || {
            let removal = self.shutdown.child_token();
            let member = Arc::new(Member::new(&self.identity, fingerprint, record, removal));
            let (group, probed) = (self.clone(), member.clone());
            spawn_task(&member.removal, async move {
                probed.probe_periodically(group.probe_interval, || group.update_ownership()).await;
            });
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
        self.records.store.delete(&[self.records.format_key(self.identity.fingerprint)]).await
    }
}
