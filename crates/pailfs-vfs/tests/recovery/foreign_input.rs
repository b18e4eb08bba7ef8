//! What must hold for any listed key, and for any record of a copy. The tests and `fuzz/` share this file.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use pailfs_engine::format::{Envelope, Manifest};
use pailfs_engine::{COPY_RECORD_KEY, Reader, VersionSelector, Volume};
use pailfs_store::{Backend, Condition, Object};
use pailfs_vfs::WritableDirectory;
use pailfs_vfs::transfer::CopyRecord;
use xxhash_rust::xxh3::xxh3_128;

use crate::bucket::Bucket;
use crate::commands::create_options;

type Objects = BTreeMap<String, Object>;

const COPIED_VALUE: u8 = 7;
const NEWEST_VALUE: u8 = 8;

/// The objects of a volume with each kind of listed record, and those of its copy.
static SAMPLE_OBJECTS: LazyLock<[Objects; 2]> = LazyLock::new(|| {
    run_with_paused_clock(async {
        let (source, target) = (Bucket::new(1), Bucket::new(2));
        source.write_and_kill(create_options(), &Vec::from_iter(1..=COPIED_VALUE)).await;
        source.create_snapshot("archive").await.unwrap();
        source.create_branch("branch/").await.unwrap();
        source.copy_to(&target, false).await.unwrap();
        source.write_values(create_options(), &[NEWEST_VALUE]).await;
        let change_settings = async |volume: &Arc<Volume>| {
            let halve_retention = |manifest: &mut Manifest| {
                manifest.settings.retention = Duration::from_secs(12 * 3600);
                Ok(())
            };
            volume.change_settings(halve_retention).await?;
            Reader::open(volume).await.map(drop)
        };
        source.run_process(create_options(), change_settings).await.unwrap();
        [source, target].map(|bucket| bucket.objects.lock().clone())
    })
});

fn run_with_paused_clock<T>(work: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(Box::pin(work))
}

fn create_bucket(seed: u64, objects: &Objects) -> Arc<Bucket> {
    let bucket = Bucket::new(seed);
    bucket.objects.lock().clone_from(objects);
    bucket
}

/// Returns a key of each form that a listing is parsed for.
pub fn list_sample_keys() -> Vec<String> {
    let writer = "00000001-0000000000000002";
    let other_keys = [
        format!("dormancy/{writer}"),
        format!("tables/0000000000000003-{writer}-0000000004"),
        "history/pin-00000000000000000003-1-0000000000000002".into(),
        "history/00000000000000000003-1-0000000000000002.0000000000000005".into(),
        "leases/released-0000000000000005".into(),
        format!("peers/group/{}", "a".repeat(64)),
    ];
    let keys = SAMPLE_OBJECTS[0].keys().filter(|key| key.contains('/')).cloned();
    let by_directory = keys.map(|key| (key.split('/').next().map(str::to_owned), key));
    BTreeMap::from_iter(by_directory).into_values().chain(other_keys).collect()
}

/// Runs the commands on a volume that has another program's object at `key`. Each may refuse the volume.
/// None may change its files, and a manifest that one stores must be readable.
pub fn check_listed_key(key: &str) {
    let objects = &SAMPLE_OBJECTS[0];
    if objects.contains_key(key) {
        return;
    }
    run_with_paused_clock(async {
        let bucket = create_bucket(3, objects);
        bucket.put(key, "foreign".into(), &Condition::Always).await.unwrap();
        let list_and_open = async |volume: &Arc<Volume>| {
            drop(volume.list_commits(|_| Ok(())).await);
            drop(WritableDirectory::open(volume).await);
        };
        bucket.run_process(create_options(), list_and_open).await;
        drop(bucket.collect_garbage().await);
        let exported = bucket.export_value(&VersionSelector::Latest).await;
        assert_eq!(exported.unwrap_or(NEWEST_VALUE), NEWEST_VALUE, "{key}");

        bucket.objects.lock().remove("manifest");
        let archive = VersionSelector::Named("archive".parse().unwrap());
        if bucket.restore_version(&archive).await.is_ok() {
            match bucket.export_value(&VersionSelector::Latest).await {
                Ok(value) => assert_eq!(value, COPIED_VALUE, "{key}"),
                Err(error) => assert!(error.to_string().contains(key), "{key}: {error}"),
            }
        }
        check_manifest_decodes(&bucket, key);

        bucket.objects.lock().remove("manifest");
        let delete =
            async |volume: &Arc<Volume>| volume.delete_volume(&volume.plan_deletion().await?).await;
        bucket.objects.lock().retain(|other, _| other == key || !other.starts_with("branches/"));
        drop(bucket.run_process(create_options(), delete).await);
        check_manifest_decodes(&bucket, key);
    });
}

fn check_manifest_decodes(bucket: &Bucket, case: &str) {
    if let Some(object) = bucket.objects.lock().get("manifest") {
        let decoded = Manifest::decode("manifest", &object.body);
        decoded.unwrap_or_else(|error| panic!("{case}: {error}"));
    }
}

/// Returns the payload of the record that a copy has stored.
pub fn get_sample_copy_record() -> Vec<u8> {
    let body = &SAMPLE_OBJECTS[1][COPY_RECORD_KEY].body;
    CopyRecord::decode(COPY_RECORD_KEY, body).unwrap().encode_payload().1
}

/// Repeats a copy into a target whose record has `payload` and a valid checksum. Returns whether the copy
/// has succeeded. A refusal must change no file, and `--replace` must override it.
pub fn check_copy_record(payload: &[u8]) -> bool {
    let [source_objects, target_objects] = &*SAMPLE_OBJECTS;
    let mut frame = [&target_objects[COPY_RECORD_KEY].body[..12], payload].concat();
    frame.extend(xxh3_128(&frame).to_le_bytes());
    run_with_paused_clock(async {
        let (source, target) = (create_bucket(3, source_objects), create_bucket(4, target_objects));
        target.put(COPY_RECORD_KEY, frame.into(), &Condition::Always).await.unwrap();
        let is_copied = source.copy_to(&target, false).await.is_ok();
        if !is_copied {
            assert_eq!(target.export_latest().await, COPIED_VALUE);
            source.copy_to(&target, true).await.unwrap();
        }
        assert_eq!(target.export_latest().await, NEWEST_VALUE);
        is_copied
    })
}
