//! The run of a seed in which followers replicate a volume into a second bucket.
//!
//! The followers, the replica's readers and the collectors of both buckets suffer every fault. The
//! run ends with an [`Ending`], through which their requests land, and they resume.

mod processes;
mod source;

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::format::{Envelope, Format, Manifest};
use pailfs_engine::{Error, Options, Version, Volume, Writer};
use pailfs_vfs::transfer::{FollowOptions, build_promotion_options, promote_replica};
use pailfs_vfs::{Result, SnapshotSet};
use parking_lot::Mutex;
use tokio::time::sleep;

use self::processes::{FollowerProcess, start_collectors, start_reader, watch_records};
use self::source::{SourceWriter, Syncs, check_files};
use crate::model::Files;
use crate::network::Fault;
use crate::scenario::FAULT_PROBABILITIES;
use crate::scheduler::Process;
use crate::world::{Report, World};

const STEP_COUNT: usize = 60;
/// The probability of each fault that delays an effect, for one request.
const DELAY_PROBABILITY: f64 = 0.02;
/// Exceeds the longest delay of one fault.
const OBSERVATION_DURATION: Duration = Duration::from_secs(50);
/// Without faults, a reader of an idle source's replica has at most this staleness.
const MAX_IDLE_STALENESS_SECONDS: f64 = 6.0;

/// What happens after the replica has followed its source for a while.
#[derive(Debug, Clone, Copy)]
enum Ending {
    CatchUp,
    Promotion,
    SourceRecreation,
    SourceRollback,
    TargetRecreation,
}

/// Both buckets, and what the source has committed.
struct Regions {
    source: Arc<World>,
    target: Arc<World>,
    /// Includes the syncs of a promoted replica.
    syncs: Mutex<Syncs>,
    followers: Mutex<Vec<FollowerProcess>>,
    collectors: Mutex<Vec<Arc<Process>>>,
}

/// Runs the replication of `seed`, and panics if a check fails.
pub fn run_replication(seed: u64) -> Report {
    use Ending::{CatchUp, Promotion, SourceRecreation, SourceRollback, TargetRecreation};
    let endings = [CatchUp, Promotion, SourceRecreation, SourceRollback, TargetRecreation];
    World::run_main(seed, false, async |source| {
        let (target, ending) = (source.create_sibling(), endings[seed as usize % endings.len()]);
        let (syncs, followers, collectors) = Default::default();
        let regions = Arc::new(Regions { source, target, syncs, followers, collectors });
        let outcome = Box::pin(regions.run_steps(ending)).await;
        outcome.unwrap_or_else(|error| panic!("a process without faults has failed: {error}"));
        regions.source.count_event(&format!("{ending:?}"));
    })
}

impl Regions {
    fn set_faults(&self, intensity: f64) {
        let delays = [Fault::Duplicate, Fault::LateRequest].map(|fault| (fault, DELAY_PROBABILITY));
        let faults = delays.into_iter().chain(FAULT_PROBABILITIES);
        for world in [&self.source, &self.target] {
            // That checker follows one volume, whose writers are sessions.
            world.checker.lock().is_stopped = true;
            *world.fault_probabilities.lock() = faults
                .clone()
                .map(|(fault, probability)| (fault, probability * intensity))
                .collect();
        }
    }

    fn find_target_manifest(&self) -> Option<Manifest> {
        let body = self.target.bucket.lock().objects.get("manifest")?.body.clone();
        Some(Manifest::decode("manifest", &body).expect("a stored manifest decodes"))
    }

    fn get_replica_version(&self) -> Version {
        self.find_target_manifest().map_or(Version(0), |manifest| manifest.get_visible_version())
    }

    /// Starts followers without faults until the replica has `version`.
    async fn catch_up(self: &Arc<Self>, version: Version) {
        let deadline = self.source.get_time() + OBSERVATION_DURATION * 4;
        loop {
            let follower = self.start_follower(0.0, FollowOptions::default());
            while follower.is_running() {
                if follower.get_version() == Some(version) {
                    return;
                }
                assert!(self.source.get_time() < deadline, "liveness: expected version {version}");
                sleep(Duration::from_millis(500)).await;
            }
        }
    }

