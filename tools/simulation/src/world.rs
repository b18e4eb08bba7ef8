//! The state of one run: the settings drawn from its seed, the bucket and the checker.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::format::Format;
use pailfs_engine::{Options, Version, Volume};
use pailfs_store::Store;
use parking_lot::Mutex;

use crate::bucket::Bucket;
use crate::checker::Checker;
use crate::network::{Connection, Fault};
use crate::random::Random;
use crate::scheduler::Scheduler;

/// From this seed on, unused volumes become dormant.
pub const FIRST_DORMANCY_SEED: u64 = 1 << 32;

/// The number of versions that some writers skip at their takeover.
pub(crate) const VERSION_OFFSET: u64 = 1000;

/// How often each event of interest has occurred.
pub type Coverage = BTreeMap<String, u64>;

/// The result of a run in which every check passed.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of the time, sender, key and outcome of every request that landed.
    pub trace_hash: u64,
    /// The code paths and faults that the run reached.
    pub coverage: Coverage,
}

#[derive(Debug, Clone)]
pub(crate) struct Settings {
    pub options: Options,
    /// The limit on the latency in one direction, without faults.
    pub max_latency: Duration,
    /// How far a latency can be below `max_latency`.
    pub max_jitter: Duration,
    pub max_page_size: usize,
    /// The number of blocks of a file that writers use.
    pub block_count: u64,
}

impl Settings {
    fn generate(random: &Random) -> Self {
        let choose_seconds = |values: &[u64]| Duration::from_secs(random.choose_value(values));
        let options = Options {
            memory_limit: random.choose_value(&[0, 8 << 10, 64 << 10, 16 << 20]),
            sync_timeout: choose_seconds(&[20, 300]),
            lease_duration: choose_seconds(&[12, 15, 21]),
            maintenance_interval: choose_seconds(&[2, 4, 6]),
            poll_interval: choose_seconds(&[1, 2]),
            log_object_bytes: random.choose_value(&[512, 4 << 10, 32 << 10, 8 << 20]),
            max_inline_bytes: random.choose_value(&[0, 2 << 10, 16 << 10, 16 << 10]),
            max_inline_entries: random.choose_value(&[0, 2, 8, 32]),
            table_entry_count: random.choose_value(&[4, 16, 100]),
            new_volume_retention: Some(choose_seconds(&[0, 0, 3, 15])),
            new_volume_format: random.choose_value(&[
                Format::V1,
                Format::V2,
                Format::V3,
                Format::V3,
            ]),
            ..Options::default()
        };
        let max_latency = Duration::from_millis(random.choose_value(&[20, 75]));
        let max_jitter = max_latency * random.choose_value(&[1, 7, 7]) / 10;
        let max_page_size = random.choose_value(&[12, 60, 1000]);
        Self {
            options,
            max_latency,
            max_jitter,
            max_page_size,
            block_count: random.choose_value(&[4, 10, 24]),
        }
    }
}

/// One simulated bucket, and the processes that use it.
pub struct World {
    pub(crate) scheduler: Arc<Scheduler>,
    pub(crate) settings: Settings,
    pub(crate) bucket: Mutex<Bucket>,
    pub(crate) checker: Mutex<Checker>,
    /// The probability of each fault, for one request.
    pub(crate) fault_probabilities: Mutex<Vec<(Fault, f64)>>,
    /// When the last pause, partition or delayed request ends.
    pub(crate) faults_end_at: Mutex<Duration>,
    trace_hasher: Mutex<DefaultHasher>,
    prints_trace: bool,
}

impl World {
    /// Runs the future that `create_main` returns, in a world without faults. A failed check
    /// panics. With `prints_trace`, each request that lands is printed.
    pub fn run_main<F: Future<Output = ()>>(
        seed: u64,
        prints_trace: bool,
        create_main: impl FnOnce(Arc<Self>) -> F,
    ) -> Report {
        Scheduler::run_main(seed, async |scheduler| {
            let mut settings = Settings::generate(&scheduler.random);
            settings.options.journal_segment_bytes = [32, 256, 1024][(seed / 10 % 3) as usize];
            if seed >= FIRST_DORMANCY_SEED {
                settings.options.dormancy_timeout =
                    Duration::from_secs(scheduler.random.choose_value(&[2, 3, 6]));
            }
            let clock_offset = scheduler.random.generate_duration(Duration::from_secs(1 << 30));
            let accepts_missing_key = seed % 3 == 2;
            if prints_trace {
                println!("{settings:?}");
            }
            let world = Arc::new(Self {
                bucket: Mutex::new(Bucket {
                    clock_offset,
                    accepts_missing_key,
                    ..Bucket::default()
                }),
                checker: Mutex::new(Checker::new(settings.options.clone())),
                fault_probabilities: Mutex::default(),
                faults_end_at: Mutex::default(),
                trace_hasher: Mutex::default(),
                scheduler,
                settings,
                prints_trace,
            });
            create_main(world.clone()).await;
            let coverage = std::mem::take(&mut world.checker.lock().coverage);
            Report { trace_hash: world.trace_hasher.lock().finish(), coverage }
        })
    }

