//! Opening a writer without fencing one that is alive.
//!
//! Invariants:
//!
//! - The timeout decides only *when* a standby takes over. Safety rests on the epoch alone.
//! - The takeover replaces only the manifest whose writer was found inactive. Of several standbys
//!   one therefore wins, and the others find a new writer.
//! - A refused takeover is no verdict: the newer version can be the last one of a writer that has
//!   closed since. A process that does not wait therefore repeats its check once.
//! - No timestamp is compared: any new version, and any new ETag of the heartbeat, is activity.
//! - A silent writer is asked again in each poll. That PUT also shows that the store accepts
//!   writes, without which no heartbeat can arrive. A store that limits the writes of a key gets
//!   one request a second, and its refusal shows that another standby has just sent one.
//! - Each of those polls also reads the writer's dormancy record, which can extend the timeout.
//! - A writer that sends no heartbeats is active for as long as it has a lease.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join, join4};
use pailfs_store::{Condition, ETag, Object, StoreError};
use tokio::time::sleep;

use super::Writer;
use super::failure_detector::FailureDetector;
use super::idle_check::LeaseWatch;
use super::takeover::read_predecessor;
use super::takeover_checks::run_checks;
use crate::format::{Envelope, FeatureRole, Heartbeat, HeartbeatRequest, Manifest, WriterId};
use crate::keys::{HEARTBEAT_KEY, HEARTBEAT_REQUEST_KEY};
use crate::{Error, Result, Version, Volume};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How often a standby renews its request while heartbeats arrive.
const REQUEST_INTERVAL: Duration = Duration::from_secs(20);
/// After this silence a heartbeat is overdue.
const OVERDUE_SILENCE: Duration = Duration::from_millis(1500);

/// What one poll has shown about the writer.
enum WriterStatus {
    /// The writer of this version has closed or died. Version 0 stands for an absent volume.
    Inactive(Version),
    /// With the evidence, which names the writer's host.
    Active(String),
    Undecided,
}

/// A standby's knowledge of the current writer.
struct WriterWatch<'a> {
    volume: &'a Volume,
    manifest: Option<(Manifest, ETag)>,
    heartbeat: Option<Object>,
    /// The writer that was last asked for heartbeats, and when.
    last_request: Option<(WriterId, Duration)>,
    detector: FailureDetector,
    /// The end of the last successful poll, and the number of failed requests until then.
    last_poll: (Duration, u64),
    lease_watch: LeaseWatch,
}

impl<'a> WriterWatch<'a> {
    fn new(volume: &'a Volume) -> Self {
        Self {
            volume,
            manifest: None,
            heartbeat: None,
            last_request: None,
            detector: FailureDetector::default(),
            last_poll: (volume.get_time(), 0),
            lease_watch: LeaseWatch::default(),
        }
    }

    fn get_version(&self) -> Option<Version> {
        self.manifest.as_ref().map(|(manifest, _)| manifest.version)
    }

    fn is_overdue(&self) -> bool {
        self.detector.get_total() >= OVERDUE_SILENCE
    }

    /// Returns the writer if this poll must ask it for heartbeats.
    fn find_due_request(&self) -> Option<WriterId> {
        let writer_id = self.manifest.as_ref()?.0.writer_id;
        let interval = match self.is_overdue() {
            true => self.volume.store.get_key_write_interval(),
            false => REQUEST_INTERVAL,
        };
        let is_requested = self.last_request.is_some_and(|(requested_id, sent_at)| {
            requested_id == writer_id && self.volume.get_time() - sent_at < interval
        });
        (!is_requested && writer_id.sends_heartbeats()).then_some(writer_id)
    }

