//! The status of a mount as Prometheus metric families.

use std::collections::BTreeMap;

use pailfs_client::protocol::ReaderReport;
use pailfs_vfs::PeerStatus;
use prometheus::proto::MetricFamily;
use prometheus::{Gauge, GaugeVec, IntCounter, Opts, Registry, Result, TextEncoder};

use crate::status::{MountState, MountStatus};

/// Returns `statuses` in the Prometheus text format, in which a family's samples are adjacent.
pub fn encode_statuses(statuses: &[MountStatus]) -> Result<String> {
    let mut families: BTreeMap<String, MetricFamily> = BTreeMap::new();
    for status in statuses {
        for mut family in build_families(status)? {
            let samples = family.take_metric();
            families.entry(family.name().to_owned()).or_insert(family).mut_metric().extend(samples);
        }
    }
    TextEncoder::new().encode_to_string(&Vec::from_iter(families.into_values()))
}

fn build_families(status: &MountStatus) -> Result<Vec<MetricFamily>> {
    let families = Families { registry: Registry::new(), status };
    families.add_mount_gauges()?;
    families.add_reader_gauges()?;
    families.add_volume_gauges()?;
    families.add_counters()?;
    status.peers.iter().try_for_each(|peers| families.add_peer_metrics(peers))?;
    let labels = [("role", &*status.role), ("url", &*status.volume.url)];
    let histograms = status.latencies.build_families(&labels);
    Ok([families.registry.gather(), histograms].concat())
}

struct Families<'a> {
    registry: Registry,
    status: &'a MountStatus,
}

