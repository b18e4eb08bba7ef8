//! Finds a published chunk with similar content, by samples at fixed offsets.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ChunkKey;
use crate::format::ContentHash;

/// Excludes headers and write-ahead logs.
pub(crate) const MIN_SAMPLED_BYTES: usize = 64 << 10;
const SAMPLE_COUNT: usize = 64;
const SAMPLE_BYTES: usize = 32;
/// The samples of 14,000 chunks, in 17 MiB.
const GENERATION_SAMPLE_COUNT: usize = 900_000;
const MAX_CANDIDATE_COUNT: usize = 3;

/// For the simulation, whose chunks are short and random: any two chunks of one length count as
/// similar, and a delta of any size is accepted.
pub(crate) static FORCES_DELTAS: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("PAILFS_FORCE_DELTAS").is_some());

type Candidate = Arc<(ChunkKey, ContentHash)>;

/// Returns the hash of each sample of `content` that is not one repeated byte.
pub(crate) fn compute_samples(content: &[u8]) -> Vec<u64> {
    if *FORCES_DELTAS {
        return vec![content.len() as u64];
    }
    if content.len() < MIN_SAMPLED_BYTES {
        return Vec::new();
    }
    let stride = content.len() / SAMPLE_COUNT;
    let offsets = (0..SAMPLE_COUNT).map(|index| index * stride + stride / 2);
    offsets
        .map(|offset| (offset, &content[offset..offset + SAMPLE_BYTES]))
        .filter(|(_, sample)| sample.iter().any(|byte| *byte != sample[0]))
        .map(|(offset, sample)| xxh3_64_with_seed(sample, offset as u64))
        .collect()
}

/// Maps a sample to the last chunk that had it. The older of two generations is dropped.
#[derive(Default)]
pub(crate) struct SimilarityIndex(Mutex<[HashMap<u64, Candidate>; 2]>);

impl SimilarityIndex {
    pub fn record_chunk(&self, key: ChunkKey, hash: ContentHash, samples: &[u64]) {
        let candidate = Arc::new((key, hash));
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= GENERATION_SAMPLE_COUNT {
            *older = std::mem::take(newer);
        }
        newer.extend(samples.iter().map(|&sample| (sample, candidate.clone())));
    }

    /// Returns the chunks that share the most of `samples`, best first. They may be overwritten.
    pub fn find_candidates(&self, samples: &[u64]) -> Vec<(ChunkKey, ContentHash)> {
        let mut match_counts: BTreeMap<_, usize> = BTreeMap::new();
        let [newer, older] = &*self.0.lock();
        for candidate in samples.iter().filter_map(|s| newer.get(s).or_else(|| older.get(s))) {
            *match_counts.entry((candidate.0, candidate.1.0)).or_default() += 1;
        }
        let mut candidates: Vec<_> = match_counts.into_iter().collect();
        candidates.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let best = candidates.into_iter().take(MAX_CANDIDATE_COUNT);
        best.map(|((key, hash), _)| (key, ContentHash(hash))).collect()
    }
}