    /// Reads the manifest and the heartbeat. Returns whether there is a new version or heartbeat.
    async fn refresh_objects(&mut self) -> Result<bool> {
        let (volume, store) = (self.volume, &self.volume.store);
        let (requested_id, sent_at) = (self.find_due_request(), volume.get_time());
        let request = OptionFuture::from(requested_id.map(async |WriterId(writer_id)| {
            let body = HeartbeatRequest { writer_id, nonce: volume.generate_random() }.encode();
            match store
                .write_unless_contended(HEARTBEAT_REQUEST_KEY, &body, &Condition::Always)
                .await
            {
                Err(error) if error.is_key_refusal() => Ok(()),
                result => result.map(drop),
            }
        }));
        let read_manifest = async {
            match &self.manifest {
                Some((_, etag)) => volume.poll_manifest(store, etag).await,
                None => volume.read_manifest().await.map(Some),
            }
        };
        let overdue_manifest = self.manifest.as_ref().filter(|_| self.is_overdue());
        let read_dormancy = OptionFuture::from(
            overdue_manifest.map(|(manifest, _)| volume.read_dormant_interval(manifest)),
        );
        let (manifest, heartbeat, request, dormant_interval) =
            join4(read_manifest, store.get(HEARTBEAT_KEY), request, read_dormancy).await;
        self.detector.record_dormancy(dormant_interval.transpose()?.unwrap_or_default());
        let (manifest, heartbeat, _) = (manifest?, heartbeat?, request.transpose()?);
        self.last_request = requested_id.map(|id| (id, sent_at)).or(self.last_request);
        let get_etag = |object: &Option<Object>| object.as_ref().map(|object| object.etag.clone());
        let previous = (self.get_version(), get_etag(&self.heartbeat));
        if let (Some((old, _)), Some((new, _))) = (&self.manifest, &manifest)
            && old.writer_id != new.writer_id
        {
            // The silence of a dead writer says nothing about the gaps of its successor.
            self.detector = FailureDetector::default();
        }
        (self.manifest, self.heartbeat) = (manifest.or(self.manifest.take()), heartbeat);
        Ok(previous != (self.get_version(), get_etag(&self.heartbeat)))
    }

    fn record_poll(&mut self, has_changed: bool) {
        let (store, now) = (&self.volume.store, self.volume.get_time());
        let metrics = store.get_metrics();
        let fault_count = (metrics.failed_requests + metrics.throttled_requests)
            .saturating_sub(store.count_key_refusals());
        let (previous_at, previous_count) =
            std::mem::replace(&mut self.last_poll, (now, fault_count));
        if has_changed {
            self.detector.record_activity();
        } else {
            self.detector.record_silent_poll(now - previous_at, fault_count > previous_count);
        }
    }

    async fn poll_writer(
        &mut self,
        check_manifest: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<WriterStatus> {
        let previous_version = self.get_version();
        let has_changed = match self.refresh_objects().await {
            Err(Error::VolumeNotFound) => return Ok(WriterStatus::Inactive(Version(0))),
            result => result?,
        };
        self.record_poll(has_changed);
        let (manifest, _) = self.manifest.as_ref().expect("the poll has read the manifest");
        manifest.check_features(FeatureRole::Writer)?;
        check_manifest(manifest)?;
        if !manifest.writer_id.sends_heartbeats() {
            let evidence = self.lease_watch.find_live_lease(self.volume, manifest).await?;
            return Ok(
                evidence.map_or(WriterStatus::Inactive(manifest.version), WriterStatus::Active)
            );
        }
        let heartbeat = self.heartbeat.as_ref().and_then(|object| {
            let heartbeat = Heartbeat::decode(HEARTBEAT_KEY, &object.body).ok()?;
            (heartbeat.writer_id == manifest.writer_id.0).then_some(heartbeat)
        });
        if let Some(heartbeat) = &heartbeat {
            self.detector.record_heartbeat(heartbeat);
        }
        let is_closed = heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.is_closed);
        let is_alive = previous_version.is_some_and(|version| {
            version != manifest.version || has_changed && heartbeat.is_some()
        });
        Ok(if is_closed || self.detector.has_timed_out() {
            WriterStatus::Inactive(manifest.version)
        } else if is_alive {
            WriterStatus::Active(describe_writer(manifest))
        } else {
            if previous_version.is_none() {
                // The next poll sends a request, and nothing may be written after a rollback.
                self.volume.check_rollback(manifest).await?;
            }
            WriterStatus::Undecided
        })
    }
}

