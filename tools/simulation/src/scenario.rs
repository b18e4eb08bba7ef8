//! One seeded run: a period of random processes and faults, followed by recovery without faults.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pailfs_store::Platform;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::actors::{Context, leaseless, operator, reader, writer};
use crate::damage::run_damage_scenario;
use crate::failover::run_failovers;
use crate::network::Fault;
use crate::recovery::check_recovery;
use crate::session::Session;
use crate::world::{Node, Report, World};

/// The seeds that end with this digit run standbys instead.
const FAILOVER_SEED_DIGIT: u64 = 5;
const LEASE_DURATIONS_PER_RUN: u32 = 3;
/// The seeds that end with this digit recover from damage instead.
const DAMAGE_SEED_DIGIT: u64 = 3;
const MAX_ACTION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_READER_COUNT: usize = 3;
/// Every process must end within this time after the last fault. It exceeds all sleeps of actors.
const STOP_TIMEOUT: Duration = Duration::from_secs(150);

/// The probability of each fault for one request, before the run's intensity scales it.
pub(crate) const FAULT_PROBABILITIES: [(Fault, f64); 11] = [
    (Fault::Throttling, 0.03),
    (Fault::Conflict, 0.05),
    (Fault::LostRequest, 0.01),
    (Fault::LostReply, 0.02),
    (Fault::ErrorReply, 0.02),
    (Fault::LateRequest, 0.01),
    (Fault::LateReply, 0.01),
    (Fault::Duplicate, 0.02),
    (Fault::PauseAfterSend, 0.001),
    (Fault::PauseBeforeSend, 0.001),
    (Fault::Crash, 0.001),
];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Role {
    Writer,
    Reader,
    Collector,
    SnapshotCreator,
    SnapshotDeleter,
    SnapshotReader,
    HistoryReader,
    SettingsChanger,
    LeaselessReader,
}

#[derive(Debug, Clone, Copy)]
enum Action {
    Start(Role),
    Kill,
    Pause,
    Partition,
    Throttle,
}

struct Scenario {
    world: Arc<World>,
    nodes: Vec<(Role, Node)>,
    should_stop: Arc<AtomicBool>,
    open_sessions: mpsc::UnboundedSender<Session>,
}

/// Runs the simulation of `seed`, and panics if a check fails.
pub fn run_simulation(seed: u64, prints_trace: bool) -> Report {
    if seed % 10 == FAILOVER_SEED_DIGIT {
        return World::run_main(seed, prints_trace, run_failovers);
    }
    World::run_main(seed, prints_trace, async |world| {
        if seed % 10 == DAMAGE_SEED_DIGIT {
            return run_damage_scenario(&world).await.expect("no operation fails without faults");
        }
        let (open_sessions, mut receiver) = mpsc::unbounded_channel();
        let should_stop = Arc::default();
        let scenario =
            Scenario { world: world.clone(), nodes: Vec::new(), should_stop, open_sessions };
        scenario.inject_faults().await;
        let mut sessions = Vec::new();
        let stopped = timeout(STOP_TIMEOUT, async {
            while let Some(session) = receiver.recv().await {
                sessions.push(session);
            }
        });
        stopped.await.expect("progress: every process ends after the faults have ended");
        check_recovery(&world, sessions).await.expect("no operation fails without faults");
    })
}

impl Scenario {
    /// Returns when the last fault has ended.
    async fn inject_faults(mut self) {
        let world = self.world.clone();
        let random = world.get_random();
        // Each run omits some kinds of fault, so that frequent ones do not mask the others.
        let intensity = random.choose_value(&[0.0, 0.3, 1.0, 3.0]);
        let faults = FAULT_PROBABILITIES.into_iter().filter(|_| random.generate_bool(0.5));
        *world.fault_probabilities.lock() = faults.map(|(f, p)| (f, p * intensity)).collect();
        let mut actions = vec![Action::Start(Role::Reader), Action::Start(Role::Collector)];
        for (action, max_weight) in [
            (Action::Start(Role::Writer), 3),
            (Action::Start(Role::Reader), 6),
            (Action::Start(Role::Collector), 8),
            (Action::Start(Role::SnapshotCreator), 3),
            (Action::Start(Role::SnapshotDeleter), 2),
            (Action::Start(Role::SnapshotReader), 1),
            (Action::Start(Role::HistoryReader), 3),
            (Action::Start(Role::SettingsChanger), 2),
            (Action::Start(Role::LeaselessReader), 3),
            (Action::Kill, 2),
            (Action::Pause, 3),
            (Action::Partition, 2),
            (Action::Throttle, 1),
        ] {
            actions.extend(vec![action; random.generate_index(max_weight + 1)]);
        }

        let lease_duration = world.settings.options.lease_duration;
        let run_duration = lease_duration * LEASE_DURATIONS_PER_RUN;
        // The store's clock steps in half of the runs, and then repeatedly.
        let mut clock_step_at = random.generate_duration(run_duration * 2);
        let mut max_clock_offset = world.bucket.lock().clock_offset;
        while world.get_time() < run_duration {
            if clock_step_at <= world.get_time() {
                max_clock_offset = max_clock_offset.max(self.step_clock(lease_duration * 6));
                clock_step_at += random.generate_duration(lease_duration);
            }
            self.nodes.retain(|(_, node)| !node.connection.process.is_killed());
            if self.count_nodes(Role::Writer) == 0 {
                self.start_process(Role::Writer);
            }
            self.apply_action(random.choose_value(&actions));
            sleep(random.generate_duration(MAX_ACTION_INTERVAL)).await;
        }
        // A backward step can delay an expiry until the clock is corrected.
        world.bucket.lock().clock_offset = max_clock_offset;
        world.fault_probabilities.lock().clear();
        for (_, node) in &self.nodes {
            node.connection.history.lock().requests_until_pause = None;
        }
        self.should_stop.store(true, Relaxed);
        let faults_end_at = *world.faults_end_at.lock();
        sleep(faults_end_at.saturating_sub(world.get_time()) + world.settings.max_latency * 2)
            .await;
    }

