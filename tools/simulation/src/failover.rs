//! The run of a seed with standbys: no takeover while the writer is alive, whatever the store and
//! the standbys suffer, and exactly one within a bound after it has closed or died.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::Error::{Fenced, WriterRunning};
use pailfs_engine::{Epoch, check_inactive_version};
use pailfs_store::Platform;
use pailfs_vfs::{Error, Result, WritableDirectory};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::session::{Operation, Session};
use crate::world::{Node, World};

const TAKEOVERS_PER_RUN: usize = 3;
const MAX_FAULT_DURATION: Duration = Duration::from_secs(60);
/// A false takeover that the end of a fault causes has happened by this time after it.
const OBSERVATION_DURATION: Duration = Duration::from_secs(20);
/// From the writer's death, or the end of its close, to its successor's first commit.
const DEATH_BOUND: Duration = Duration::from_secs(10);
const CLOSE_BOUND: Duration = Duration::from_secs(4);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
enum Fault {
    Outage,
    /// Reads succeed, and show no heartbeat.
    WriteOutage,
    Throttling,
    StandbyPause,
    StandbyPartition,
    ClockStep,
}

const FAULTS: [Fault; 6] = [
    Fault::Outage,
    Fault::WriteOutage,
    Fault::Throttling,
    Fault::StandbyPause,
    Fault::StandbyPartition,
    Fault::ClockStep,
];

/// The last writer that has made its first commit.
type CurrentWriter = Arc<Mutex<Option<(Node, Arc<WritableDirectory>)>>>;

struct Cluster {
    world: Arc<World>,
    /// The writer and the standbys.
    nodes: Vec<Node>,
    writer: CurrentWriter,
}

/// Panics if a check fails.
pub(crate) async fn run_failovers(world: Arc<World>) {
    let mut cluster = Cluster { world: world.clone(), nodes: Vec::new(), writer: Arc::default() };
    let random = world.get_random();
    (0..random.generate_number(2..5)).for_each(|_| cluster.start_standby());
    let (mut bound, mut faults) = (CLOSE_BOUND, FAULTS.to_vec());
    for epoch in (1..).map(Epoch).take(TAKEOVERS_PER_RUN) {
        let (node, directory) = cluster.wait_for_writer(bound).await;
        cluster.start_standby();
        sleep(random.generate_duration(OBSERVATION_DURATION) + CLOSE_BOUND).await;
        cluster.check_epoch(epoch, "the start of several standbys");
        // Collection assumes at most one step of the store's clock.
        let fault = faults.remove(random.generate_index(faults.len()));
        sleep(cluster.start_fault(fault, &node) + OBSERVATION_DURATION).await;
        cluster.check_epoch(epoch, &format!("{fault:?}"));
        world.count_event(&format!("no takeover after {fault:?}"));

        let is_killed = random.generate_bool(0.5);
        if !is_killed {
            directory.get_writer().close().await;
        }
        node.connection.process.kill_tasks();
        bound = if is_killed { DEATH_BOUND } else { CLOSE_BOUND };
        world.count_event(if is_killed {
            "failover after a death"
        } else {
            "failover after a close"
        });
    }
    cluster.wait_for_writer(bound).await;
}

impl Cluster {
    fn start_standby(&mut self) {
        let (node, writer) = (self.world.start_node(0.0), self.writer.clone());
        self.nodes.retain(|node| !node.connection.process.is_killed());
        self.nodes.push(node.clone());
        node.connection.process.clone().spawn_task(Box::pin(async move {
            match run_standby(&node, &writer).await {
                // `check_epoch` reports a writer that was fenced.
                Err(Error::Engine(pailfs_engine::Error::Closed | Fenced(_))) => {}
                outcome => outcome.expect("a standby and its writer do not fail"),
            }
        }));
    }

    async fn wait_for_writer(&self, bound: Duration) -> (Node, Arc<WritableDirectory>) {
        let wait = async {
            loop {
                if let Some(writer) = self.writer.lock().take() {
                    return writer;
                }
                sleep(CHECK_INTERVAL).await;
            }
        };
        let writer = timeout(bound, wait).await;
        writer
            .unwrap_or_else(|_| panic!("late takeover: no standby has committed within {bound:?}"))
    }

    fn check_epoch(&self, expected: Epoch, cause: &str) {
        let epoch = self.world.checker.lock().head.manifest.epoch;
        assert_eq!(epoch, expected, "false takeover: a live writer was fenced after {cause}");
    }

    /// Returns the duration of the fault.
    fn start_fault(&self, fault: Fault, writer: &Node) -> Duration {
        let (world, random) = (&self.world, self.world.get_random());
        // A longer fault would fail the writer's sync, which is a death.
        let duration = random
            .generate_duration(MAX_FAULT_DURATION.min(world.settings.options.sync_timeout / 2));
        let ends_at = world.get_time() + duration;
        for node in &self.nodes {
            let (connection, is_standby) = (&node.connection, node.get_id() != writer.get_id());
            match fault {
                Fault::Outage => connection.history.lock().partitioned_until = ends_at,
                Fault::WriteOutage => connection.history.lock().writes_fail_until = ends_at,
                Fault::Throttling => connection.history.lock().throttled_until = ends_at,
                Fault::StandbyPause if is_standby => connection.pause_process(duration),
                Fault::StandbyPartition if is_standby => {
                    connection.history.lock().partitioned_until = ends_at;
                }
                Fault::ClockStep if !is_standby => {
                    world.bucket.lock().clock_offset += duration * 100;
                }
                Fault::ClockStep | Fault::StandbyPause | Fault::StandbyPartition => {}
            }
        }
        duration
    }
}

/// Waits for its turn, commits once, and then either stays idle or keeps committing.
async fn run_standby(node: &Node, current_writer: &CurrentWriter) -> Result<()> {
    let directory = loop {
        let version = node.volume.wait_for_inactive_version().await?;
        let check_version = |manifest: &_| check_inactive_version(manifest, version);
        match WritableDirectory::open_if(&node.volume, check_version).await {
            Err(Error::Engine(WriterRunning(_))) => node.get_world().count_event("lost takeover"),
            directory => break directory?,
        }
    };
    let (mut session, random) = (Session::new(node, directory), node.get_world().get_random());
    session.apply_operation(&Operation::Open { name: "x.duckdb.wal" }).await?;
    let max_interval = Duration::from_secs(random.choose_value(&[1, 10, 10_000]));
    for seed in 0.. {
        let write = Operation::Write { handle: 0, offset: Some(0), length: 100, seed };
        session.apply_operation(&write).await?;
        session.sync_file(0, &[]).await?;
        if seed == 0 {
            *current_writer.lock() = Some((node.clone(), session.directory.clone()));
        }
        sleep(random.generate_duration(max_interval)).await;
    }
    Ok(())
}
