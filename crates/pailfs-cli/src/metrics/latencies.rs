//! The latency histograms of a daemon, as Prometheus metric families.

use pailfs_engine::Volume;
use pailfs_store::{LATENCY_BOUNDS_SECONDS, LatencyCounts};
use prometheus::proto::{Bucket, Histogram, LabelPair, Metric, MetricFamily, MetricType};

/// One histogram, with the name and the value of its label if its family has several.
type Series = (Option<(&'static str, &'static str)>, LatencyCounts);

/// The name, the help text and the series of each family.
#[derive(Default)]
pub struct Latencies(Vec<(&'static str, &'static str, Vec<Series>)>);

impl Latencies {
    pub fn collect(volume: &Volume) -> Self {
        let reads = volume.get_read_latencies();
        let sources = [
            ("memory", &reads.memory),
            ("disk", &reads.disk),
            ("remote", &reads.remote),
            ("remote_scan", &reads.remote_scan),
        ];
        let reads =
            sources.map(|(name, histogram)| (Some(("source", name)), histogram.get_counts()));
        let (store_reads, store_writes) = volume.get_store().get_request_latencies();
        let requests =
            vec![(Some(("kind", "read")), store_reads), (Some(("kind", "write")), store_writes)];
        let syncs = vec![(None, volume.get_sync_latency().get_counts())];
        Self(vec![
            ("pailfs_read_duration_seconds", "Duration of reads, by their source", reads.into()),
            (
                "pailfs_store_request_duration_seconds",
                "Duration of requests to the store",
                requests,
            ),
            ("pailfs_sync_duration_seconds", "Duration of syncs", syncs),
        ])
    }

    /// Returns the families, with `labels` on every series.
    pub(super) fn build_families(&self, labels: &[(&str, &str)]) -> Vec<MetricFamily> {
        let build_family = |(name, help, series): &(&str, &str, Vec<Series>)| {
            let mut family = MetricFamily::default();
            family.set_name((*name).to_owned());
            family.set_help((*help).to_owned());
            family.set_field_type(MetricType::HISTOGRAM);
            family.set_metric(series.iter().map(|series| build_metric(series, labels)).collect());
            family
        };
        self.0.iter().map(build_family).collect()
    }
}

fn build_metric((label, counts): &Series, labels: &[(&str, &str)]) -> Metric {
    let build_label = |&(name, value): &(&str, &str)| {
        let mut pair = LabelPair::default();
        pair.set_name(name.to_owned());
        pair.set_value(value.to_owned());
        pair
    };
    let build_bucket = |(bound, count)| {
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(bound);
        bucket.set_cumulative_count(count);
        bucket
    };
    let mut histogram = Histogram::default();
    histogram.set_sample_count(counts.count);
    histogram.set_sample_sum(counts.total.as_secs_f64());
    let buckets = LATENCY_BOUNDS_SECONDS.into_iter().zip(counts.cumulative_counts);
    histogram.set_bucket(buckets.map(build_bucket).collect());
    let mut metric = Metric::default();
    metric.set_label(labels.iter().chain(label).map(build_label).collect());
    metric.set_histogram(histogram);
    metric
}
