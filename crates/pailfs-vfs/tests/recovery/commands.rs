//! What the commands do, each in a process of its own. A volume has one file, whose bytes all have one
//! value.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::{Options, Reader, Snapshot, Version, VersionSelector, Volume, Writer};
use pailfs_vfs::transfer::{CopySource, Progress, Recovery, RepairReport, create_branch};
use pailfs_vfs::{Namespace, Result, WritableDirectory};
use tokio::time::sleep;

use crate::bucket::Bucket;

const FILE_NAME: &str = "data";
const FILE_BYTES: usize = 100;

pub struct NoProgress;

impl Progress for NoProgress {
    fn set_total_bytes(&self, _: u64) {}
    fn add_completed_bytes(&self, _: u64) {}
}

/// Each commit has a log object, and a few commits fill a segment of the journal.
pub fn create_options() -> Options {
    Options { max_inline_bytes: 0, journal_segment_bytes: 100, ..Options::default() }
}

pub fn create_options_without_history() -> Options {
    Options { new_volume_retention: Some(Duration::ZERO), ..create_options() }
}

pub async fn commit_value(directory: &Arc<WritableDirectory>, value: u8) -> Version {
    let file = match directory.find_file(FILE_NAME) {
        Ok(record) => directory.open_file(record.id),
        Err(_) => directory.create_file(FILE_NAME),
    };
    let file = file.unwrap();
    file.write_at(0, vec![value; FILE_BYTES].into()).await.unwrap();
    file.sync().await.unwrap();
    directory.get_writer().get_snapshot().get_manifest().sync_version
}

pub async fn read_value(snapshot: &Snapshot) -> Result<u8> {
    let file = Namespace::decode(snapshot.get_manifest())?.files[FILE_NAME];
    Ok(snapshot.read_chunks(&[file.get_chunk_key(0)]).await?[0][0])
}

/// Runs `work` on the version of `selector`, after the check for a rollback.
async fn run_with_reader<T>(
    volume: &Arc<Volume>,
    selector: &VersionSelector,
    work: impl AsyncFnOnce(&Reader) -> Result<T>,
) -> Result<T> {
    let reader = Reader::open_version(volume, selector).await?;
    let check_and_work = async {
        volume.check_selected_version(reader.get_head().snapshot.get_manifest(), selector).await?;
        work(&reader).await
    };
    let result = check_and_work.await;
    reader.close().await;
    result
}

impl Bucket {
    /// Opens a writer, which commits each of `values` and closes. Returns their versions.
    pub async fn write_values(self: &Arc<Self>, options: Options, values: &[u8]) -> Vec<Version> {
        let write = async |volume: &Arc<Volume>| {
            let (directory, mut versions) =
                (WritableDirectory::open(volume).await.unwrap(), vec![]);
            for &value in values {
                versions.push(commit_value(&directory, value).await);
            }
            directory.get_writer().wait_for_lease().await.unwrap();
            directory.get_writer().close().await;
            versions
        };
        self.run_process(options, write).await
    }

    pub async fn create_snapshot(self: &Arc<Self>, name: &str) -> Result<VersionSelector> {
        let name = name.parse()?;
        let create = async |volume: &Arc<Volume>| volume.create_named_snapshot(&name).await;
        self.run_process(create_options(), create).await?;
        Ok(VersionSelector::Named(name))
    }

    pub async fn export_value(self: &Arc<Self>, selector: &VersionSelector) -> Result<u8> {
        let read = async |reader: &Reader| read_value(&reader.get_head().snapshot).await;
        let export = async |volume: &Arc<Volume>| run_with_reader(volume, selector, read).await;
        self.run_process(create_options(), export).await
    }

    pub async fn export_latest(self: &Arc<Self>) -> u8 {
        self.export_value(&VersionSelector::Latest).await.unwrap()
    }

    pub async fn copy_to(self: &Arc<Self>, target: &Arc<Self>, may_replace: bool) -> Result<()> {
        let copy = async |reader: &Reader| {
            let snapshot = reader.get_head().snapshot;
            let options = CopySource::build_target_options(&snapshot, create_options())?;
            let write_target = async |volume: &Arc<Volume>| {
                let source = CopySource::open(snapshot, volume, may_replace).await?;
                let writer = Writer::open_if(volume, |target| source.check_target(target)).await?;
                let result = source.copy_files(reader, &writer, true, &NoProgress).await;
                writer.close().await;
                Ok(result.map(drop)?)
            };
            target.run_process(options, write_target).await
        };
        let run = async |volume: &_| run_with_reader(volume, &VersionSelector::Latest, copy).await;
        self.run_process(create_options(), run).await
    }

    /// Opens a writer, which commits each of `values` and is killed. Returns their versions.
    pub async fn write_and_kill(self: &Arc<Self>, options: Options, values: &[u8]) -> Vec<Version> {
        let write = async |volume: &Arc<Volume>| {
            let (directory, mut versions) =
                (WritableDirectory::open(volume).await.unwrap(), vec![]);
            // The restore point of the writer's start has none of `values`.
            sleep(Duration::from_secs(1)).await;
            for &value in values {
                versions.push(commit_value(&directory, value).await);
            }
            sleep(Duration::from_secs(1)).await;
            versions
        };
        self.run_process(options, write).await
    }

    pub async fn create_branch(self: &Arc<Self>, prefix: &str) -> Result<()> {
        let create = async |volume: &Arc<Volume>| {
            let (reader, plan) = (Reader::open(volume).await?, volume.plan_branch(prefix).await?);
            let result = create_branch(&reader.get_head(), &plan).await;
            reader.close().await;
            Ok(result.map(drop)?)
        };
        self.run_process(create_options(), create).await
    }

    pub async fn repair_volume(self: &Arc<Self>) -> Result<RepairReport> {
        let repair = async |volume: &Arc<Volume>| {
            let recovery = Recovery::new(volume);
            let result = recovery.repair_volume(true, &NoProgress).await;
            recovery.close().await;
            result
        };
        self.run_process(create_options(), repair).await
    }

    pub async fn collect_garbage(self: &Arc<Self>) -> Result<()> {
        let collect = async |volume: &Arc<Volume>| {
            volume.release_unused_pins().await?;
            Ok(volume.collect_garbage(false).await.map(drop)?)
        };
        self.run_process(create_options(), collect).await
    }

    /// Like `pailfs restore --allow-earlier --fence-writer`.
    pub async fn restore_version(self: &Arc<Self>, selector: &VersionSelector) -> Result<()> {
        let restore = async |volume: &Arc<Volume>| {
            let recovery = Recovery::new(volume);
            let result = recovery.restore_version(selector, true, |_| Ok(()), &NoProgress).await;
            recovery.close().await;
            Ok(result.map(drop)?)
        };
        self.run_process(create_options(), restore).await
    }
}
