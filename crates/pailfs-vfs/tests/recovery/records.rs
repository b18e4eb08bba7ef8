//! Each kind of record against each command.

use std::collections::BTreeMap;
use std::sync::Arc;

use pailfs_engine::{Reader, TimeSelector, VersionSelector, Volume};
use pailfs_store::Object;
use pailfs_vfs::transfer::RepairOutcome;
use pailfs_vfs::{Result, WritableDirectory};

use crate::bucket::{Bucket, Fault};
use crate::commands::create_options;
use crate::foreign_input::{
    check_copy_record, check_listed_key, get_sample_copy_record, list_sample_keys,
};

type Objects = BTreeMap<String, Object>;

const OLDER_VALUE: u8 = 1;
const NEWEST_VALUE: u8 = 20;
const FAULTS: [Fault; 4] = [Fault::Missing, Fault::Damaged, Fault::Refused, Fault::Throttled];
/// The records whose keys have the version.
const LISTED_RECORDS: [&str; 3] = ["history/", "commits/", "branches/"];
/// The records whose bodies have the version.
const READ_RECORDS: [&str; 2] = ["snapshots/", "leases/"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Command {
    OpenWriter,
    Export,
    ExportNow,
    Copy,
    CreateSnapshot,
    CreateBranch,
    CollectGarbage,
    Repair,
    Restore,
}

const COMMANDS: [Command; 9] = [
    Command::OpenWriter,
    Command::Export,
    Command::ExportNow,
    Command::Copy,
    Command::CreateSnapshot,
    Command::CreateBranch,
    Command::CollectGarbage,
    Command::Repair,
    Command::Restore,
];

/// Returns the value that `command` has read, if it reads one.
async fn run_command(bucket: &Arc<Bucket>, command: Command) -> Result<Option<u8>> {
    let now = VersionSelector::At(TimeSelector::NOW);
    match command {
        Command::OpenWriter => {
            let open = async |volume: &Arc<Volume>| WritableDirectory::open(volume).await.map(drop);
            bucket.run_process(create_options(), open).await?;
        }
        Command::Export => return bucket.export_value(&VersionSelector::Latest).await.map(Some),
        Command::ExportNow => return bucket.export_value(&now).await.map(Some),
        Command::Copy => {
            let target = Bucket::new(3);
            bucket.copy_to(&target, false).await?;
            return Ok(Some(target.export_latest().await));
        }
        Command::CreateSnapshot => drop(bucket.create_snapshot("new").await?),
        Command::CreateBranch => bucket.create_branch("new/").await?,
        Command::CollectGarbage => bucket.collect_garbage().await?,
        Command::Repair => {
            if let RepairOutcome::ManifestLost { cause, .. } = bucket.repair_volume().await?.outcome
            {
                return Err(cause.into());
            }
        }
        Command::Restore => bucket.restore_version(&now).await?,
    }
    Ok(None)
}

/// Returns a volume with every kind of record, and its objects as of `OLDER_VALUE`.
async fn create_volume() -> (Arc<Bucket>, Objects) {
    let bucket = Bucket::new(1);
    bucket.write_values(create_options(), &[OLDER_VALUE]).await;
    let older_objects = bucket.objects.lock().clone();
    bucket.write_and_kill(create_options(), &Vec::from_iter(2..NEWEST_VALUE)).await;
    bucket.create_snapshot("archive").await.unwrap();
    bucket.create_branch("branch/").await.unwrap();
    bucket.copy_to(&Bucket::new(2), false).await.unwrap();
    bucket.write_values(create_options(), &[NEWEST_VALUE]).await;
    let open_reader = async |volume: &Arc<Volume>| Reader::open(volume).await.map(drop);
    bucket.run_process(create_options(), open_reader).await.unwrap();
    bucket.collect_garbage().await.unwrap();
    (bucket, older_objects)
}

#[tokio::test(start_paused = true)]
async fn faulty_record_gives_the_right_data_or_is_named() {
    let other_records = ["history-summary", "lineage"];
    for prefix in [&LISTED_RECORDS[..], &READ_RECORDS, &other_records].concat() {
        for (fault, command) in FAULTS.into_iter().flat_map(|f| COMMANDS.map(|c| (f, c))) {
            let (case, (bucket, _)) =
                (format!("{command:?}, {fault:?} {prefix}"), create_volume().await);
            let keys = bucket.list_keys(prefix);
            assert!(!keys.is_empty(), "{case}");
            let mut records = bucket.objects.lock().clone();
            records.retain(|key, _| keys.contains(key));
            keys.iter().for_each(|key| bucket.apply_fault(key, fault));

            match run_command(&bucket, command).await {
                Ok(value) => assert_eq!(value.unwrap_or(NEWEST_VALUE), NEWEST_VALUE, "{case}"),
                Err(error) => assert!(error.to_string().contains(prefix), "{case}: {error}"),
            }
            bucket.read_errors.lock().clear();
            bucket.objects.lock().extend(records);
            assert_eq!(bucket.export_latest().await, NEWEST_VALUE, "{case}");
            let archive = VersionSelector::Named("archive".parse().unwrap());
            assert_eq!(bucket.export_value(&archive).await.unwrap(), NEWEST_VALUE - 1, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_record_alone_shows_a_rollback_to_each_command() {
    let unreadable = LISTED_RECORDS.iter().flat_map(|p| FAULTS[1..].iter().map(|f| (*p, Some(*f))));
    let readable = LISTED_RECORDS.into_iter().chain(READ_RECORDS).map(|prefix| (prefix, None));
    for (prefix, fault) in readable.chain(unreadable) {
        // A restore replaces a rolled-back manifest on purpose.
        for command in COMMANDS.into_iter().filter(|command| *command != Command::Restore) {
            let case = format!("{command:?}, {fault:?} {prefix}");
            let (bucket, older_objects) = create_volume().await;
            let is_kept = |key: &str| key.starts_with(prefix) || key.starts_with("logs/");
            bucket.objects.lock().retain(|key, _| is_kept(key));
            for (key, fault) in bucket.list_keys(prefix).iter().zip(fault.into_iter().cycle()) {
                bucket.apply_fault(key, fault);
            }
            bucket.objects.lock().extend(older_objects);
            let log_keys = bucket.list_keys("logs/");

            match run_command(&bucket, command).await {
                // These use the later version that the record has.
                Ok(Some(value)) if command == Command::ExportNow => {
                    assert!(value > OLDER_VALUE, "{case}");
                }
                Ok(None) if command == Command::Repair => {
                    assert_eq!(bucket.export_latest().await, NEWEST_VALUE, "{case}");
                    continue;
                }
                result => {
                    let error = result.expect_err(&case).to_string();
                    assert!(error.contains(prefix), "{case}: {error}");
                }
            }
            assert_eq!(bucket.list_keys("logs/"), log_keys, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn snapshot_with_the_size_of_a_tombstone_stops_collection() {
    let (bucket, _) = create_volume().await;
    bucket.create_snapshot("deleted").await.unwrap();
    let name = "deleted".parse().unwrap();
    let delete = async |volume: &Arc<Volume>| volume.delete_named_snapshot(&name).await;
    bucket.run_process(create_options(), delete).await.unwrap();
    bucket.collect_garbage().await.unwrap();

    let tombstone_size = bucket.objects.lock()["snapshots/deleted"].body.len();
    bucket.objects.lock().get_mut("snapshots/archive").unwrap().body.truncate(tombstone_size);
    let error = bucket.collect_garbage().await.unwrap_err().to_string();
    assert!(error.contains("snapshots/archive is damaged"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn unreadable_branch_keeps_its_pin_and_stops_no_collection() {
    for fault in FAULTS {
        let (bucket, _) = create_volume().await;
        bucket.get_related_bucket("branch/").apply_fault("manifest", fault);
        bucket.collect_garbage().await.unwrap();
        assert_eq!(bucket.list_keys("branches/").len(), 1, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn repair_deletes_a_record_that_is_damaged_on_the_drives_and_keeps_a_throttled_one() {
    for key in ["history-summary", "owner"] {
        let (bucket, _) = create_volume().await;
        bucket.apply_fault(key, Fault::Throttled);
        let summary = bucket.objects.lock()["history-summary"].etag.clone();
        let error = run_command(&bucket, Command::Repair).await.unwrap_err().to_string();
        assert!(error.contains(key), "{error}");
        assert_eq!(bucket.objects.lock()["history-summary"].etag, summary);

        bucket.apply_fault(key, Fault::Unreadable);
        let report = bucket.repair_volume().await.unwrap();
        assert!(report.outcome.is_intact());
        assert_eq!(Vec::from_iter(report.repaired_keys), [key]);
        bucket.write_values(create_options(), &[NEWEST_VALUE + 1]).await;
        bucket.collect_garbage().await.unwrap();
    }
    let (bucket, _) = create_volume().await;
    bucket.apply_fault("heartbeat", Fault::Unreadable);
    assert_eq!(Vec::from_iter(bucket.repair_volume().await.unwrap().repaired_keys), ["heartbeat"]);
}

#[tokio::test(start_paused = true)]
async fn repair_keeps_an_unreadable_record_that_can_show_a_rollback() {
    for is_manifest_lost in [false, true] {
        let (bucket, older_objects) = create_volume().await;
        bucket.objects.lock().insert("manifest".into(), older_objects["manifest"].clone());
        if is_manifest_lost {
            bucket.apply_fault("manifest", Fault::Missing);
        }
        bucket.apply_fault("history-summary", Fault::Unreadable);
        assert!(bucket.repair_volume().await.is_err());
        assert_eq!(bucket.list_keys("history-summary").len(), 1);
    }
}

#[test]
fn any_number_in_a_listed_key_can_be_a_boundary_value() {
    for key in list_sample_keys() {
        let fields = Vec::from_iter(key.split_inclusive(['/', '-', '.']));
        for (index, field) in fields.iter().enumerate().skip(1) {
            let separator = field.trim_start_matches(char::is_alphanumeric);
            let width = field.len() - separator.len();
            for number in [0, u64::MAX / 2 - 1, u64::MAX] {
                let (start, end) = (fields[..index].concat(), fields[index + 1..].concat());
                check_listed_key(&format!("{start}{number:0width$}{separator}{end}"));
            }
        }
    }
}

#[test]
fn any_byte_of_the_record_of_a_copy_can_be_changed() {
    let payload = get_sample_copy_record();
    assert!(check_copy_record(&payload));
    let mut refusal_count = 0;
    for offset in 0..payload.len() {
        let mut changed = payload.clone();
        changed[offset] ^= 1;
        refusal_count += u32::from(!check_copy_record(&changed));
    }
    assert!(refusal_count > 0);
}
