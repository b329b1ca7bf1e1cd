//! The counters and histograms that a gateway maintains as it serves requests.

use std::sync::Arc;
use std::time::Duration;

use folkring_api::v1::{Outcome, Reason};
use folkring_statistics::LATENCY_BUCKETS_S;
pub use folkring_statistics::OperationKind;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use rustc_hash::FxHashMap;

type Labels<const COUNT: usize> = [(&'static str, &'static str); COUNT];

pub struct Metrics {
    pub registry: Registry,
    write_counts: Family<Labels<3>, Counter>,
    write_latencies: Family<Labels<2>, Histogram>,
    pub undecoded_refusal_count: Counter,
    pub connection_count: Gauge,
    pub feed_stream_count: Gauge,
    pub member_stream_count: Gauge,
    pub snapshot_stream_count: Gauge,
    pub transaction_count: Counter,
    pub loop_count: Counter,
    pub feed_change_count: Counter,
    pub feed_byte_count: Counter,
    pub feed_log_read_count: Counter,
    pub snapshot_copy_count: Counter,
    pub snapshot_offer_count: Counter,
}

pub fn create_registry() -> Registry {
    Registry::with_prefix("folkring")
}

pub fn add_metric<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub fn new() -> Self {
        let mut owned_registry = create_registry();
        let registry = &mut owned_registry;
        let write_latencies: Family<_, _> =
            Family::new_with_constructor(|| Histogram::new(LATENCY_BUCKETS_S));
        registry.register(
            "write_duration_seconds",
            "Time from a write's arrival to its result",
            write_latencies.clone(),
        );
        Self {
            write_latencies,
            write_counts: add_metric(registry, "writes", "Results of writes at this gateway"),
            undecoded_refusal_count: add_metric(
                registry,
                "undecoded_refusals",
                "Writes refused before decoding, which `writes` omits",
            ),
            connection_count: add_metric(registry, "connections", "Open client connections"),
            feed_stream_count: add_metric(registry, "feed_streams", "Open feed streams"),
            member_stream_count: add_metric(registry, "member_streams", "Open streams of members' events"),
            snapshot_stream_count: add_metric(registry, "snapshot_streams", "Snapshot downloads in progress"),
            transaction_count: add_metric(registry, "transactions", "Transactions of the whole cluster"),
            loop_count: add_metric(registry, "loops", "Loops committed by the whole cluster"),
            feed_change_count: add_metric(registry, "feed_changes", "Changed offers in the feed"),
            feed_byte_count: add_metric(
                registry,
                "feed_bytes",
                "Bytes of the feed, per subscriber, while there is one",
            ),
            feed_log_read_count: add_metric(registry, "feed_log_reads", "Log reads for lagging subscribers"),
            snapshot_copy_count: add_metric(
                registry,
                "snapshot_copies",
                "Snapshots copied for downloads in pages",
            ),
            snapshot_offer_count: add_metric(registry, "snapshot_offers", "Offers sent in snapshot streams"),
            registry: owned_registry,
        }
    }

    pub fn get_write_counter(&self, kind: OperationKind, outcome: Outcome, reason: Reason) -> Counter {
        let reason = if reason == Reason::Unspecified { "" } else { reason.as_str_name() };
        let labels = [("operation", kind.as_str()), ("outcome", outcome.as_str_name()), ("reason", reason)];
        self.write_counts.get_or_create(&labels).clone()
    }
}

/// Adds one to a gauge for as long as it exists.
pub struct GaugeGuard(Gauge);

impl GaugeGuard {
    pub fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for GaugeGuard {
    fn drop(&mut self) {
        self.0.dec();
    }
}

/// Caches the series of each kind of result, which spares every write the hashing of its labels.
pub struct WriteRecorder {
    pub metrics: Arc<Metrics>,
    series: FxHashMap<(OperationKind, Outcome, Reason), (Counter, Histogram)>,
}

impl WriteRecorder {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self { metrics, series: FxHashMap::default() }
    }

    pub fn record_result(
        &mut self,
        kind: OperationKind,
        outcome: Outcome,
        reason: Reason,
        latency: Duration,
    ) {
        let (counter, histogram) = self.series.entry((kind, outcome, reason)).or_insert_with(|| {
            let labels = [("operation", kind.as_str()), ("outcome", outcome.as_str_name())];
            let histogram = self.metrics.write_latencies.get_or_create(&labels).clone();
            (self.metrics.get_write_counter(kind, outcome, reason), histogram)
        });
        counter.inc();
        histogram.observe(latency.as_secs_f64());
    }
}
