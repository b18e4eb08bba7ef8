//! A writer that takes the volume over, and then changes and syncs files at random.
//!
//! Writes are short and start near a chunk boundary, so a file has many chunks and few bytes.

use std::convert::Infallible;
use std::time::Duration;

use pailfs_engine::Epoch;
use pailfs_engine::Error::{Corrupt, EpochNotConfirmed, Fenced};
use pailfs_vfs::{Error, Result};
use tokio::time::sleep;

use super::{Context, check_transient_error};
use crate::random::Random;
use crate::session::{ConcurrentSync, Operation, Session};
use crate::world::World;

const NAMES: &[&str] = &["x.duckdb", "x.duckdb", "x.duckdb.wal", "other"];
const HEADER_BYTES: u64 = 12_288;
const BLOCK_BYTES: u64 = 256 << 10;
const MAX_WRITE_BYTES: usize = 1200;
/// A writer answers no read that arrives this long after a takeover.
const FENCING_BOUND: Duration = Duration::from_secs(15);
const CHECKED_BYTES: usize = 2 * MAX_WRITE_BYTES;

fn get_block_offset(index: u64) -> u64 {
    index.checked_sub(1).map_or(0, |index| HEADER_BYTES + index * BLOCK_BYTES)
}

/// Returns the ranges that the workload writes in a file of `size` bytes: each block's start,
/// and the end of the file.
pub(crate) fn list_written_ranges(size: u64) -> Vec<(u64, usize)> {
    let offsets = (0..).map(get_block_offset).take_while(|&offset| offset < size);
    let tail_offset = size.saturating_sub(MAX_WRITE_BYTES as u64);
    offsets.chain([tail_offset]).map(|offset| (offset, CHECKED_BYTES)).collect()
}

fn generate_write(random: &Random, handle: usize, offset: Option<u64>) -> Operation {
    let (length, seed) =
        (1 + random.generate_index(MAX_WRITE_BYTES), random.generate_number(0..1 << 60));
    Operation::Write { handle, offset, length, seed }
}

/// Returns one operation, or the writes of a checkpoint.
fn generate_operations(world: &World) -> Vec<Operation> {
    let (random, block_count) = (world.get_random(), world.settings.block_count);
    let (handle, name) = (random.generate_index(64), random.choose_value(NAMES));
    let offset = get_block_offset(random.generate_number(0..block_count))
        + random.choose_value(&[0, 0, 1, 500]);
    let operation = match random.generate_number(0..100) {
        0..8 => Operation::Open { name },
        8..55 => generate_write(random, handle, Some(offset)),
        55..70 => generate_write(random, handle, None),
        70..77 => {
            let indexes = (0..block_count).filter(|_| random.generate_bool(0.6));
            let write = |index| generate_write(random, handle, Some(get_block_offset(index)));
            return indexes.map(write).collect();
        }
        77..84 => Operation::Read { handle, offset, length: CHECKED_BYTES },
        84..88 => Operation::SetSize { handle, size: offset },
        88..90 => Operation::Rename { name, new_name: random.choose_value(NAMES) },
        90..91 => Operation::Unlink { name },
        91..95 => Operation::Flush { handle },
        _ => Operation::Close { handle },
    };
    vec![operation]
}

/// Returns syncs that start at one instant, or within a round trip of each other.
fn generate_concurrent_syncs(world: &World) -> Vec<ConcurrentSync> {
    let random = world.get_random();
    let generate_sync = |_| {
        let max_delay = random.choose_value(&[Duration::ZERO, world.settings.max_latency]);
        let (handle, operations) = (random.generate_index(64), generate_operations(world));
        let delay =
            if max_delay.is_zero() { max_delay } else { random.generate_duration(max_delay) };
        ConcurrentSync { handle, operations, delay }
    };
    (0..random.generate_number(2..7)).map(generate_sync).collect()
}