    async fn run_steps(self: &Arc<Self>, ending: Ending) -> Result<()> {
        let random = self.source.get_random();
        self.set_faults(random.choose_value(&[0.1, 0.3, 1.0]));
        let mut writer = SourceWriter::open(&self.source, Files::new()).await?;
        writer.commit_change(&self.syncs).await?;
        self.catch_up(writer.get_version()).await;
        let first_objects = self.source.bucket.lock().objects.clone();
        let first_files = writer.files.clone();
        watch_records(self);
        start_reader(self);
        for _ in 0..STEP_COUNT {
            match random.generate_index(16) {
                0 => drop(self.start_follower(1.0, FollowOptions::default())),
                1 => self.disrupt_follower(),
                2 => start_reader(self),
                3 => start_collectors(self),
                4 => writer = writer.reopen().await?,
                5 => self.check_writer_refusal().await,
                6 => sleep(random.generate_duration(Duration::from_secs(8))).await,
                _ => writer.commit_change(&self.syncs).await?,
            }
            sleep(random.generate_duration(Duration::from_millis(500))).await;
        }
        match ending {
            Ending::CatchUp => {
                self.check_idle_source(&writer).await?;
                self.check_source_lease_expiry(writer).await
            }
            Ending::Promotion => self.check_promotion(writer).await,
            Ending::TargetRecreation => self.check_target_recreation(writer).await,
            Ending::SourceRecreation | Ending::SourceRollback => {
                while writer.files == first_files {
                    writer.commit_change(&self.syncs).await?;
                }
                // An open writer can still publish hints, as a later sync.
                writer.close().await;
                let (version, files) = (writer.get_version(), writer.files.clone());
                self.catch_up(version).await;
                let source_files = if matches!(ending, Ending::SourceRollback) {
                    self.followers.lock().iter().for_each(FollowerProcess::kill);
                    // What they would store later shows the rollback to the next writer.
                    self.collectors.lock().iter().for_each(|process| process.kill_tasks());
                    sleep(OBSERVATION_DURATION).await;
                    self.source.bucket.lock().objects = first_objects;
                    first_files
                } else {
                    delete_volume(&self.source).await?;
                    Files::new()
                };
                self.check_source_replacement(source_files, version, &files).await
            }
        }
    }

    async fn check_writer_refusal(&self) {
        let outcome = Writer::open(&self.target.start_node(0.0).volume).await;
        assert!(
            matches!(outcome, Err(Error::InvalidArgument(_))),
            "fencing: a replica has not refused a writer"
        );
    }

    /// Reads the target with empty caches.
    async fn check_target_files(&self, files: &Files) -> Result<Arc<SnapshotSet>> {
        let snapshots = SnapshotSet::open(&self.target.start_node(0.0).volume).await?;
        check_files(&*snapshots.wait_for_latest().await?, files).await?;
        Ok(snapshots)
    }

    async fn check_idle_source(self: &Arc<Self>, writer: &SourceWriter) -> Result<()> {
        self.set_faults(0.0);
        self.followers.lock().iter().for_each(FollowerProcess::kill);
        sleep(OBSERVATION_DURATION).await;
        self.catch_up(writer.get_version()).await;
        sleep(OBSERVATION_DURATION).await;
        let snapshots = self.check_target_files(&writer.files).await?;
        for _ in 0..20 {
            let (version, freshness) =
                (snapshots.wait_for_latest().await?.version, snapshots.get_freshness());
            assert!(
                freshness.reachable
                    && freshness.staleness_seconds[&version] < MAX_IDLE_STALENESS_SECONDS,
                "liveness: the replica of an idle source has {freshness:?}"
            );
            sleep(Duration::from_millis(700)).await;
        }
        self.followers.lock().iter().for_each(FollowerProcess::kill);
        sleep(self.source.settings.max_latency * 2).await;
        snapshots.wait_for_snapshot(Duration::ZERO).await?;
        assert!(!snapshots.get_freshness().reachable, "freshness: a dead follower is no outage");
        Ok(())
    }

    /// The source commits during a partition that outlasts the follower's lease on it.
    async fn check_source_lease_expiry(self: &Arc<Self>, mut writer: SourceWriter) -> Result<()> {
        self.catch_up(writer.get_version()).await;
        let follower = self.followers.lock().last().cloned().expect("`catch_up` has started one");
        let duration = self.source.settings.options.lease_duration * 2;
        follower.partition_from_source(duration);
        let copied_files = writer.files.clone();
        while writer.files == copied_files {
            writer.commit_change(&self.syncs).await?;
        }
        sleep(duration + OBSERVATION_DURATION).await;
        self.check_target_files(&writer.files).await.map(drop)
    }

