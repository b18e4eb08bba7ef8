//! Decides whether `pailfs serve` becomes a daemon, or sends its client to a running one.
//!
//! A daemon listens on an abstract socket, so there is no file that a cleanup could delete or a
//! full disk could refuse, and binding the name elects one daemon among several that start at once.
//!
//! A running daemon is shared only if all of these hold:
//! - It has the same release, arguments, resolved store, principal and source of keys. Its address
//!   hashes them.
//! - This process has read the manifest with its own credentials, and found the same volume id.
//! - It belongs to this user, answers in time, and the store accepts its credentials.

use std::time::Duration;

use anyhow::{Context, Result};
use pailfs_client::protocol::PROTOCOL_VERSION;
use pailfs_client::{DaemonAddress, ErrorKind, check_sharing};
use pailfs_engine::format::Manifest;
use pailfs_socket::bind_socket;
use pailfs_store::AccessIdentity;
use sha2::{Digest, Sha256};
use tokio::net::UnixListener;
use tokio::sync::OnceCell;

/// Clients that cannot use the daemon of one name share the daemon of the next.
const SHARED_NAME_COUNT: u8 = 4;
/// A connection is retried, because a name is also bound just before its daemon listens, and just
/// after it has decided to exit.
const MAX_ATTEMPTS_PER_NAME: usize = 5;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub enum Election {
    /// This process is the daemon.
    Won(DaemonAddress, UnixListener),
    /// A running daemon serves the client.
    Lost(DaemonAddress),
}

/// Returns the addresses of the daemons that have `identity` and `configuration`.
pub fn list_shared_addresses(identity: &AccessIdentity, configuration: &str) -> Vec<DaemonAddress> {
    let release = (env!("CARGO_PKG_VERSION"), PROTOCOL_VERSION);
    let compute_address = |index| {
        // The name is public, so it must not let other users test guesses of a secret key.
        let public_text = format!("{:?}", (release, configuration, &identity.public, index));
        let public_hash = Sha256::digest(public_text);
        let token = Sha256::new_with_prefix(public_hash).chain_update(&identity.secret).finalize();
        DaemonAddress::new(&public_hash[..16], &token)
    };
    (0..SHARED_NAME_COUNT).map(compute_address).collect()
}

/// Binds or joins the first usable one of `shared_addresses`. Otherwise binds a private address.
pub async fn elect_daemon(
    shared_addresses: Vec<DaemonAddress>,
    read_manifest: impl AsyncFn() -> Result<Manifest>,
) -> Result<Election> {
    let manifest = OnceCell::new();
    for address in shared_addresses {
        let mut failure_count = 0;
        while failure_count < MAX_ATTEMPTS_PER_NAME {
            if let Ok(listener) = bind_socket(&address.name) {
                return Ok(Election::Won(address, listener));
            }
            let manifest = manifest.get_or_try_init(|| read_manifest()).await?;
            match check_sharing(&address, manifest.volume_id.0) {
                Ok(false) => tokio::time::sleep(RETRY_INTERVAL).await,
                Ok(true) => {
                    let stored_version = Some(manifest.sync_version.0);
                    return Ok(Election::Lost(DaemonAddress { stored_version, ..address }));
                }
                Err(error) if error.kind == ErrorKind::Disconnected => {
                    failure_count += 1;
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                Err(_) => break,
            }
        }
    }
    let address = DaemonAddress::generate()?;
    let listener = bind_socket(&address.name).context("cannot listen on an abstract socket")?;
    Ok(Election::Won(address, listener))
}
