//! Which members own a run, by rendezvous hashing. A member that joins or leaves changes only the
//! owners of the runs that it owns.

use std::cmp::Reverse;
use std::net::SocketAddr;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// How many members own each run.
pub const COPY_COUNT: usize = 2;

/// The owners of all runs, as one member sees them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Ownership {
    /// The other owners, each with the seed of its scores.
    others: Vec<(SocketAddr, u64)>,
    /// `None` if this member owns nothing.
    own_seed: Option<u64>,
}

fn compute_seed(address: SocketAddr) -> u64 {
    xxh3_64(address.to_string().as_bytes())
}

fn compute_score(seed: u64, run_id: u128) -> u64 {
    xxh3_64_with_seed(&run_id.to_le_bytes(), seed)
}

impl Ownership {
    pub(crate) fn new(
        own_address: Option<SocketAddr>,
        other_addresses: impl IntoIterator<Item = SocketAddr>,
    ) -> Self {
        let others = other_addresses.into_iter().map(|address| (address, compute_seed(address)));
        Self { others: others.collect(), own_seed: own_address.map(compute_seed) }
    }

    /// Returns which copy of the run this member keeps, from 0, or `None` if it is not an owner.
    pub fn find_own_copy(&self, run_id: u128) -> Option<usize> {
        let own_score = compute_score(self.own_seed?, run_id);
        let higher =
            self.others.iter().filter(|(_, seed)| compute_score(*seed, run_id) > own_score);
        Some(higher.take(COPY_COUNT).count()).filter(|&rank| rank < COPY_COUNT)
    }

    /// Returns the other members, starting with the owners of the run. The next ones take over when
    /// an owner leaves, and were the owners before one joined.
    pub(crate) fn rank_others(&self, run_id: u128) -> impl Iterator<Item = SocketAddr> + use<> {
        let mut others = self.others.clone();
        others.sort_by_cached_key(|(_, seed)| Reverse(compute_score(*seed, run_id)));
        others.into_iter().map(|(address, _)| address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN_COUNT: u128 = 6000;

    fn list_addresses(count: u16) -> Vec<SocketAddr> {
        (0..count).map(|index| ([127, 0, 0, 1], 7000 + index).into()).collect()
    }

    fn list_views(addresses: &[SocketAddr]) -> Vec<Ownership> {
        let create_view = |&own: &SocketAddr| {
            Ownership::new(Some(own), addresses.iter().copied().filter(|&other| other != own))
        };
        addresses.iter().map(create_view).collect()
    }

    #[test]
    fn a_reader_asks_exactly_the_members_that_keep_the_copies() {
        let addresses = list_addresses(60);
        let (views, reader) = (list_views(&addresses), Ownership::new(None, addresses.clone()));
        let mut run_counts = [0; 60];
        for run_id in 0..RUN_COUNT {
            let asked: Vec<_> = reader.rank_others(run_id).take(COPY_COUNT).collect();
            for (index, view) in views.iter().enumerate() {
                let expected = asked.iter().position(|&address| address == addresses[index]);
                assert_eq!(view.find_own_copy(run_id), expected);
                run_counts[index] += u32::from(expected.is_some());
            }
            assert_eq!(reader.find_own_copy(run_id), None);
        }
        assert!(run_counts.iter().all(|count| (150..250).contains(count)), "{run_counts:?}");
    }

    #[test]
    fn a_member_keeps_its_runs_when_another_leaves() {
        let (before, after) = (list_views(&list_addresses(10)), list_views(&list_addresses(9)));
        for (before, after) in before.iter().zip(&after) {
            let mut owned = (0..RUN_COUNT).filter(|&id| before.find_own_copy(id).is_some());
            assert!(owned.all(|run_id| after.find_own_copy(run_id).is_some()));
        }
    }
}