impl Families<'_> {
    fn create_options(&self, name: &str, help: &str) -> Opts {
        Opts::new(name, help)
            .namespace("pailfs")
            .const_label("url", &self.status.volume.url)
            .const_label("role", &self.status.role)
    }

    /// Adds a gauge with one sample for each value of `label`.
    fn add_labeled_gauge(
        &self,
        name: &str,
        help: &str,
        label: &str,
        samples: impl IntoIterator<Item = (impl AsRef<str>, f64)>,
    ) -> Result<()> {
        let gauge = GaugeVec::new(self.create_options(name, help), &[label])?;
        for (label_value, value) in samples {
            gauge.get_metric_with_label_values(&[label_value.as_ref()])?.set(value);
        }
        self.registry.register(Box::new(gauge))
    }

    fn add_gauge(&self, name: &str, help: &str, value: f64) -> Result<()> {
        let gauge = Gauge::with_opts(self.create_options(name, help))?;
        gauge.set(value);
        self.registry.register(Box::new(gauge))
    }

    fn add_counter(&self, name: &str, help: &str, value: u64) -> Result<()> {
        let counter = IntCounter::with_opts(self.create_options(&format!("{name}_total"), help))?;
        counter.inc_by(value);
        self.registry.register(Box::new(counter))
    }

    fn add_peer_metrics(&self, PeerStatus { group, share }: &PeerStatus) -> Result<()> {
        for (name, help, value) in [
            ("peer_members", "Members of the group", group.member_count as u64),
            ("peer_unreachable_members", "Failing members", group.unreachable_count as u64),
            ("peer_share_bytes", "Size of this member's share", share.share_bytes),
            ("peer_retained_bytes", "Part of the share that fits the cache", share.retained_bytes),
            ("peer_preloaded_bytes", "Part of the share that is cached", share.preloaded_bytes),
        ] {
            self.add_gauge(name, help, value as f64)?;
        }
        for (name, help, value) in [
            ("peer_hits", "Chunks that a peer delivered", group.hits),
            ("peer_misses", "Chunks that no peer delivered", group.misses),
            ("peer_failed_requests", "Timeouts, errors and wrong bytes", group.failed_requests),
            ("peer_served_chunks", "Chunks delivered to peers", group.served_chunks),
            ("peer_refused_connections", "Connections of non-members", group.refused_connections),
        ] {
            self.add_counter(name, help, value)?;
        }
        Ok(())
    }

    fn add_mount_gauges(&self) -> Result<()> {
        let status = self.status;
        let states =
            MountState::ALL.map(|state| (state.to_string(), (state == status.state).into()));
        self.add_labeled_gauge("state", "1 for the current state of the mount", "state", states)?;
        let tasks =
            status.task_errors.iter().map(|(task, error)| (task, (!error.recovered).into()));
        self.add_labeled_gauge("task_failing", "1 if the task's last run failed", "task", tasks)?;
        for (name, help, value) in [
            (
                "staleness_seconds",
                "Time since the snapshot was confirmed",
                status.staleness_seconds,
            ),
            (
                "lease_remaining_seconds",
                "Time until the lease ends, unless it is renewed",
                status.lease_remaining_seconds,
            ),
            (
                "oldest_open_snapshot_age_seconds",
                "Staleness of the oldest snapshot that has an open file",
                status.oldest_open_snapshot_age_seconds,
            ),
            (
                "last_commit_age_seconds",
                "Time since this process first saw the latest version",
                status.last_commit_age_seconds,
            ),
            (
                "unsynced_bytes",
                "Written bytes that no sync has published",
                status.unsynced_bytes.map(|byte_count| byte_count as f64),
            ),
        ] {
            value.map_or(Ok(()), |value| self.add_gauge(name, help, value))?;
        }
        self.add_gauge("open_files", "Open data files", status.open_files as f64)
    }

    fn add_reader_gauges(&self) -> Result<()> {
        let add_gauge = |name, help, get_value: fn(&ReaderReport) -> Option<f64>| {
            let samples = (self.status.readers.iter())
                .filter_map(|(session, reader)| Some((session, get_value(reader)?)));
            self.add_labeled_gauge(name, help, "session", samples)
        };
        add_gauge(
            "reader_staleness_seconds",
            "Staleness of the version that queries get",
            |reader| reader.staleness_seconds,
        )?;
        add_gauge(
            "reader_failed_advances",
            "Advances that have failed since the attach",
            |reader| Some(reader.failure_count as f64),
        )?;
        add_gauge("reader_replicas", "Open replicas", |reader| Some(reader.replica_count as f64))?;
        add_gauge(
            "reader_revoked_replicas",
            "Replicas revoked at the limit since the attach",
            |reader| Some(reader.revocation_count as f64),
        )?;
        add_gauge("reader_oldest_transaction_seconds", "Age of the oldest transaction", |reader| {
            reader.oldest_transaction_seconds
        })
    }

    fn add_volume_gauges(&self) -> Result<()> {
        let volume = &self.status.volume;
        for (name, help, value) in [
            ("version", "Version of the last sync", volume.version.0),
            ("epoch", "Epoch of the writer", volume.epoch.0),
            ("live_bytes", "Stored size of the live chunks", volume.live_bytes),
            ("stored_bytes", "Size of all log objects and tables", volume.stored_bytes),
            ("retired_bytes", "Size of the objects that await deletion", volume.retired_bytes),
        ] {
            self.add_gauge(name, help, value as f64)?;
        }
        let sizes = volume.files.iter().map(|(name, size)| (name, *size as f64));
        self.add_labeled_gauge("file_size_bytes", "Size of each file", "file", sizes)
    }

    fn add_counters(&self) -> Result<()> {
        let (cache, store) = (&self.status.cache.counts, &self.status.store);
        for (name, help, value) in [
            ("cache_memory_hits", "Chunk reads served from memory", cache.memory_hits),
            ("cache_disk_hits", "Chunk reads served from the disk cache", cache.disk_hits),
            ("cache_misses", "Chunk reads that missed both caches", cache.misses),
            ("store_requests", "Requests to the store", store.requests),
            ("store_hedged_requests", "Duplicates of slow requests", store.hedged_requests),
            ("store_throttled_requests", "Throttled requests", store.throttled_requests),
            ("store_failed_requests", "Requests that failed or timed out", store.failed_requests),
            ("store_downloaded_bytes", "Body bytes of successful GETs", store.downloaded_bytes),
            ("store_uploaded_bytes", "Body bytes of successful PUTs", store.uploaded_bytes),
        ] {
            self.add_counter(name, help, value)?;
        }
        Ok(())
    }
}
