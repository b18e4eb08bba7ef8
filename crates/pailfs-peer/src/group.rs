//! One volume of this process as a member of its group.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use pailfs_store::{Platform, Store, StoreError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::link::list_present_members;
use crate::member::Member;
use crate::membership::Records;
use crate::notices::LastNotice;
use crate::protocol::{ValueHash, VolumeTag};
use crate::record::MemberRecord;
use crate::tls::Fingerprint;
use crate::{COPY_COUNT, Ownership, PeerNode};

/// A record outlives two missed refreshes.
const REFRESHES_PER_LIFETIME: u32 = 3;
/// A record that is not deleted within this time expires instead.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(1);

/// The cache that a member serves.
pub trait LocalCache: Send + Sync {
    /// Returns the cached value with `hash`, without waiting for the store.
    fn read_value(&self, hash: ValueHash, may_compress: bool) -> BoxFuture<'_, Option<Bytes>>;

    /// Downloads the values that are new in `version`, and that `ownership` assigns to this member.
    fn preload_version(&self, version: u64, ownership: Arc<Ownership>) -> BoxFuture<'_, ()>;
}

/// How a volume takes part in a group.
pub struct GroupConfig {
    /// The store that has the members' records. It should not share its health with the store of
    /// the data, since a policy can deny access to the records alone. Its platform runs the group's tasks.
    pub store: Store,
    /// The daemon's endpoint.
    pub node: Arc<PeerNode>,
    /// The volume's prefix in its bucket, by which the members name it.
    pub prefix: String,
    /// Whether this member keeps a share.
    pub is_owner: bool,
}

/// What a member knows about its group. The counters start with the process.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The name of the group.
    pub group: String,
    /// Where this member listens.
    pub address: SocketAddr,
    /// The members that have answered recently, including this one.
    pub member_count: usize,
    /// The number of members in `member_count` whose last request or probe failed.
    pub unreachable_count: usize,
    /// Values that a peer delivered.
    pub hits: u64,
    /// Values that no peer delivered.
    pub misses: u64,
    /// Requests for a value that failed, timed out, or returned wrong bytes.
    pub failed_requests: u64,
    /// Values that this member delivered.
    pub served_chunks: u64,
    /// Connections to the daemon from clients that are not members of any of its volumes.
    pub refused_connections: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub hits: AtomicU64,
    pub misses: AtomicU64,
    pub failed_requests: AtomicU64,
    pub served_values: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Members {
    /// The other members that have a record.
    pub listed: BTreeMap<Fingerprint, Arc<Member>>,
    /// The members in `listed` that have answered recently, by address.
    present: BTreeMap<SocketAddr, Arc<Member>>,
    ownership: Arc<Ownership>,
}

/// One volume's membership in a group. It lasts until [`PeerGroup::leave_group`], or until its platform
/// drops its tasks.
pub struct PeerGroup {
    pub(crate) node: Arc<PeerNode>,
    pub(crate) volume_tag: VolumeTag,
    pub(crate) records: Records,
    pub(crate) members: Mutex<Members>,
    cache: Arc<dyn LocalCache>,
    /// The caches of the other opens of the prefix in this process.
    added_caches: Mutex<Vec<Weak<dyn LocalCache>>>,
    pub(crate) counters: Counters,
    pub(crate) last_notice: LastNotice,
    pub(crate) shutdown: CancellationToken,
    /// Cancelled after the delete of the record, whose key the volume's next membership reuses.
    departure: CancellationToken,
    platform: Arc<dyn Platform>,
}

/// Removes a group from its node when it is dropped.
struct Registration(Arc<PeerGroup>);

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.stop_serving();
        self.0.node.remove_group(&self.0.volume_tag);
    }
}

impl PeerGroup {
    /// Starts to serve, and joins the group in the background. `report_refresh` gets the outcome of
    /// each attempt to write this member's record and to read the others. Returns `None` while the
    /// node has another membership for the same prefix.
    pub fn join_group(
        config: &GroupConfig,
        cache: Arc<dyn LocalCache>,
        report_refresh: impl Fn(&Result<(), StoreError>) + Send + Sync + 'static,
    ) -> Option<Arc<Self>> {
        let GroupConfig { store, node, prefix, is_owner } = config;
        let lifetime_seconds =
            (node.refresh_interval * REFRESHES_PER_LIFETIME).as_secs_f64().ceil() as u32;
        let own_record =
            MemberRecord { address: node.address, is_owner: *is_owner, lifetime_seconds };
        let group = Arc::new(Self {
            node: node.clone(),
            volume_tag: VolumeTag::compute(prefix),
            records: Records::new(store.clone(), &node.group_name, own_record),
            members: Mutex::default(),
            cache,
            added_caches: Mutex::default(),
            counters: Counters::default(),
            last_notice: LastNotice::default(),
            shutdown: CancellationToken::new(),
            departure: CancellationToken::new(),
            platform: store.get_platform().clone(),
        });
        group.update_ownership();
        let registration = node.insert_group(&group).then(|| Registration(group.clone()))?;
        let wait_for_departure = async move { registration.0.departure.cancelled().await };
        group.platform.spawn_task(Box::pin(wait_for_departure));
        let refresh = group.clone().refresh_periodically(node.refresh_interval, report_refresh);
        drop(group.spawn_task(refresh));
        Some(group)
    }

