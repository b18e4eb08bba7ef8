//! The options of the shared cache, and its start.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pailfs_engine::{CachePriority, Options, Volume};
use pailfs_peer::record::GroupName;
use pailfs_peer::{GroupConfig, PeerNode};
use pailfs_store::{Store, VolumeUrl};
use pailfs_vfs::SharedCache;
use tokio::runtime::Handle;

use crate::startup::bind_port;

/// With the default lease, a member sends one PUT and one LIST for each volume every 5 minutes.
const REFRESHES_PER_LEASE_DURATION: u32 = 6;

#[derive(Args)]
pub struct PeerArguments {
    /// Share the cache with each volume's other daemons, which connect to this address; port 0
    /// picks a free port. Needs write access to peers/ in the volume
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    peer_address: Option<SocketAddr>,
    /// Share the cache only with the daemons that give this NAME, such as an availability zone
    #[arg(long, value_name = "NAME", default_value = "default", requires = "peer_address")]
    peer_group: GroupName,
}

fn parse_address(text: &str) -> Result<SocketAddr> {
    let address = text.trim().to_socket_addrs().map(|mut addresses| addresses.next());
    let address = address.ok().flatten().context("expected HOST:PORT, such as 10.0.1.5:7400")?;
    ensure!(
        !address.ip().is_unspecified(),
        "it is published to the peers, so it must be an address that the other machines can reach"
    );
    Ok(address)
}

impl PeerArguments {
    pub fn is_enabled(&self) -> bool {
        self.peer_address.is_some()
    }

    /// Listens on `--peer-address`, if it is given, and serves the peers on `runtime`.
    pub async fn start_node(
        &self,
        options: &Options,
        runtime: &Handle,
    ) -> Result<Option<Arc<PeerNode>>> {
        let Some(address) = self.peer_address else { return Ok(None) };
        let context = || format!("cannot listen on --peer-address {address}");
        let listener = bind_port(address).await.with_context(context)?;
        let refresh_interval = options.lease_duration / REFRESHES_PER_LEASE_DURATION;
        let _guard = runtime.enter();
        Ok(Some(PeerNode::start_serving(listener, self.peer_group.clone(), refresh_interval)?))
    }
}

/// Returns the part of the volume at `url` in the group of `node`. `store` must not be that of `volume`,
/// so that a policy that denies access to peers/ does not make the volume count as unreachable.
pub fn create_shared_cache(
    node: Arc<PeerNode>,
    url: &VolumeUrl,
    volume: &Arc<Volume>,
    store: Store,
) -> Arc<SharedCache> {
    let is_owner = volume.count_retainable_chunks(CachePriority::PeerShare) > 0;
    SharedCache::new(volume, GroupConfig { store, node, prefix: url.prefix.clone(), is_owner })
}
