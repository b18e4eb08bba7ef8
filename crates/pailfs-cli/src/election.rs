//! Decides whether `pailfs serve` becomes a daemon, or sends its client to a running one.
//!
//! A daemon listens on an abstract socket, so there is no file that a cleanup could delete or a
//! full disk could refuse, and binding the name elects one daemon among several that start at once.
//!
//! A running daemon is shared only if all of these hold:
//! - It has the same release, options, bucket, resolved store, principal and source of keys. Its
//!   address hashes them.
//! - This process has read the manifest with its own credentials. The daemon compares the volume id,
//!   and refuses the client if the store refuses its own credentials.
//! - It belongs to this user, and answers in time.

use std::time::Duration;

use anyhow::{Context, Result};
use pailfs_client::opening::StoredVolume;
use pailfs_client::protocol::PROTOCOL_VERSION;
use pailfs_client::{DaemonAddress, ErrorKind, check_daemon};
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
    Won(UnixListener),
    /// A running daemon serves the client, which has read this with its own credentials.
    Lost(Option<StoredVolume>),
}

/// Keeps a daemon's own socket out of the list of volumes that `pailfs status` reads.
fn to_daemon_address(address: DaemonAddress) -> DaemonAddress {
    DaemonAddress { name: format!("daemon-{}", address.name), ..address }
}

/// Returns the indexed addresses of the daemons that have `identity` and `configuration`.
pub fn list_shared_addresses(
    identity: &AccessIdentity,
    configuration: &str,
) -> Vec<(u8, DaemonAddress)> {
    let release = (env!("CARGO_PKG_VERSION"), PROTOCOL_VERSION);
    let compute_address = |index| {
        // The name is public, so it must not let other users test guesses of a secret key.
        let public_text = format!("{:?}", (release, configuration, &identity.public, index));
        let public_hash = Sha256::digest(public_text);
        let token = Sha256::new_with_prefix(public_hash).chain_update(&identity.secret).finalize();
        (index, to_daemon_address(DaemonAddress::new(&public_hash[..16], &token)))
    };
    (0..SHARED_NAME_COUNT).map(compute_address).collect()
}

/// Binds or joins the first usable one of `shared_addresses`. Otherwise binds a private address.
pub async fn elect_daemon(
    shared_addresses: Vec<(u8, DaemonAddress)>,
    prove_access: impl AsyncFn() -> Result<Option<StoredVolume>>,
) -> Result<(u8, DaemonAddress, Election)> {
    let proof = OnceCell::new();
    for (index, address) in shared_addresses {
        let mut failure_count = 0;
        while failure_count < MAX_ATTEMPTS_PER_NAME {
            if let Ok(listener) = bind_socket(&address.name) {
                return Ok((index, address, Election::Won(listener)));
            }
            let stored_volume = *proof.get_or_try_init(|| prove_access()).await?;
            match check_daemon(&address) {
                Ok(false) => tokio::time::sleep(RETRY_INTERVAL).await,
                Ok(true) => return Ok((index, address, Election::Lost(stored_volume))),
                Err(error) if error.kind == ErrorKind::Disconnected => {
                    failure_count += 1;
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
                Err(_) => break,
            }
        }
    }
    let address = to_daemon_address(DaemonAddress::generate()?);
    let listener = bind_socket(&address.name).context("cannot listen on an abstract socket")?;
    Ok((SHARED_NAME_COUNT, address, Election::Won(listener)))
}