    /// The source's writer continues, and supervisors restart the followers with `--replace`.
    async fn check_promotion(self: &Arc<Self>, mut writer: SourceWriter) -> Result<()> {
        let node = self.target.start_node(0.0);
        let options = self.target.settings.options.clone();
        let options = build_promotion_options(node.connection.process.clone(), options);
        let volume = Volume::new(node.volume.get_store().clone(), options, None, String::new());
        let (report, committed) =
            tokio::join!(promote_replica(&volume), writer.commit_change(&self.syncs));
        let replication = committed.and(Ok(report?))?.replication;
        let kept_version = Version(replication.commit.expect("a sync was copied").version);
        let promotion_version = Version(replication.promotion_version.expect("it is promoted"));
        let kept_files = self.syncs.lock().record_promotion(kept_version, promotion_version);
        let mut successor = SourceWriter::open(&self.target, kept_files).await?;
        for _ in 0..5 {
            self.start_follower(
                1.0,
                FollowOptions { may_replace: true, ..FollowOptions::default() },
            );
            writer.commit_change(&Mutex::default()).await?;
            sleep(OBSERVATION_DURATION / 5).await;
            let outcome = successor.commit_change(&self.syncs).await;
            outcome.unwrap_or_else(|error| panic!("fencing: a promotion was undone: {error}"));
        }
        let latest = self.check_target_files(&successor.files).await?.get_latest();
        let lost_version = writer.get_version();
        assert!(latest.has_version(kept_version.0), "min_version: {kept_version} is refused");
        assert!(
            lost_version == kept_version || !latest.has_version(lost_version.0),
            "min_version: {lost_version} is accepted, and the promotion has kept {kept_version}"
        );
        Ok(())
    }

    /// The source has lost `version`, which has `files`, and commits beyond its number.
    async fn check_source_replacement(
        self: &Arc<Self>,
        source_files: Files,
        version: Version,
        files: &Files,
    ) -> Result<()> {
        let mut writer = SourceWriter::open(&self.source, source_files).await?;
        while writer.get_version() <= version {
            writer.commit_change(&Mutex::default()).await?;
        }
        for fault_factor in [1.0, 0.0] {
            self.start_follower(fault_factor, FollowOptions::default());
            sleep(OBSERVATION_DURATION / 2).await;
        }
        assert_eq!(self.get_replica_version(), version, "lost commit: another history was copied");
        self.check_target_files(files).await.map(drop)
    }

    /// The followers are paused or dead during the deletion, and an ordinary volume follows it.
    async fn check_target_recreation(self: &Arc<Self>, mut writer: SourceWriter) -> Result<()> {
        for follower in self.followers.lock().iter() {
            // One that has not read the manifest yet would rightly apply to the next volume.
            match follower.get_version() {
                Some(_) => follower.pause(OBSERVATION_DURATION),
                None => follower.kill(),
            }
        }
        self.syncs.lock().is_target_deleted = true;
        writer.commit_change(&self.syncs).await?;
        delete_volume(&self.target).await?;
        let mut successor = SourceWriter::open(&self.target, Files::new()).await?;
        for _ in 0..4 {
            let outcome = successor.commit_change(&Mutex::default()).await;
            outcome.unwrap_or_else(|error| panic!("fencing: the next volume was harmed: {error}"));
            sleep(OBSERVATION_DURATION / 2).await;
        }
        self.check_target_files(&successor.files).await.map(drop)
    }
}

/// Returns the settings of `world` for a volume that can become a replica.
fn build_format_3_options(world: &World) -> Options {
    Options { new_volume_format: Format::V3, ..world.settings.options.clone() }
}

/// Repeats the command while late requests of the last writer make it refuse.
async fn delete_volume(world: &Arc<World>) -> Result<()> {
    loop {
        let volume = world.start_node(0.0).volume;
        let deletion = async { volume.delete_volume(&volume.plan_deletion().await?).await };
        match deletion.await {
            Err(Error::WriterRunning(_) | Error::InvalidArgument(_)) => {}
            outcome => return Ok(outcome?),
        }
    }
}
