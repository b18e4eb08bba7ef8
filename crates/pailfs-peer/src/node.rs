//! What all volumes of a daemon share: the port, the certificate, and one link to each other daemon.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::PeerGroup;
use crate::fetch::RequestLimits;
use crate::link::Link;
use crate::member::Member;
use crate::protocol::VolumeTag;
use crate::record::{GroupName, MemberRecord};
use crate::tls::{Fingerprint, Identity};

const PROBES_PER_REFRESH: u32 = 60;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(5);

/// Includes the address, so that a wrong record in one volume does not redirect another's requests.
type LinkKey = (Fingerprint, SocketAddr);

/// A link, and the members that use it, in the order of their next probes.
struct LinkEntry {
    link: Arc<Link>,
    members: VecDeque<Weak<Member>>,
}

/// A daemon's endpoint for its peers. Each volume [joins](PeerGroup::join_group) by itself.
pub struct PeerNode {
    pub(crate) identity: Identity,
    pub(crate) address: SocketAddr,
    pub(crate) group_name: GroupName,
    pub(crate) refresh_interval: Duration,
    pub(crate) probe_interval: Duration,
    pub(crate) limits: RequestLimits,
    pub(crate) refused_connections: AtomicU64,
    shutdown: CancellationToken,
    groups: Mutex<HashMap<VolumeTag, Arc<PeerGroup>>>,
    links: Mutex<BTreeMap<LinkKey, LinkEntry>>,
}

fn upgrade_member(member: &Weak<Member>) -> Option<Arc<Member>> {
    member.upgrade().filter(|member| !member.removal.is_cancelled())
}

impl PeerNode {
    /// Serves `listener` until [`Self::stop_serving`]. Each volume rewrites its record and lists the
    /// others once in `refresh_interval`.
    pub fn start_serving(
        listener: TcpListener,
        group_name: GroupName,
        refresh_interval: Duration,
    ) -> io::Result<Arc<Self>> {
        let node = Arc::new(Self {
            identity: Identity::generate(),
            address: listener.local_addr()?,
            group_name,
            refresh_interval,
            probe_interval: (refresh_interval / PROBES_PER_REFRESH)
                .clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL),
            limits: RequestLimits::default(),
            refused_connections: AtomicU64::default(),
            shutdown: CancellationToken::new(),
            groups: Mutex::default(),
            links: Mutex::default(),
        });
        node.spawn_task(node.clone().accept_connections(listener));
        Ok(node)
    }

    /// Frees the port, and closes all connections.
    pub fn stop_serving(&self) {
        self.shutdown.cancel();
    }

    /// Runs `task` in the background until it ends or the node stops.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }

    /// Returns false if the node already has a group for that volume.
    pub(crate) fn insert_group(&self, group: &Arc<PeerGroup>) -> bool {
        match self.groups.lock().entry(group.volume_tag.clone()) {
            Entry::Occupied(_) => return false,
            Entry::Vacant(entry) => entry.insert(group.clone()),
        };
        true
    }

    pub(crate) fn remove_group(&self, volume_tag: &VolumeTag) {
        self.groups.lock().remove(volume_tag);
    }

    pub(crate) fn get_group(&self, volume_tag: &VolumeTag) -> Option<Arc<PeerGroup>> {
        self.groups.lock().get(volume_tag).cloned()
    }

    /// Returns the node's group, if it has exactly one.
    pub(crate) fn get_only_group(&self) -> Option<Arc<PeerGroup>> {
        let groups = self.groups.lock();
        groups.values().next().filter(|_| groups.len() == 1).cloned()
    }

    /// Returns a group in which the daemon with `fingerprint` is a member.
    pub(crate) fn find_common_group(&self, fingerprint: Fingerprint) -> Option<Arc<PeerGroup>> {
        let (links, first_address) = (self.links.lock(), (Ipv4Addr::UNSPECIFIED, 0).into());
        (links.range((fingerprint, first_address)..))
            .take_while(|(key, _)| key.0 == fingerprint)
            .flat_map(|(_, entry)| &entry.members)
            .find_map(|member| upgrade_member(member)?.group.upgrade())
    }

    /// Creates a member of `group`, on the link that the other groups have to the same daemon.
    pub(crate) fn create_member(
        self: &Arc<Self>,
        group: &Arc<PeerGroup>,
        fingerprint: Fingerprint,
        record: MemberRecord,
    ) -> Arc<Member> {
        let (mut links, key) = (self.links.lock(), (fingerprint, record.address));
        let entry = links.entry(key).or_insert_with(|| {
            let link = Arc::new(Link::new(&self.identity, fingerprint, record.address));
            self.spawn_task(self.clone().probe_periodically(key, link.clone()));
            LinkEntry { link, members: VecDeque::new() }
        });
        let member = Arc::new(Member::new(group, record, entry.link.clone()));
        entry.members.push_back(Arc::downgrade(&member));
        member
    }

    /// Probes `link` for one member after another, until it has none. The probes also keep a
    /// connection open, so that a cache miss does not wait for a handshake.
    async fn probe_periodically(self: Arc<Self>, key: LinkKey, link: Arc<Link>) {
        loop {
            link.wait_for_next_probe(self.probe_interval).await;
            let Some(member) = self.select_probed_member(key) else { return };
            if !link.has_running_probe() {
                member.send_probe().await;
            }
        }
    }

    /// Removes the link with `key` if it has no member left.
    fn select_probed_member(&self, key: LinkKey) -> Option<Arc<Member>> {
        let mut links = self.links.lock();
        let members = &mut links.get_mut(&key)?.members;
        members.retain(|member| upgrade_member(member).is_some());
        members.rotate_left(members.len().min(1));
        let member = members.iter().find_map(upgrade_member);
        if member.is_none() {
            links.remove(&key);
        }
        member
    }
}
