//! A follower that restarts after more writers of its source than `previous_writers` records.

#[path = "../../pailfs-engine/tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::format::{Envelope, Manifest};
use pailfs_engine::{Error, Options, Version, Volume, Writer};
use pailfs_vfs::transfer::{FollowOptions, Follower, PromotionReport};
use pailfs_vfs::{SnapshotSet, WritableDirectory};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default)]
struct Regions {
    source: Arc<MemoryBackend>,
    target: Arc<MemoryBackend>,
}

impl Regions {
    fn connect_source(&self) -> Arc<Volume> {
        let new_volume_retention = Some(Duration::ZERO);
        self.source.connect_with_options(Options { new_volume_retention, ..Options::default() })
    }

    /// Opens a writer that commits the file `name`, and returns that version.
    async fn commit_file(&self, name: &str) -> Version {
        let directory =
            WritableDirectory::open(&self.connect_source()).await.expect("a writer opens");
        let file = directory.create_file(name).expect("the name is valid");
        file.sync().await.expect("the store accepts the sync");
        directory.get_writer().close().await;
        directory.get_writer().get_snapshot().get_manifest().sync_version
    }

    async fn open_idle_writers(&self, writer_count: usize) {
        for _ in 0..writer_count {
            Writer::open(&self.connect_source()).await.expect("a writer opens").close().await;
        }
    }

    /// Runs a follower until it has copied the version that `work` returns, or has failed.
    async fn follow_source(
        &self,
        work: impl AsyncFnOnce(&Follower) -> Version,
    ) -> Result<(), Error> {
        let source = self.connect_source();
        let (manifest, _) = source.read_manifest().await?;
        let options = Follower::build_target_options(
            &source,
            "url",
            &manifest,
            FollowOptions::default(),
            Options::default(),
        )?;
        let target = self.target.connect_with_options(options);
        let options = FollowOptions { fences_writer: true, ..FollowOptions::default() };
        let follower = Follower::new(source, target, options);
        let result = tokio::select! {
            error = follower.run() => Err(error),
            () = async { wait_for_version(&follower, work(&follower).await).await } => Ok(()),
        };
        follower.close().await;
        result
    }
}

async fn wait_for_version(follower: &Follower, version: Version) {
    while follower.get_status().version != Some(version) {
        sleep(Duration::from_millis(100)).await;
    }
}

/// Returns the outcome of a follower's restart after `writer_count` writers. A rollback keeps the receipt
/// of the lost commit, and the source has no history.
async fn restart_follower(is_rolled_back: bool, writer_count: usize) -> Result<(), Error> {
    let regions = Regions::default();
    regions.commit_file("first").await;
    let mut backup = regions.source.objects.lock().clone();
    let version = regions.commit_file("copied").await;
    regions.follow_source(async |_| version).await.expect("the first copy succeeds");
    if is_rolled_back {
        let mut objects = regions.source.objects.lock();
        backup.insert("lineage".into(), objects["lineage"].clone());
        *objects = backup;
    }
    regions.open_idle_writers(writer_count - 1).await;
    let version = regions.commit_file("last").await;
    regions.follow_source(async |_| version).await
}

fn assert_refusal(result: Result<(), Error>) {
    let error = result.expect_err("the follower has replaced its last commit");
    assert!(error.to_string().contains("pass --replace"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn rolled_back_source_is_refused_after_any_number_of_writers() {
    for writer_count in [17, 18, 40, 257, 258, 600] {
        assert_refusal(Box::pin(restart_follower(true, writer_count)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn original_source_is_accepted_after_any_number_of_writers() {
    for writer_count in [16, 17, 256, 257, 600] {
        Box::pin(restart_follower(false, writer_count)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn running_follower_replaces_an_object_that_the_replica_has_lost() {
    let regions = Regions::default();
    let directory = WritableDirectory::open(&regions.connect_source()).await.unwrap();
    let file = directory.create_file("data").unwrap();
    let content =
        Vec::from_iter((0..500_000_u64).flat_map(|n| xxh3_64(&n.to_le_bytes()).to_le_bytes()));
    file.write_at(0, content.into()).await.unwrap();
    file.sync().await.unwrap();
    let version = directory.get_writer().get_snapshot().get_manifest().sync_version;
    let count_damaged_objects = async || {
        let volume = regions.target.connect_with_options(Options::default());
        PromotionReport::find_damaged_keys(&volume).await.unwrap().len()
    };
    let delete_logs = async |follower: &Follower| {
        wait_for_version(follower, version).await;
        regions.target.objects.lock().retain(|key, _| !key.starts_with("logs/"));
        assert_ne!(count_damaged_objects().await, 0);
        sleep(Duration::from_secs(70)).await;
        assert_eq!(count_damaged_objects().await, 0);
        version
    };
    Box::pin(regions.follow_source(delete_logs)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn reader_stays_current_after_a_follower_drops_the_series_id() {
    let regions = Regions::default();
    let version = regions.commit_file("first").await;
    Box::pin(regions.follow_source(async |_| version)).await.unwrap();
    let set_series_id = |series_id| {
        let mut objects = regions.target.objects.lock();
        let object = objects.get_mut("manifest").unwrap();
        let mut manifest = Manifest::decode("manifest", &object.body).unwrap();
        manifest.replication.as_mut().unwrap().commit.as_mut().unwrap().series_id = series_id;
        object.body = manifest.encode();
    };
    set_series_id(Some(7));
    let volume = regions.target.connect_with_options(Options::default());
    let snapshots = SnapshotSet::open(&volume).await.unwrap();
    // A follower of an earlier release does not know the field.
    set_series_id(None);
    let check_staleness = async |_: &Follower| {
        for _ in 0..60 {
            snapshots.get_reader().record_activity();
            sleep(Duration::from_secs(1)).await;
        }
        let staleness = snapshots.get_freshness().staleness_seconds[&version];
        assert!(staleness < 10.0, "{staleness}");
        version
    };
    Box::pin(regions.follow_source(check_staleness)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn author_of_the_last_sync_is_known_after_any_number_of_writers() {
    let regions = Regions::default();
    regions.open_idle_writers(1).await;
    let find_author =
        async || regions.connect_source().read_manifest().await.unwrap().0.find_author();
    for name in ["first", "second"] {
        regions.commit_file(name).await;
        let author_id = regions.connect_source().read_manifest().await.unwrap().0.writer_id;
        for writer_count in [15, 1, 1, 300] {
            regions.open_idle_writers(writer_count).await;
            assert_eq!(find_author().await, (author_id, true));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn running_follower_accepts_any_number_of_writers_without_a_commit() {
    let regions = Regions::default();
    let version = regions.commit_file("first").await;
    let run_writers = async |follower: &Follower| {
        wait_for_version(follower, version).await;
        for _ in 0..3 {
            regions.open_idle_writers(100).await;
            sleep(Duration::from_secs(5)).await;
        }
        regions.commit_file("last").await
    };
    Box::pin(regions.follow_source(run_writers)).await.unwrap();
}