    /// Returns a second, empty bucket with the same clock and settings, and without faults.
    pub(crate) fn create_sibling(&self) -> Arc<Self> {
        let accepts_missing_key = self.bucket.lock().accepts_missing_key;
        Arc::new(Self {
            scheduler: self.scheduler.clone(),
            settings: self.settings.clone(),
            bucket: Mutex::new(Bucket { accepts_missing_key, ..Bucket::default() }),
            checker: Mutex::new(Checker::new(self.settings.options.clone())),
            fault_probabilities: Mutex::default(),
            faults_end_at: Mutex::default(),
            trace_hasher: Mutex::default(),
            prints_trace: self.prints_trace,
        })
    }

    /// Starts a process with empty caches. `fault_factor` scales its fault probabilities.
    pub(crate) fn start_node(self: &Arc<Self>, fault_factor: f64) -> Node {
        let process = self.scheduler.create_process();
        let connection = Arc::new(Connection {
            world: self.clone(),
            process: process.clone(),
            fault_factor,
            history: Mutex::default(),
        });
        let host = format!("process-{}", process.id);
        let mut options = self.settings.options.clone();
        // Like the writer of a copy, which skips versions at its takeover.
        if process.id % 8 == 7 {
            (options.version_offset, options.version_offset_limit) =
                (VERSION_OFFSET, Version(u64::MAX));
        }
        let store = Store::new(connection.clone(), process);
        Node { connection, volume: Volume::new(store, options, None, host) }
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.scheduler.get_time()
    }

    pub(crate) fn has_volume(&self) -> bool {
        self.bucket.lock().objects.contains_key("manifest")
    }

    pub(crate) fn get_retention(&self) -> Duration {
        self.checker.lock().head.manifest.settings.retention
    }

    pub(crate) fn get_random(&self) -> &Random {
        &self.scheduler.random
    }

    pub(crate) fn generate_latency(&self) -> Duration {
        self.settings.max_latency - self.get_random().generate_duration(self.settings.max_jitter)
    }

    /// Returns a duration on the scale of a round trip, a round of maintenance or a lease.
    pub(crate) fn generate_fault_duration(&self) -> Duration {
        let Options { maintenance_interval, lease_duration, .. } = self.settings.options;
        let limits = [Duration::from_secs(1), maintenance_interval * 4, lease_duration * 2];
        self.get_random().generate_duration(self.get_random().choose_value(&limits))
    }

    pub(crate) fn extend_fault_period(&self, duration: Duration) {
        let mut faults_end_at = self.faults_end_at.lock();
        *faults_end_at = (self.get_time() + duration).max(*faults_end_at);
    }

    pub(crate) fn count_event(&self, name: &str) {
        if self.prints_trace {
            println!("{:>10.3?} {name}", self.get_time());
        }
        self.checker.lock().count_event(name);
    }

    pub(crate) fn trace_request(&self, process_id: u64, method: &str, key: &str, is_ok: bool) {
        let now = self.get_time();
        (now, process_id, method, key, is_ok).hash(&mut *self.trace_hasher.lock());
        if self.prints_trace {
            println!("{now:>10.3?} process {process_id}: {method} {key} -> {is_ok}");
        }
    }
}

/// One process, with its connection and its caches.
#[derive(Clone)]
pub(crate) struct Node {
    pub connection: Arc<Connection>,
    pub volume: Arc<Volume>,
}

impl Node {
    pub fn get_world(&self) -> &Arc<World> {
        &self.connection.world
    }

    pub fn get_id(&self) -> u64 {
        self.connection.process.id
    }

    pub fn was_disrupted(&self) -> bool {
        self.connection.history.lock().was_disrupted
    }

    /// Whether any fault has affected this process's view of the store.
    pub fn had_faults(&self) -> bool {
        self.was_disrupted() || self.connection.history.lock().unreachable_until.is_some()
    }
}