/// Returns the writer if it is still open when the scenario stops.
pub(crate) async fn run_writer(context: &Context) -> Option<Session> {
    let (node, world) = (&context.node, context.node.get_world());
    let check_open_error = |error| match error {
        Error::Engine(Fenced(_)) => world.count_event("fenced open"),
        _ => check_transient_error(node, "opening a writer", &error),
    };
    let mut session = Session::open(node).await.map_err(check_open_error).ok()?;
    match run_workload(context, &mut session).await {
        Ok(()) if context.is_running() => session.directory.get_writer().close().await,
        Ok(()) => return Some(session),
        Err(error) => {
            check_writer_error(&session, &error);
            if session.directory.get_writer().check_failure().is_err() {
                let outcome = session.directory.sync_directory().await;
                assert!(outcome.is_err(), "fencing: a sync succeeded after the writer had failed");
            }
        }
    }
    None
}

/// Panics unless a takeover or a fault explains `error`.
pub(crate) fn check_writer_error(session: &Session, error: &Error) {
    let node = &session.node;
    let is_replaced = node.get_world().checker.lock().head.manifest.epoch > session.epoch;
    match error {
        Error::Engine(Fenced(_)) if is_replaced => {}
        // A writer's lease ends with its epoch, or expires.
        Error::Engine(Corrupt { .. }) if is_replaced || node.was_disrupted() => {}
        _ => check_transient_error(node, "a writer's operation", error),
    }
}

/// Waits as a front end does before a read, and panics if a replaced writer may then answer.
async fn check_confirmation(session: &Session) -> Result<()> {
    let world = session.node.get_world();
    let next_epoch = Epoch(session.epoch.0 + 1);
    let replaced_at = world.checker.lock().epoch_start_times.get(&next_epoch).copied();
    let is_overdue = replaced_at.is_some_and(|time| world.get_time() >= time + FENCING_BOUND);
    let outcome = session.directory.get_writer().wait_for_confirmation().await;
    if is_overdue {
        assert!(outcome.is_err(), "fencing: a writer may answer a read long after a takeover");
        world.count_event("read refused after a takeover");
    }
    match outcome {
        Err(EpochNotConfirmed { .. }) if session.node.had_faults() => Ok(()),
        // The sync that follows must fail too, which the checker verifies.
        Err(Fenced(_)) if session.directory.get_writer().check_failure().is_err() => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// Returns when the scenario stops, or to unmount.
async fn run_workload(context: &Context, session: &mut Session) -> Result<()> {
    let (world, random) = (context.node.get_world(), context.node.get_world().get_random());
    let max_sync_interval = Duration::from_millis(random.choose_value(&[300, 2000, 2000, 6000]));
    if random.generate_bool(0.3) {
        session.check_files(list_written_ranges).await?;
    }
    session.apply_operation(&Operation::Open { name: NAMES[0] }).await?;
    while context.is_running() {
        for _ in 0..random.generate_number(0..5) {
            for operation in generate_operations(world) {
                session.apply_operation(&operation).await?;
            }
        }
        // Maintenance and idle publishes run while these writes are unsynced.
        sleep(random.generate_duration(max_sync_interval)).await;
        check_confirmation(session).await?;
        let handle = random.generate_index(64);
        match random.generate_number(0..200) {
            0 => return session.sync_all_files().await,
            1..10 => session.sync_all_files().await?,
            10..60 => session.sync_file(handle, &generate_operations(world)).await?,
            60..100 => session.sync_concurrently(&generate_concurrent_syncs(world)).await?,
            _ => session.sync_file(handle, &[]).await?,
        }
    }
    Ok(())
}

/// Rewrites a write-ahead log and syncs it, with no interval, until an operation fails.
pub(crate) async fn commit_continuously(session: &mut Session) -> Result<Infallible> {
    let world = session.node.get_world().clone();
    session.close_files().await?;
    session.apply_operation(&Operation::Open { name: "x.duckdb.wal" }).await?;
    loop {
        session.apply_operation(&generate_write(world.get_random(), 0, Some(0))).await?;
        session.sync_file(0, &[]).await?;
    }
}
