//! Host names, with one lookup for all the connections that are opened at about the same time.
//! An address that has failed recently is tried last.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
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
/// How long a failure of an address affects its order.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

/// Clones share the lookups and the failures.
#[derive(Clone, Default)]
pub(super) struct Resolver {
    lookups: Arc<Mutex<HashMap<String, (Instant, Lookup)>>>,
    failure_times: Arc<Mutex<HashMap<IpAddr, Instant>>>,
}

impl Resolver {
    pub async fn resolve_host(self, host: String) -> io::Result<std::vec::IntoIter<SocketAddr>> {
        let lookup = self.join_lookup(host).await;
        let mut addresses = lookup.map_err(|error| match error.raw_os_error() {
            Some(code) => io::Error::from_raw_os_error(code),
            None => io::Error::new(error.kind(), error),
        })?;
        self.order_addresses(&mut addresses);
        Ok(addresses.into_iter())
    }

    pub fn record_failure(&self, address: IpAddr) {
        self.failure_times.lock().insert(address, Instant::now());
    }

    /// Shuffles `addresses`, to spread the connections over the store's servers. Those that have
    /// failed follow the others, with the most recent failure last.
    fn order_addresses(&self, addresses: &mut [SocketAddr]) {
        addresses.shuffle(&mut rand::rng());
        let mut failure_times = self.failure_times.lock();
        failure_times.retain(|_, failed_at| failed_at.elapsed() < FAILURE_LIFETIME);
        addresses.sort_by_key(|address| failure_times.get(&address.ip()).copied());
    }

    fn join_lookup(&self, host: String) -> Lookup {
        let mut lookups = self.lookups.lock();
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

    #[tokio::test(start_paused = true)]
    async fn the_address_with_the_newest_failure_is_last() {
        let resolver = Resolver::default();
        let expected = [1, 2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], 0)));
        for address in &expected[1..] {
            resolver.record_failure(address.ip());
            tokio::time::advance(LOOKUP_LIFETIME).await;
        }
        let mut addresses = expected;
        for _ in 0..20 {
            resolver.order_addresses(&mut addresses);
            assert_eq!(addresses, expected);
        }
    }
}