    /// Steps the store's clock by up to `max_step`, and returns its new offset.
    fn step_clock(&self, max_step: Duration) -> Duration {
        let (world, random) = (&self.world, self.world.get_random());
        let (offset, step) = (world.bucket.lock().clock_offset, random.generate_duration(max_step));
        let (offset, event) = match random.generate_bool(0.25) {
            true => (offset.saturating_sub(step), "backward step of the store's clock"),
            false => (offset + step, "step of the store's clock"),
        };
        world.bucket.lock().clock_offset = offset;
        world.count_event(event);
        offset
    }

    fn count_nodes(&self, role: Role) -> usize {
        self.nodes.iter().filter(|node| node.0 == role).count()
    }

    fn apply_action(&mut self, action: Action) {
        let world = &self.world;
        let node = &self.nodes[world.get_random().generate_index(self.nodes.len())].1;
        let (connection, duration) = (&node.connection, world.generate_fault_duration());
        match action {
            Action::Start(Role::Reader) if self.count_nodes(Role::Reader) >= MAX_READER_COUNT => {
                return;
            }
            Action::Start(role) => return self.start_process(role),
            Action::Kill => connection.process.kill_tasks(),
            Action::Pause => connection.pause_process(duration),
            Action::Partition | Action::Throttle => {
                let mut history = connection.history.lock();
                history.was_disrupted = true;
                *match action {
                    Action::Partition => &mut history.partitioned_until,
                    _ => &mut history.throttled_until,
                } = world.get_time() + duration;
                world.extend_fault_period(duration);
            }
        }
        world.trace_request(node.get_id(), "FAULT", &format!("{action:?} for {duration:?}"), true);
        world.count_event(&format!("process fault: {action:?}"));
    }

    fn start_process(&mut self, role: Role) {
        // A short-lived process sends few requests, and each of its steps should meet a fault.
        let fault_factors: &[f64] = match role {
            Role::Writer => &[1.0],
            Role::Reader | Role::LeaselessReader => &[0.0, 1.0, 1.0, 10.0],
            _ => &[1.0, 30.0],
        };
        let node = self.world.start_node(self.world.get_random().choose_value(fault_factors));
        // The races of opening a reader, a collection and a named snapshot need one long pause
        // at one particular step.
        let random = self.world.get_random();
        if role != Role::Writer && random.generate_bool(0.5) {
            let request_count = if role == Role::Collector { 12 } else { 6 };
            let request_index = random.generate_number(0..request_count);
            node.connection.history.lock().requests_until_pause = Some(request_index);
        }
        self.world.trace_request(node.get_id(), "START", &format!("{role:?}"), true);
        let (should_stop, open_sessions) = (self.should_stop.clone(), self.open_sessions.clone());
        let context = Context { node: node.clone(), should_stop, open_sessions };
        node.connection.process.spawn_task(Box::pin(async move {
            match role {
                Role::Writer => {
                    if let Some(session) = writer::run_writer(&context).await {
                        return drop(context.open_sessions.send(session));
                    }
                }
                Role::Reader => reader::run_reader(&context).await,
                Role::LeaselessReader => leaseless::run_reader(&context).await,
                Role::SettingsChanger => leaseless::change_settings(&context.node).await,
                Role::Collector => operator::collect_garbage(&context.node).await,
                Role::SnapshotCreator => operator::create_snapshot(&context.node).await,
                Role::SnapshotDeleter => operator::delete_snapshot(&context.node).await,
                Role::SnapshotReader => operator::read_snapshot(&context.node).await,
                Role::HistoryReader => operator::read_history(&context.node).await,
            }
            context.node.connection.process.kill_tasks();
        }));
        self.nodes.push((role, node));
    }
}
