//! The run of a seed in which a fenced writer resumes, and stores its head as a restore point.
//!
//! Its successor has deleted that version's objects. No older restore point has been deleted, so the
//! summary's deleted ranges do not include the version, and only the writer's own check prevents a
//! restore point that lacks objects. Random runs rarely reach this state.

use std::sync::Arc;
use std::time::Duration;

use pailfs_vfs::Result;
use tokio::time::sleep;

use crate::session::{Operation, Session};
use crate::world::{Report, World};

/// Exceeds the lifetime of a lease plus the retention, for every seed.
const EXPIRY_DURATION: Duration = Duration::from_secs(120);

/// Runs the late restore point of `seed`, and panics if a check fails.
pub fn run_late_restore_point(seed: u64) -> Report {
    World::run_main(seed, false, async |world| {
        resume_fenced_writer(&world).await.expect("no operation fails without faults");
    })
}

async fn overwrite_file(world: &Arc<World>, seed: u64) -> Result<Session> {
    let mut session = Session::open(&world.start_node(0.0)).await?;
    session.apply_operation(&Operation::Open { name: "data" }).await?;
    let write = Operation::Write { handle: 0, offset: Some(0), length: 20_000, seed };
    session.apply_operation(&write).await?;
    session.sync_file(0, &[]).await?;
    Ok(session)
}

async fn resume_fenced_writer(world: &Arc<World>) -> Result<()> {
    let fenced = overwrite_file(world, 1).await?;
    // This attempt lists the history and fails. The next one does not list it again.
    fenced.node.connection.history.lock().writes_fail_until = world.get_time() + EXPIRY_DURATION;
    drop(fenced.directory.get_writer().store_restore_point().await);
    // Its background tasks stay paused, so that none notices the takeover before the call below.
    fenced.node.connection.pause_process(EXPIRY_DURATION * 2);
    let _successor = overwrite_file(world, 3).await?;
    sleep(EXPIRY_DURATION).await;
    let outcome = fenced.directory.get_writer().store_restore_point().await;
    if matches!(outcome, Err(pailfs_engine::Error::Fenced(_))) {
        world.count_event("restore point refused to a fenced writer");
    }
    Ok(())
}
