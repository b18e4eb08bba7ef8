//! A process that lacks a required feature refuses before it changes anything.

mod common;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use common::MemoryBackend;
use pailfs_engine::format::{Features, Manifest};
use pailfs_engine::{Batch, Error, Options, Reader, Result, Volume, Writer};

fn assert_refused<T>(result: Result<T>, expected_operation: &str) {
    match result.map(drop) {
        Err(Error::UnsupportedFeature { name, operation }) => {
            assert_eq!((name.as_str(), operation), ("later", expected_operation));
        }
        other => panic!("expected a refusal to {expected_operation} the volume, not {other:?}"),
    }
}

struct Fixture {
    backend: Arc<MemoryBackend>,
    writer: Writer,
}

impl Fixture {
    /// Adds an unknown feature to the list that `select_list` returns, beside a running writer.
    async fn new(select_list: fn(&mut Features) -> &mut Vec<String>) -> Self {
        let backend = Arc::<MemoryBackend>::default();
        let volume = backend.connect_with_options(Options::default());
        let writer = Writer::open(&volume).await.expect("the volume is new");
        writer.wait_for_lease().await.expect("the store accepts leases");
        let require_feature = |manifest: &mut Manifest| {
            *select_list(&mut manifest.settings.features) = vec!["later".into()];
            Ok(())
        };
        volume.change_settings(require_feature).await.expect("no feature is required yet");
        Self { backend, writer }
    }

    fn connect_volume(&self) -> Arc<Volume> {
        self.backend.connect_with_options(Options::default())
    }

    fn read_bucket(&self) -> impl Debug + PartialEq + use<> {
        let objects = self.backend.objects.lock();
        let bodies = objects.iter().map(|(key, object)| (key.clone(), object.body.clone()));
        bodies.collect::<BTreeMap<String, Bytes>>()
    }

    async fn assert_no_writer(&self, operation: &str) {
        let (volume, before) = (self.connect_volume(), self.read_bucket());
        let name = "name".parse().expect("the name is valid");
        assert_refused(Writer::open(&volume).await, operation);
        assert_refused(Writer::open_if_idle(&volume, |_| Ok(())).await, operation);
        assert_refused(volume.change_settings(|_| Ok(())).await, operation);
        assert_refused(volume.create_named_snapshot(&name).await, operation);
        assert_refused(volume.delete_named_snapshot(&name).await, operation);
        assert_refused(self.writer.commit(Batch::default()).await, operation);
        assert_eq!(self.read_bucket(), before);
    }
}

#[tokio::test(start_paused = true)]
async fn writer_feature_stops_only_writers() {
    let fixture = Fixture::new(|features| &mut features.writer).await;
    fixture.assert_no_writer("write to").await;
    assert!(Reader::open(&fixture.connect_volume()).await.is_ok());
    let collected = fixture.connect_volume().collect_garbage(true).await;
    assert!(!matches!(collected, Err(Error::UnsupportedFeature { .. })));
}

#[tokio::test(start_paused = true)]
async fn collector_feature_stops_collectors_and_writers() {
    let fixture = Fixture::new(|features| &mut features.collector).await;
    assert_refused(fixture.connect_volume().collect_garbage(false).await, "collect garbage in");
    fixture.assert_no_writer("collect garbage in").await;
    assert!(Reader::open(&fixture.connect_volume()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn reader_feature_stops_every_process() {
    let fixture = Fixture::new(|features| &mut features.reader).await;
    assert_refused(Reader::open(&fixture.connect_volume()).await, "read");
    assert_refused(fixture.connect_volume().collect_garbage(false).await, "read");
    assert_refused(fixture.writer.confirm_ownership().await, "read");
    fixture.assert_no_writer("read").await;
}
