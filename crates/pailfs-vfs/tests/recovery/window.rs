//! Selecting, restoring and repairing with the commit window.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::{
    Error, HistoryGap, Options, Reader, StoredVersion, TimeSelector, Version, VersionSelector,
    Volume,
};
use pailfs_vfs::WritableDirectory;
use pailfs_vfs::transfer::Recovery;
use tokio::time::sleep;

use crate::bucket::{Bucket, Fault};
use crate::commands::{NoProgress, commit_value, create_options, create_options_without_history};

const NOW: VersionSelector = VersionSelector::At(TimeSelector::NOW);

/// Returns a volume whose restore point has the value 1, and the versions of the values from 2 to 30.
async fn create_volume() -> (Arc<Bucket>, Vec<Version>) {
    let bucket = Bucket::new(1);
    bucket.write_values(create_options(), &[1]).await;
    let versions = bucket.write_and_kill(create_options(), &Vec::from_iter(2..=30)).await;
    (bucket, versions)
}

/// Runs the restore that `repair` advises, and returns its value.
async fn follow_advice(bucket: &Arc<Bucket>) -> u8 {
    let advice = bucket.repair_volume().await.unwrap().intact_version;
    let Some(StoredVersion::Commit(manifest)) = advice else { panic!("the advice is {advice:?}") };
    bucket.restore_version(&VersionSelector::Version(manifest.sync_version)).await.unwrap();
    assert!(bucket.repair_volume().await.unwrap().outcome.is_intact());
    bucket.export_latest().await
}

