//! This process as a member of a group.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pailfs_store::{Store, StoreError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::fetch::RequestLimits;
use crate::member::{Member, list_present_members};
use crate::membership::Records;
use crate::notices::Notice;
use crate::protocol::ValueHash;
use crate::record::{GroupName, MemberRecord};
use crate::tls::{Fingerprint, Identity};
use crate::{COPY_COUNT, Ownership};

const PROBES_PER_REFRESH: u32 = 60;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(5);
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

/// How a process takes part in a group.
pub struct GroupConfig {
    /// The store that has the members' records. It should not share its health with the store of
    /// the data, since a policy can deny access to the records alone.
    pub store: Store,
    /// The name of the group to join.
    pub name: GroupName,
    /// Where the other members connect.
    pub address: SocketAddr,
    /// The listener that is bound to `address`.
    pub listener: TcpListener,
    /// Whether this member keeps a share.
    pub is_owner: bool,
    /// How often the member rewrites its record and lists the others.
    pub refresh_interval: Duration,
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
    /// Connections from clients that are not members.
    pub refused_connections: u64,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub hits: AtomicU64,
    pub misses: AtomicU64,
    pub failed_requests: AtomicU64,
    pub served_values: AtomicU64,
    pub refused_connections: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Members {
    /// The other members that have a record.
    pub listed: BTreeMap<Fingerprint, Arc<Member>>,
    /// The members in `listed` that have answered recently, by address.
    present: BTreeMap<SocketAddr, Arc<Member>>,
    ownership: Arc<Ownership>,
}

/// A membership in a group. It lasts until [`PeerGroup::leave_group`].
pub struct PeerGroup {
    pub(crate) identity: Identity,
    pub(crate) records: Records,
    pub(crate) members: Mutex<Members>,
    pub(crate) probe_interval: Duration,
    pub(crate) cache: Arc<dyn LocalCache>,
    pub(crate) limits: RequestLimits,
    pub(crate) counters: Counters,
    pub(crate) last_notice: watch::Sender<Option<Notice>>,
    pub(crate) shutdown: CancellationToken,
    name: GroupName,
}

impl PeerGroup {
    /// Starts to serve, and joins the group in the background. `report_refresh` gets the outcome of
    /// each attempt to write this member's record and to read the others.
    pub fn join_group(
        config: GroupConfig,
        cache: Arc<dyn LocalCache>,
        report_refresh: impl Fn(&Result<(), StoreError>) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let GroupConfig { store, name, address, listener, is_owner, refresh_interval } = config;
        let lifetime_seconds =
            (refresh_interval * REFRESHES_PER_LIFETIME).as_secs_f64().ceil() as u32;
        let own_record = MemberRecord { address, is_owner, lifetime_seconds };
        let group = Arc::new(Self {
            identity: Identity::generate(),
            records: Records::new(store, &name, own_record),
            members: Mutex::default(),
            probe_interval: (refresh_interval / PROBES_PER_REFRESH)
                .clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL),
            cache,
            limits: RequestLimits::default(),
            counters: Counters::default(),
            last_notice: watch::Sender::default(),
            shutdown: CancellationToken::new(),
            name,
        });
        group.update_ownership();
        spawn_task(&group.shutdown, group.clone().accept_connections(listener));
        spawn_task(
            &group.shutdown,
            group.clone().refresh_periodically(refresh_interval, report_refresh),
        );
        group
    }

    /// Stops serving, and deletes this member's record.
    pub async fn leave_group(&self) {
        self.shutdown.cancel();
        *self.members.lock() = Members::default();
        let outcome = timeout(LEAVE_TIMEOUT, self.delete_own_record()).await;
        tracing::debug!(?outcome, "left the peer group");
    }

    /// Returns the current owners of all runs.
    pub fn get_ownership(&self) -> Arc<Ownership> {
        self.members.lock().ownership.clone()
    }

    /// Returns the members and the counters.
    pub fn get_status(&self) -> GroupStatus {
        let (members, counters) = (self.members.lock(), &self.counters);
        GroupStatus {
            group: self.name.to_string(),
            address: self.records.own_record.address,
            member_count: 1 + members.present.len(),
            unreachable_count: members.present.values().filter(|m| !m.is_reachable()).count(),
            hits: counters.hits.load(Relaxed),
            misses: counters.misses.load(Relaxed),
            failed_requests: counters.failed_requests.load(Relaxed),
            served_chunks: counters.served_values.load(Relaxed),
            refused_connections: counters.refused_connections.load(Relaxed),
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
        for member in list_present_members(members.listed.values(), self.probe_interval) {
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

/// Runs `task` in the background until it ends or `cancellation` is cancelled.
pub(crate) fn spawn_task(
    cancellation: &CancellationToken,
    task: impl Future<Output = ()> + Send + 'static,
) {
    tokio::spawn(cancellation.clone().run_until_cancelled_owned(task));
}
