//! A batch of lookups agrees with a model of the commits, and takes one round trip.

mod common;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::{Batch, ChunkKey, FileId, Options, Priority, Snapshot, Writer};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

const FILE_COUNT: u64 = 3;
const INDEX_COUNT: u64 = 400;
const ROUND_TRIP: Duration = Duration::from_millis(10);

struct Random(u64);

impl Random {
    fn draw_number(&mut self, limit: u64) -> u64 {
        self.0 += 1;
        xxh3_64(&self.0.to_le_bytes()) % limit
    }

    fn draw_key(&mut self) -> ChunkKey {
        let file_id = FileId(self.draw_number(FILE_COUNT));
        ChunkKey { file_id, index: self.draw_number(INDEX_COUNT) }
    }
}

#[tokio::test(start_paused = true)]
async fn unsorted_and_repeated_keys_have_the_values_of_their_newest_layers() {
    let (backend, mut random) = (Arc::<MemoryBackend>::default(), Random(0));
    // Each table has several pages, and each large layer several tables.
    let options = Options { table_entry_count: 100, max_inline_entries: 20, ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options.clone())).await.unwrap();
    let mut expected_lengths = BTreeMap::new();
    for commit_number in 0..24 {
        let mut batch = Batch::default();
        if random.draw_number(3) == 0 {
            let first = random.draw_key();
            batch.truncations.insert(first.file_id, first.index);
            expected_lengths
                .retain(|key: &ChunkKey, _| key.file_id != first.file_id || *key < first);
        }
        for _ in 0..[600, 1, 15, 60][commit_number % 4] {
            let (key, length) = (random.draw_key(), 1 + random.draw_number(200) as u32);
            let content = vec![1; length as usize].into();
            batch.chunks.insert(key, writer.stage_chunk(key, content).await.unwrap());
            expected_lengths.insert(key, length);
        }
        writer.commit(batch).await.unwrap();

        let volume = backend.connect_with_options(options.clone());
        let snapshot = Snapshot::new_unprotected(&volume, volume.read_manifest().await.unwrap().0);
        *backend.get_delay.lock() = ROUND_TRIP;
        for key_count in [0, 1, 1, 2, 10, 3000, 1, 50] {
            let keys: Vec<ChunkKey> = (0..key_count).map(|_| random.draw_key()).collect();
            let started_at = Instant::now();
            let chunks = snapshot.find_chunks(&keys, Priority::Foreground).await.unwrap();
            assert!(started_at.elapsed() <= ROUND_TRIP, "{commit_number} {key_count}");
            let lengths = chunks.iter().map(|chunk| chunk.map(|chunk| chunk.length));
            let expected = keys.iter().map(|key| expected_lengths.get(key).copied());
            assert_eq!(Vec::from_iter(lengths), Vec::from_iter(expected), "{keys:?}");
        }
        *backend.get_delay.lock() = Duration::ZERO;
    }
    writer.close().await;
}