#[tokio::test(start_paused = true)]
async fn repair_names_the_newest_intact_commit() {
    for (fault, damaged_count) in [(Fault::Missing, 1), (Fault::Damaged, 1), (Fault::Missing, 20)] {
        let (bucket, _) = create_volume().await;
        for key in bucket.list_keys("logs/").iter().rev().take(damaged_count) {
            bucket.apply_fault(key, fault);
        }
        assert_eq!(follow_advice(&bucket).await, 30 - damaged_count as u8, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn repair_names_the_newest_segment_of_a_lost_or_older_manifest() {
    for fault in [None, Some(Fault::Missing), Some(Fault::Damaged)] {
        let bucket = Bucket::new(1);
        bucket.write_values(create_options(), &[1]).await;
        let older_manifest = bucket.objects.lock()["manifest"].clone();
        bucket.write_and_kill(create_options(), &Vec::from_iter(2..=30)).await;
        match fault {
            Some(fault) => bucket.apply_fault("manifest", fault),
            None => drop(bucket.objects.lock().insert("manifest".into(), older_manifest)),
        }
        let newest_value = bucket.export_value(&NOW).await.unwrap();
        assert!(newest_value > 20, "{fault:?}: {newest_value}");
        let older_keys = bucket.list_keys("logs/");
        assert_eq!(follow_advice(&bucket).await, newest_value, "{fault:?}");
        // A paused collector can have decided on these.
        bucket.objects.lock().retain(|key, _| !older_keys.contains(key));
        assert_eq!(bucket.export_latest().await, newest_value, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn segments_of_an_accepted_rollback_are_ignored() {
    // The abandoned segments have a lower, the same or a higher epoch than the manifest.
    for (abandoned_writer_count, new_writer_count) in [(1, 2), (1, 1), (3, 1)] {
        let bucket = Bucket::new(1);
        bucket.write_values(create_options(), &[1]).await;
        let older_objects = bucket.objects.lock().clone();
        for _ in 0..abandoned_writer_count {
            bucket.write_and_kill(create_options(), &Vec::from_iter(2..=30)).await;
        }
        let mut segments = std::mem::replace(&mut *bucket.objects.lock(), older_objects);
        segments.retain(|key, _| key.starts_with("commits/"));
        // A writer of an earlier release ignores the segments.
        for _ in 0..new_writer_count {
            bucket.write_values(create_options(), &[99]).await;
        }
        bucket.objects.lock().extend(segments);

        assert_eq!(bucket.export_latest().await, 99);
        assert_eq!(bucket.export_value(&NOW).await.unwrap(), 99);
        assert!(bucket.repair_volume().await.unwrap().outcome.is_intact());
        bucket.collect_garbage().await.unwrap();
        bucket.write_values(create_options(), &[100]).await;
        bucket.apply_fault("manifest", Fault::Missing);
        assert_eq!(bucket.export_value(&NOW).await.unwrap(), 100);
    }
}

#[tokio::test(start_paused = true)]
async fn now_selects_the_newest_commit_of_a_busy_writer_without_a_window() {
    let bucket = Bucket::new(1);
    bucket.write_values(create_options_without_history(), &[1]).await;
    let write_and_export = async |volume: &Arc<Volume>| {
        let directory = WritableDirectory::open(volume).await.unwrap();
        commit_value(&directory, 2).await;
        let write = async {
            for value in 3..=u8::MAX {
                commit_value(&directory, value).await;
            }
        };
        tokio::select! {
            biased;
            () = write => panic!("the export has outlasted the writer"),
            value = bucket.export_value(&NOW) => value.unwrap(),
        }
    };
    assert!(bucket.run_process(create_options(), write_and_export).await >= 2);
}

#[tokio::test(start_paused = true)]
async fn repair_uses_a_copy_that_only_the_window_has() {
    let bucket = Bucket::new(1);
    bucket.write_and_kill(create_options(), &[1, 2, 3, 2]).await;
    bucket.apply_fault(bucket.list_keys("logs/").last().unwrap(), Fault::Missing);
    assert!(bucket.repair_volume().await.unwrap().outcome.is_intact());
    assert_eq!(bucket.export_latest().await, 2);
}

#[tokio::test(start_paused = true)]
async fn age_of_zero_selects_the_newest_commit() {
    for options in [create_options(), create_options_without_history()] {
        let bucket = Bucket::new(1);
        bucket.write_values(options, &[1]).await;
        bucket.write_and_kill(create_options(), &[2, 3]).await;
        assert_eq!(bucket.export_value(&NOW).await.unwrap(), 3);
        bucket.restore_version(&NOW).await.unwrap();
        assert_eq!(bucket.export_latest().await, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn copy_skips_versions_without_giving_them_the_replaced_files() {
    let (source, versions) = create_volume().await;
    let target = Bucket::new(2);
    let own_version = target.write_values(create_options(), &[99]).await[0];
    source.copy_to(&target, true).await.unwrap();
    let error = target.export_value(&VersionSelector::Version(versions[28])).await.unwrap_err();
    assert!(error.to_string().contains("has skipped that number"), "{error}");
    assert_eq!(target.export_value(&VersionSelector::Version(own_version)).await.unwrap(), 99);
}

#[tokio::test(start_paused = true)]
async fn unreadable_segment_selects_a_restore_point_only_on_request() {
    for fault in [Fault::Damaged, Fault::Refused, Fault::Throttled] {
        let bucket = Bucket::new(1);
        let stored_version = bucket.write_values(create_options(), &[1]).await[0];
        bucket.write_and_kill(create_options(), &[2]).await;
        let time = VersionSelector::At(TimeSelector::Absolute(bucket.get_time()));
        // This writer stores no restore point of the value 2.
        let keys = bucket.list_keys("history/");
        bucket.write_and_kill(create_options(), &Vec::from_iter(3..30)).await;
        bucket.objects.lock().retain(|key, _| !key.starts_with("history/") || keys.contains(key));
        assert_eq!(bucket.export_value(&time).await.unwrap(), 2);
        bucket.list_keys("commits/").iter().for_each(|key| bucket.apply_fault(key, fault));

        let error = bucket.export_value(&time).await.unwrap_err().to_string();
        assert!(error.contains("commits/"), "{fault:?}: {error}");
        assert_eq!(
            bucket.export_value(&VersionSelector::Version(stored_version)).await.unwrap(),
            1
        );
        let list = async |volume: &Arc<Volume>| volume.list_commits(|_| Ok(())).await;
        assert!(!bucket.run_process(create_options(), list).await.unwrap().is_empty());
        bucket.restore_version(&time).await.unwrap();
        assert_eq!(bucket.export_latest().await, 1, "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn window_keeps_every_commit_while_no_segment_is_stored() {
    let bucket = Bucket::new(1);
    let write = async |volume: &Arc<Volume>| {
        let directory = WritableDirectory::open(volume).await.unwrap();
        let version = commit_value(&directory, 1).await;
        // The entry of each later commit has these names, which gives 6 MB in total.
        let names = Vec::from_iter((0..400).map(|index| format!("{index:250}")));
        let files = Vec::from_iter(names.iter().map(|name| directory.create_file(name).unwrap()));
        for value in 2..62 {
            for file in [&files[0], &files[399]] {
                file.set_size(value.into()).await.unwrap();
                file.flush().await.unwrap();
            }
            commit_value(&directory, value).await;
        }
        version
    };
    *bucket.refused_write_prefix.lock() = Some("commits/");
    let version = bucket.run_process(create_options(), write).await;
    assert!(bucket.objects.lock()["manifest"].body.len() > 4 << 20);
    assert_eq!(bucket.export_value(&VersionSelector::Version(version)).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn first_commit_of_a_writer_with_a_wrong_clock_has_the_time_of_the_store() {
    let bucket = Bucket::new(1);
    bucket.write_values(create_options(), &[1]).await;
    sleep(Duration::from_secs(5)).await;
    let time = VersionSelector::At(TimeSelector::Absolute(bucket.get_time()));
    sleep(Duration::from_secs(5)).await;
    *bucket.has_slow_writer_clock.lock() = true;
    bucket.write_values(create_options(), &[2]).await;
    assert_eq!(bucket.export_value(&time).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn dormant_writer_stores_its_restore_point_promptly() {
    let bucket = Bucket::new(1);
    let write = async |volume: &Arc<Volume>| {
        let directory = WritableDirectory::open(volume).await.unwrap();
        for value in 1..=2 {
            sleep(Duration::from_secs(100)).await;
            commit_value(&directory, value).await;
            sleep(Duration::from_secs(16)).await;
            assert_eq!(volume.list_restore_points().await.unwrap().len(), value as usize);
        }
    };
    let dormancy_timeout = Duration::from_secs(2);
    bucket.run_process(Options { dormancy_timeout, ..create_options() }, write).await;
}

#[tokio::test(start_paused = true)]
async fn collector_keeps_commits_whose_expiry_it_cannot_record_unless_leases_are_refused() {
    for refuses_leases in [false, true] {
        let bucket = Bucket::new(1);
        let versions = bucket.write_values(create_options(), &Vec::from_iter(2..=30)).await;
        // This round records the age of the last restore point.
        bucket.collect_garbage().await.unwrap();
        sleep(Duration::from_secs(7200)).await;
        *bucket.oversized_prefixes.lock() =
            ["history-summary"].into_iter().chain(refuses_leases.then_some("leases/")).collect();
        let segment_keys = bucket.list_keys("commits/");
        bucket.collect_garbage().await.unwrap();
        if refuses_leases {
            assert!(bucket.list_keys("commits/").len() < segment_keys.len());
        } else {
            let selector = VersionSelector::Version(versions[10]);
            assert_eq!(bucket.export_value(&selector).await.unwrap(), 12);
            assert_eq!(bucket.list_keys("commits/"), segment_keys);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lower_retention_records_the_expiry_of_commits_in_a_store_that_has_room_for_a_lease() {
    let (bucket, mut versions) = (Bucket::new(1), Vec::new());
    for value in 1..=16 {
        versions.extend(bucket.write_values(create_options(), &[value]).await);
    }
    let measure_lease = async |volume: &Arc<Volume>| {
        let reader = Reader::open(volume).await.unwrap();
        let key = bucket.list_keys("leases/").remove(0);
        let lease_bytes = bucket.objects.lock()[&key].body.len();
        reader.close().await;
        lease_bytes
    };
    let lease_bytes = bucket.run_process(create_options(), measure_lease).await;
    *bucket.max_object_bytes.lock() = Some(lease_bytes);
    let make_room = async |volume: &Arc<Volume>| {
        volume.change_retention_in_full_store(Duration::ZERO, |_| Ok(())).await.unwrap()
    };
    bucket.run_process(create_options(), make_room).await;
    assert_eq!(bucket.list_keys("logs/").len(), 1);
    let error = bucket.export_value(&VersionSelector::Version(versions[14])).await.unwrap_err();
    assert!(error.to_string().contains("precedes the commit window"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn restore_point_whose_upload_was_slow_has_a_gap_at_its_own_time() {
    for (upload_seconds, has_gap) in [(3, false), (10, true)] {
        let bucket = Bucket::new(1);
        let version = bucket.write_values(create_options(), &[1]).await[0];
        bucket.write_and_kill(create_options(), &[2]).await;
        for (_, object) in
            bucket.objects.lock().iter_mut().filter(|(key, _)| key.starts_with("history/"))
        {
            object.modified_at += Duration::from_secs(upload_seconds);
        }
        sleep(Duration::from_secs(60)).await;
        let restore = async |volume: &Arc<Volume>| {
            let point = volume.list_restore_points().await.unwrap().pop().unwrap();
            let (selector, recovery) =
                (VersionSelector::At(TimeSelector::Absolute(point.time)), Recovery::new(volume));
            let refuse = |gap: HistoryGap| Err(Error::InvalidArgument(gap.to_string()));
            let result = recovery.restore_version(&selector, true, refuse, &NoProgress).await;
            recovery.close().await;
            result.map(|report| report.source_version)
        };
        match bucket.run_process(create_options(), restore).await {
            Ok(restored_version) => assert_eq!(restored_version, version),
            Err(error) => assert!(error.to_string().contains("lacks any commit"), "{error}"),
        }
        assert_eq!(bucket.export_latest().await, if has_gap { 2 } else { 1 });
    }
}
