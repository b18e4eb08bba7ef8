//! Host names, with one lookup for all the connections that are opened at about the same time.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::Instant;

/// A cold scan opens hundreds of connections, and EC2 drops DNS packets above 1,024 a second.
/// S3's records live for 5 s.
const LOOKUP_LIFETIME: Duration = Duration::from_secs(2);

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

/// Clones share the lookups.
#[derive(Clone, Default)]
pub(super) struct Resolver(Arc<Mutex<HashMap<String, (Instant, Lookup)>>>);

impl Resolver {
    /// Shuffles the addresses, to spread the connections over the store's servers.
    pub async fn resolve_host(self, host: String) -> io::Result<std::vec::IntoIter<SocketAddr>> {
        let lookup = self.join_lookup(host).await;
        let mut addresses = lookup.map_err(|error| io::Error::new(error.kind(), error))?;
        addresses.shuffle(&mut rand::rng());
        Ok(addresses.into_iter())
    }

    fn join_lookup(&self, host: String) -> Lookup {
        let mut lookups = self.0.lock();
        lookups.retain(|_, (started_at, _)| started_at.elapsed() < LOOKUP_LIFETIME);
        let (_, lookup) = lookups.entry(host.clone()).or_insert_with(|| {
            let lookup = async { Ok(tokio::net::lookup_host((host, 0)).await?.collect()) };
            (Instant::now(), lookup.boxed().shared())
        });
        lookup.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_share_a_lookup_until_it_expires() {
        let resolver = Resolver::default();
        let first = resolver.join_lookup("a.invalid".into());
        assert!(first.ptr_eq(&resolver.join_lookup("a.invalid".into())));
        assert!(!first.ptr_eq(&resolver.join_lookup("b.invalid".into())));
        tokio::time::advance(LOOKUP_LIFETIME).await;
        assert!(!first.ptr_eq(&resolver.join_lookup("a.invalid".into())));
    }
}
