//! Opens a disk cache on arbitrary index records, most of them with a valid checksum.
#![no_main]

use std::fs;
use std::path::Path;

use bytes::Bytes;
use pailfs_engine::{CacheOwner, DiskCache};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const CAPACITY_BYTES: u64 = 4 << 20;
const SLOT_SIZES: [u32; 2] = [32 << 10, 256 << 10];
const KEY_COUNT: u8 = 8;

/// The key, the value length, and bits to flip in the checksum.
type Record = (u8, u32, Option<u32>);
/// The records of a slab, and the lengths of its data files.
type Slab = (Vec<Record>, [u32; 4]);

fn write_slab(directory: &Path, slot_bytes: u32, (records, file_lengths): &Slab) {
    let mut index = Vec::new();
    for (slot_number, (key, length, flipped_bits)) in (0..).zip(records) {
        let key_hash = xxh3_64(&u128::from(key % KEY_COUNT).to_le_bytes());
        let fields = [&key_hash.to_le_bytes()[..], &[0; 8], &length.to_le_bytes()].concat();
        let checksum = xxh3_64_with_seed(&fields, slot_number) as u32 ^ flipped_bits.unwrap_or(0);
        index.extend(fields.into_iter().chain(checksum.to_le_bytes()));
    }
    fs::write(directory.join(format!("{slot_bytes}.index")), index).unwrap();
    for (stripe, &length) in file_lengths.iter().enumerate() {
        let file = fs::File::create(directory.join(format!("{slot_bytes}.data{stripe}")));
        file.unwrap().set_len(length.into()).unwrap();
    }
}

async fn open_cache(directory: &Path) -> DiskCache {
    let owner = CacheOwner { volume: "volume".into(), bucket: None, role: "reader" };
    DiskCache::open(directory, owner, CAPACITY_BYTES).await.unwrap()
}

/// The caller verifies values, so a wrong one is allowed until it has been replaced.
async fn check_cache(directory: &Path) {
    let cache = open_cache(directory).await;
    for key in 0..u128::from(KEY_COUNT) {
        let found = cache.get(key).await;
        assert!(found.is_none_or(|value| value.len() <= SLOT_SIZES[1] as usize));
        let expected = Bytes::from(vec![key as u8; 10_000 * (key as usize + 1)]);
        cache.remove(key);
        cache.run_maintenance().await;
        cache.insert(key, expected.clone()).await;
        assert!(cache.get(key).await.is_none_or(|value| value == expected));
    }
    cache.close().await;
}

libfuzzer_sys::fuzz_target!(|slabs: [Slab; 2]| {
    let directory = tempfile::tempdir().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async { open_cache(directory.path()).await.close().await });
    let subdirectory = directory.path().read_dir().unwrap().next().unwrap().unwrap().path();
    for (slot_bytes, slab) in SLOT_SIZES.into_iter().zip(&slabs) {
        write_slab(&subdirectory, slot_bytes, slab);
    }
    runtime.block_on(check_cache(directory.path()));
});
