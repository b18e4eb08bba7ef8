//! The connections whose clients have not yet proved that they are members.
//!
//! At the limit, a new connection replaces an old one instead of waiting for it. A member needs
//! milliseconds for its handshake, so idle connections cannot keep it out.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use tokio_util::sync::CancellationToken;

const MAX_PENDING_COUNT: usize = 256;

/// The source and the token of each connection, oldest first. A token is cancelled when its
/// admission has ended, or must end.
#[derive(Default)]
pub(crate) struct PendingConnections(VecDeque<(IpAddr, CancellationToken)>);

impl PendingConnections {
    /// Adds a connection from `source`, and returns its token. At the limit, cancels the oldest
    /// connection of the source that has the most.
    pub fn add_connection(&mut self, source: IpAddr) -> CancellationToken {
        self.0.retain(|(_, token)| !token.is_cancelled());
        if self.0.len() >= MAX_PENDING_COUNT {
            let mut counts = HashMap::<IpAddr, usize>::new();
            self.0.iter().for_each(|(source, _)| *counts.entry(*source).or_default() += 1);
            let oldest = self.0.iter().rev().max_by_key(|(source, _)| counts[source]);
            oldest.inspect(|(_, token)| token.cancel());
        }
        let token = CancellationToken::new();
        self.0.push_back((source, token.clone()));
        token
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_with_many_connections_replaces_only_its_own() {
        let mut pending = PendingConnections::default();
        let member = pending.add_connection([127, 0, 0, 2].into());
        let others: Vec<_> =
            (0..1000).map(|_| pending.add_connection([127, 0, 0, 3].into())).collect();
        assert!(!member.is_cancelled());
        let (closed, open) = others.split_at(1000 - (MAX_PENDING_COUNT - 1));
        assert!(closed.iter().all(CancellationToken::is_cancelled));
        assert!(!open.iter().any(CancellationToken::is_cancelled));
    }
}
