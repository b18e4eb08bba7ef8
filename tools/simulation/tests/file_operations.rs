//! Compares random file operations, syncs, crashes and reader snapshots with an in-memory model.

use std::time::Duration;

use pailfs_simulation::{Operation, Step, run_script};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

const NAMES: &[&str] = &["x.duckdb", "x.duckdb.wal", "x.duckdb.wal.checkpoint", "other"];
const HEADER_BYTES: u64 = 12_288;
const BLOCK_SIZES: &[u64] = &[16 << 10, 32 << 10, 256 << 10];

/// Offsets on, next to and far from the chunk boundaries of every grid.
fn generate_offset() -> impl Strategy<Value = u64> {
    let boundary = (select(BLOCK_SIZES), 0..4_u64, select(&[0, 0, 0, -1, 1, 700][..])).prop_map(
        |(size, index, shift)| (HEADER_BYTES + size * index).saturating_add_signed(shift),
    );
    prop_oneof![1 => Just(0), 1 => 0..HEADER_BYTES, 4 => boundary, 1 => 0..600_000_u64]
}

fn generate_length() -> impl Strategy<Value = usize> {
    let block = select(BLOCK_SIZES).prop_map(|size| size as usize);
    prop_oneof![1 => 0..2_usize, 4 => 1..3000_usize, 3 => block, 1 => 1..300_000_usize]
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let (handle, name) = (0..8_usize, select(NAMES));
    let offset = proptest::option::weighted(0.75, generate_offset());
    let block_size = select(&[16 << 10, 32 << 10, 256 << 10, 0x9e37_79b9_7f4a_u64][..]);
    prop_oneof![
        3 => name.clone().prop_map(|name| Operation::Open { name }),
        10 => (handle.clone(), offset, generate_length(), any::<u64>()).prop_map(
            |(handle, offset, length, seed)| Operation::Write { handle, offset, length, seed }
        ),
        1 => (handle.clone(), block_size)
            .prop_map(|(handle, block_size)| Operation::WriteHeader { handle, block_size }),
        4 => (handle.clone(), generate_offset(), generate_length())
            .prop_map(|(handle, offset, length)| Operation::Read { handle, offset, length }),
        4 => (handle.clone(), generate_offset())
            .prop_map(|(handle, size)| Operation::SetSize { handle, size }),
        1 => (name.clone(), name.clone())
            .prop_map(|(name, new_name)| Operation::Rename { name, new_name }),
        1 => name.prop_map(|name| Operation::Unlink { name }),
        1 => handle.clone().prop_map(|handle| Operation::Flush { handle }),
        1 => handle.prop_map(|handle| Operation::Close { handle }),
    ]
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        40 => generate_operation().prop_map(Step::Apply),
        8 => (0..8_usize, vec(generate_operation(), 0..3))
            .prop_map(|(handle, operations)| Step::Sync(handle, operations)),
        1 => Just(Step::SyncAllFiles),
        2 => Just(Step::RunMaintenance),
        1 => (0..5000_u64).prop_map(|milliseconds| Step::Sleep(Duration::from_millis(milliseconds))),
        1 => Just(Step::Crash),
        2 => Just(Step::AdvanceReader),
    ]
}

/// The checker limits the size of every manifest that lands.
#[test]
fn manifest_size_is_bounded_over_many_commits() {
    let mut steps = vec![Step::Apply(Operation::Open { name: "x.duckdb.wal" })];
    for seed in 0..2000 {
        let offset = Some(HEADER_BYTES + seed % 20 * (32 << 10));
        steps.push(Step::Apply(Operation::Write { handle: 0, offset, length: 100, seed }));
        steps.push(Step::Sync(0, Vec::new()));
    }
    for seed in 0..4 {
        assert_eq!(run_script(seed, &steps).coverage["sync"], 2000);
    }
}

proptest! {
    // PROPTEST_CASES sets the number of cases.
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn file_operations_match_the_model(seed in any::<u64>(), steps in vec(generate_step(), 1..150)) {
        run_script(seed, &steps);
    }
}