fn describe_writer(manifest: &Manifest) -> String {
    format!("{:?} has it open with epoch {}", manifest.writer_host, manifest.epoch)
}

/// Fails unless `manifest` still has the `inactive_version` that a standby has found.
pub fn check_inactive_version(manifest: &Manifest, inactive_version: Version) -> Result<()> {
    if manifest.version == inactive_version {
        return Ok(());
    }
    Err(Error::WriterRunning(describe_writer(manifest)))
}

impl Volume {
    /// Returns the newest version if its writer has closed or died, and version 0 if the volume is
    /// absent. Otherwise fails with [`Error::WriterRunning`]. Fences no one.
    pub async fn find_inactive_version(
        &self,
        check_manifest: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Version> {
        let mut watch = WriterWatch::new(self);
        loop {
            match watch.poll_writer(&check_manifest).await? {
                WriterStatus::Inactive(version) => return Ok(version),
                WriterStatus::Active(evidence) => return Err(Error::WriterRunning(evidence)),
                WriterStatus::Undecided => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Like [`Volume::find_inactive_version`], but waits for any time, also through outages.
    pub async fn wait_for_inactive_version(&self) -> Result<Version> {
        let (mut watch, mut last_evidence) = (WriterWatch::new(self), None);
        loop {
            let outcome = watch.poll_writer(|_| Ok(())).await.map(|status| {
                // A replica gets a writer only after its promotion, even if its follower has died.
                match watch.manifest.as_ref().and_then(|(manifest, _)| manifest.get_replica_state())
                {
                    Some(state) => {
                        WriterStatus::Active(format!("the follower of {}", state.source_url))
                    }
                    None => status,
                }
            });
            self.record_outcome("standby", &outcome);
            match outcome {
                Ok(WriterStatus::Inactive(version)) => return Ok(version),
                Ok(WriterStatus::Active(evidence)) if last_evidence.as_ref() != Some(&evidence) => {
                    tracing::info!(writer = evidence, "waiting as a standby");
                    last_evidence = Some(evidence);
                }
                Ok(_) => {}
                Err(error) if error.is_outage() => {}
                // Credentials that have worked usually come back.
                Err(Error::Store(StoreError::Rejected(_)))
                    if watch.last_request.is_some() || watch.lease_watch.has_lease() => {}
                Err(error) => return Err(error),
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl Writer {
    /// Like [`Writer::open_if`], but fails with [`Error::WriterRunning`] if the current writer is
    /// active, or if another one opens meanwhile and stays active.
    pub async fn open_if_idle(
        volume: &Arc<Volume>,
        check_manifest: impl Fn(&Manifest) -> Result<()>,
    ) -> Result<Self> {
        let check_manifest = |manifest: &Manifest| {
            volume.options.check_replica_access(manifest).and_then(|()| check_manifest(manifest))
        };
        let mut may_repeat = true;
        loop {
            let (inactive_version, predecessor) =
                join(volume.find_inactive_version(&check_manifest), read_predecessor(volume)).await;
            let (inactive_version, predecessor) = (inactive_version?, predecessor?);
            let check_version = |manifest: &Manifest| {
                check_manifest(manifest)?;
                check_inactive_version(manifest, inactive_version)
            };
            let open = async {
                let checks = run_checks(volume, predecessor, &check_version).await?;
                Self::replace_writer(volume, checks, &check_version).await
            };
            match open.await {
                Err(Error::WriterRunning(_)) if take(&mut may_repeat) => {}
                result => return result,
            }
        }
    }
}
