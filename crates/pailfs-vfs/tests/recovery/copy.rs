//! A repeated copy replaces only commits that its source provably has had.

use std::sync::Arc;
use std::time::Duration;

use pailfs_engine::{Options, VersionSelector};

use crate::bucket::{Bucket, Fault};
use crate::commands::{create_options, create_options_without_history};

async fn open_idle_writers(bucket: &Arc<Bucket>, writer_count: usize) {
    for _ in 0..writer_count {
        bucket.write_values(Options::default(), &[]).await;
    }
}

async fn assert_refusal(source: &Arc<Bucket>, target: &Arc<Bucket>, cause: &str) {
    let error = source.copy_to(target, false).await.expect_err(cause).to_string();
    assert!(error.contains(cause), "{error}");
    assert_eq!(target.export_latest().await, 2);
}

/// Returns a source without history whose value 2 has been copied, and then replaced with 3 by the last of
/// `writer_count` writers. A rollback precedes those, and keeps the copy's receipt.
async fn create_source(
    target: &Arc<Bucket>,
    is_rolled_back: bool,
    writer_count: usize,
) -> Arc<Bucket> {
    let source = Bucket::new(1);
    source.write_values(create_options_without_history(), &[1]).await;
    let older_objects = source.objects.lock().clone();
    source.write_values(create_options(), &[2]).await;
    source.copy_to(target, false).await.unwrap();
    if is_rolled_back {
        source.objects.lock().extend(older_objects);
    }
    open_idle_writers(&source, writer_count - 1).await;
    source.write_values(create_options(), &[3]).await;
    source
}

#[tokio::test(start_paused = true)]
async fn only_a_rolled_back_source_is_refused_after_any_number_of_writers() {
    for writer_count in [1, 20, 257, 600] {
        let target = Bucket::new(2);
        let source = create_source(&target, true, writer_count).await;
        assert_refusal(&source, &target, "does not continue from").await;

        let target = Bucket::new(2);
        create_source(&target, false, writer_count).await.copy_to(&target, false).await.unwrap();
        assert_eq!(target.export_latest().await, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn source_is_refused_without_the_record_of_its_writers() {
    for fault in [Fault::Missing, Fault::Damaged, Fault::Refused, Fault::Throttled] {
        let target = Bucket::new(2);
        let source = create_source(&target, true, 300).await;
        source.apply_fault("writers", fault);
        assert_refusal(&source, &target, "writers").await;
        source.copy_to(&target, true).await.unwrap();
        source.write_values(create_options(), &[4]).await;
        source.copy_to(&target, false).await.unwrap();
    }
}

/// Returns a source whose value 2 has been copied, the selector of its value 1, and the keys of the log
/// objects that only the value 2 needs.
async fn create_copied_source(target: &Arc<Bucket>) -> (Arc<Bucket>, VersionSelector, Vec<String>) {
    let source = Bucket::new(1);
    source.write_values(create_options(), &[1]).await;
    let (older, older_keys) =
        (source.create_snapshot("older").await.unwrap(), source.list_keys("logs/"));
    source.write_values(create_options(), &[2]).await;
    source.copy_to(target, false).await.unwrap();
    let mut keys = source.list_keys("logs/");
    keys.retain(|key| !older_keys.contains(key));
    (source, older, keys)
}

#[tokio::test(start_paused = true)]
async fn unreadable_lineage_hides_no_lost_commit() {
    for fault in [Fault::Damaged, Fault::Refused, Fault::Throttled] {
        let target = Bucket::new(2);
        let (source, older, keys) = create_copied_source(&target).await;
        keys.iter().for_each(|key| source.apply_fault(key, Fault::Missing));
        source.restore_version(&older).await.unwrap();
        source.apply_fault("lineage", fault);
        assert_refusal(&source, &target, "lineage").await;
        // This copy replaces a damaged lineage.
        source.copy_to(&Bucket::new(3), false).await.unwrap();
        assert_refusal(&source, &target, "lineage").await;

        source.copy_to(&target, true).await.unwrap();
        source.read_errors.lock().clear();
        source.write_values(create_options(), &[3]).await;
        source.copy_to(&target, false).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_of_an_absent_lineage_is_no_damage() {
    let target = Bucket::new(2);
    let source = create_source(&target, false, 1).await;
    source.apply_fault("lineage", Fault::Missing);
    source.apply_fault("lineage", Fault::Refused);
    source.copy_to(&target, false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn restore_records_each_failure_of_an_object_as_a_loss() {
    for fault in [Fault::Missing, Fault::Damaged, Fault::Refused, Fault::Throttled] {
        let target = Bucket::new(2);
        let (source, older, keys) = create_copied_source(&target).await;
        keys.iter().for_each(|key| source.apply_fault(key, fault));
        source.restore_version(&older).await.unwrap();
        assert_refusal(&source, &target, "was damaged").await;
    }
}

#[tokio::test(start_paused = true)]
async fn restore_records_no_outage_as_a_loss() {
    let target = Bucket::new(2);
    let (source, older, keys) = create_copied_source(&target).await;
    *source.outage_trigger.lock() = Some((keys[0].clone(), Duration::from_secs(100)));
    source.restore_version(&older).await.unwrap();
    assert!(source.outage_trigger.lock().is_none(), "the outage has not started");
    source.copy_to(&target, false).await.unwrap();
    assert_eq!(target.export_latest().await, 1);
}