    /// Returns the membership that another open of the same prefix has, unless it is ending.
    pub fn find_group(config: &GroupConfig) -> Option<Arc<Self>> {
        let group = config.node.get_group(&VolumeTag::compute(&config.prefix));
        group.filter(|group| !group.has_ended())
    }

    /// Whether the membership has stopped serving, which is permanent.
    pub fn has_ended(&self) -> bool {
        self.shutdown.is_cancelled()
    }

    /// Also serves `cache`, until it is dropped.
    pub fn add_cache(&self, cache: Weak<dyn LocalCache>) {
        let mut caches = self.added_caches.lock();
        caches.retain(|cache| cache.strong_count() > 0);
        caches.push(cache);
    }

    pub(crate) fn list_caches(&self) -> Vec<Arc<dyn LocalCache>> {
        let added_caches = self.added_caches.lock();
        added_caches.iter().filter_map(Weak::upgrade).chain([self.cache.clone()]).collect()
    }

    /// Downloads this member's share of `version` into each of its caches.
    pub(crate) async fn preload_own_share(&self, version: u64) {
        let (caches, ownership) = (self.list_caches(), self.get_ownership());
        join_all(caches.iter().map(|cache| cache.preload_version(version, ownership.clone())))
            .await;
    }

    /// Runs `task` in the background, where a panic ends only this volume. The result is `None` if the
    /// membership ends first. Dropping it does not cancel `task`.
    pub fn spawn_task<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        task: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let task = self.shutdown.clone().run_until_cancelled_owned(task);
        self.platform.spawn_task(Box::pin(async move { drop(sender.send(task.await)) }));
        async { receiver.await.ok()? }
    }

    fn stop_serving(&self) {
        self.shutdown.cancel();
        *self.members.lock() = Members::default();
    }

    /// Stops serving, and deletes this member's record.
    pub async fn leave_group(&self) {
        self.stop_serving();
        let delete_record = timeout(LEAVE_TIMEOUT, self.delete_own_record());
        if !self.departure.is_cancelled() {
            let _guard = self.departure.drop_guard_ref();
            let outcome = delete_record.await;
            tracing::debug!(?outcome, "left the peer group");
        }
    }

    /// Returns the current owners of all runs.
    pub fn get_ownership(&self) -> Arc<Ownership> {
        self.members.lock().ownership.clone()
    }

    /// Returns the members and the counters.
    pub fn get_status(&self) -> GroupStatus {
        let (members, counters) = (self.members.lock(), &self.counters);
        GroupStatus {
            group: self.node.group_name.to_string(),
            address: self.records.own_record.address,
            member_count: 1 + members.present.len(),
            unreachable_count: members.present.values().filter(|m| !m.is_reachable()).count(),
            hits: counters.hits.load(Relaxed),
            misses: counters.misses.load(Relaxed),
            failed_requests: counters.failed_requests.load(Relaxed),
            served_chunks: counters.served_values.load(Relaxed),
            refused_connections: self.node.refused_connections.load(Relaxed),
        }
    }

    /// Returns the members to ask for a value of the run, in order.
    pub(crate) fn list_reachable_owners(&self, run_id: u128) -> Vec<Arc<Member>> {
        let ranked = self.get_ownership().rank_others(run_id);
        let members = self.members.lock();
        let owners = ranked.filter_map(|address| members.present.get(&address));
        owners.filter(|owner| owner.is_reachable()).take(COPY_COUNT).cloned().collect()
    }

    /// Returns the other members that keep a share and get requests.
    pub(crate) fn list_reachable_members(&self) -> Vec<Arc<Member>> {
        let members = self.members.lock();
        members
            .present
            .values()
            .filter(|m| m.record.is_owner && m.is_reachable())
            .cloned()
            .collect()
    }

    /// Assigns the runs to the members that are present now.
    pub(crate) fn update_ownership(&self) {
        let (mut members, own_record) = (self.members.lock(), &self.records.own_record);
        let mut present = BTreeMap::new();
        let serving = members.listed.values().filter(|member| member.has_granted_access());
        for member in list_present_members(serving, |member| &member.link, self.node.probe_interval)
        {
            // A restarted daemon has the address of its predecessor, which has a record too.
            if member.is_reachable() || !present.contains_key(&member.record.address) {
                present.insert(member.record.address, member.clone());
            }
        }
        let owners = present.values().map(|member| &member.record).filter(|record| record.is_owner);
        let own_address = own_record.is_owner.then_some(own_record.address);
        members.ownership =
            Arc::new(Ownership::new(own_address, owners.map(|record| record.address)));
        members.present = present;
    }
}
