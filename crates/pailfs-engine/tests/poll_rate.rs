//! A reader polls more often only while its volume has several versions in each poll interval.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::MemoryBackend;
use pailfs_engine::{Batch, Options, Reader, Writer};
use tokio::time::{Instant, sleep};

/// Returns the number of the reader's polls in 20 s, with a commit in each `commit_interval`.
async fn count_polls(writer: &Writer, reader: &Reader, commit_interval: Duration) -> usize {
    let deadline = Instant::now() + Duration::from_secs(20);
    let (mut heads, mut poll_count) = (reader.subscribe(), 0);
    let mut commit_times = tokio::time::interval(commit_interval);
    while Instant::now() < deadline {
        reader.record_activity();
        tokio::select! {
            _ = commit_times.tick() => drop(writer.commit(Batch::default()).await.expect("no fault")),
            _ = heads.changed() => poll_count += 1,
        }
    }
    poll_count
}

#[tokio::test(start_paused = true)]
async fn busy_volume_is_polled_twice_in_each_interval() {
    let backend = Arc::<MemoryBackend>::default();
    // A version of the maintenance would count as a further one.
    let options = Options { maintenance_interval: Duration::from_secs(3600), ..Options::default() };
    let writer = Writer::open(&backend.connect_with_options(options.clone())).await.unwrap();
    let reader = Reader::open(&backend.connect_with_options(options)).await.unwrap();
    sleep(Duration::from_millis(10)).await;
    for (milliseconds, expected) in [(1000, 19..=21), (100, 37..=41), (1000, 19..=23)] {
        let poll_count = count_polls(&writer, &reader, Duration::from_millis(milliseconds)).await;
        assert!(expected.contains(&poll_count), "{poll_count} polls at {milliseconds} ms");
    }
}
