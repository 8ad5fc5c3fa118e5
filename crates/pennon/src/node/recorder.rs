//! The recorder of a node's metrics.
//!
//! Counters and gauges are those of `metrics-exporter-prometheus`. Its histograms buffer each value,
//! also each of a `record_many`, so the weighted samples of fetches would cost as much as all fetches.

use std::{
    collections::BTreeMap,
    fmt::Write,
    sync::{
        Arc, RwLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use metrics::{
    Counter, Gauge, Histogram, HistogramFn, Key, KeyName, Metadata, Recorder, SharedString, Unit,
};
use metrics_exporter_prometheus::{
    PrometheusBuilder, PrometheusRecorder, formatting::sanitize_label_value,
};

/// 15 ms is the target of fetches.
const BUCKET_BOUNDS_S: [f64; 24] = [
    25e-6,
    50e-6,
    100e-6,
    250e-6,
    500e-6,
    0.001,
    0.002,
    0.003,
    0.005,
    0.0075,
    0.01,
    0.015,
    0.025,
    0.05,
    0.075,
    0.1,
    0.15,
    0.25,
    0.5,
    1.0,
    2.5,
    5.0,
    15.0,
    f64::INFINITY,
];
/// Its tables have a row for each metric, which is the metric's `# HELP`.
const REFERENCE: &str = include_str!("../../../../docs/metrics.md");

/// Of durations in seconds.
#[derive(Default)]
struct BucketCounts {
    counts: [AtomicU64; BUCKET_BOUNDS_S.len()],
    sum_us: AtomicU64,
}

impl HistogramFn for BucketCounts {
    fn record(&self, value: f64) {
        self.record_many(value, 1);
    }

    fn record_many(&self, value: f64, count: usize) {
        let index = BUCKET_BOUNDS_S.partition_point(|bound| *bound < value);
        self.counts[index].fetch_add(count as u64, Relaxed);
        self.sum_us.fetch_add((value * 1e6 * count as f64).round() as u64, Relaxed);
    }
}

pub(super) struct NodeRecorder {
    scalars: PrometheusRecorder,
    histograms: RwLock<BTreeMap<Key, Arc<BucketCounts>>>,
    descriptions: BTreeMap<&'static str, &'static str>,
}

impl NodeRecorder {
    pub fn new() -> Self {
        let scalars = PrometheusBuilder::new().build_recorder();
        let descriptions = BTreeMap::from_iter(REFERENCE.lines().filter_map(parse_reference_row));
        for (name, description) in &descriptions {
            // The exporter keeps descriptions by name, for any type of metric.
            scalars.describe_gauge((*name).into(), None, (*description).into());
        }
        Self { scalars, histograms: RwLock::default(), descriptions }
    }

    pub fn render_scalars(&self) -> String {
        self.scalars.handle().render()
    }

    /// In the text format of Prometheus.
    pub fn render_metrics(&self) -> String {
        let mut text = self.render_scalars();
        self.write_histograms(&mut text).expect("a write to a string succeeds");
        text
    }

    fn write_histograms(&self, text: &mut String) -> std::fmt::Result {
        let histograms = Vec::from_iter(self.histograms.read().expect("no writer panics").clone());
        let mut previous_name = "";
        for (key, histogram) in &histograms {
            let name = key.name();
            if std::mem::replace(&mut previous_name, name) != name {
                let description = self.descriptions.get(name).unwrap_or(&"");
                writeln!(text, "# HELP {name} {description}\n# TYPE {name} histogram")?;
            }
            let labels = key.labels().map(|it| (it.key(), sanitize_label_value(it.value())));
            let labels =
                String::from_iter(labels.map(|(key, value)| format!("{key}=\"{value}\",")));
            let mut total_count = 0;
            for (bound, count) in BUCKET_BOUNDS_S.iter().zip(&histogram.counts) {
                total_count += count.load(Relaxed);
                let bound = if bound.is_finite() { bound.to_string() } else { "+Inf".into() };
                writeln!(text, "{name}_bucket{{{labels}le=\"{bound}\"}} {total_count}")?;
            }
            let labels = labels.strip_suffix(',').map_or(String::new(), |it| format!("{{{it}}}"));
            let sum_s = histogram.sum_us.load(Relaxed) as f64 / 1e6;
            writeln!(text, "{name}_sum{labels} {sum_s}\n{name}_count{labels} {total_count}")?;
        }
        Ok(())
    }
}

/// The name and the description in a row such as ``| `name{label}` | Description |``.
fn parse_reference_row(line: &str) -> Option<(&str, &str)> {
    let (metric, description) = line.strip_prefix("| `")?.strip_suffix(" |")?.split_once("` | ")?;
    Some((metric.split('{').next()?, description))
}

impl Recorder for NodeRecorder {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, metadata: &Metadata<'_>) -> Counter {
        self.scalars.register_counter(key, metadata)
    }

    fn register_gauge(&self, key: &Key, metadata: &Metadata<'_>) -> Gauge {
        self.scalars.register_gauge(key, metadata)
    }

    fn register_histogram(&self, key: &Key, _: &Metadata<'_>) -> Histogram {
        let histogram = self.histograms.read().expect("no writer panics").get(key).cloned();
        Histogram::from_arc(histogram.unwrap_or_else(|| {
            let mut histograms = self.histograms.write().expect("no writer panics");
            histograms.entry(key.clone()).or_default().clone()
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weighted_sample_counts_in_every_later_bucket_and_metrics_have_their_help() {
        let recorder = NodeRecorder::new();
        metrics::with_local_recorder(&recorder, || {
            let histogram = metrics::histogram!("pennon_fetch_stage_seconds", "stage" => "disk");
            histogram.record_many(0.015, 40);
            histogram.record(100.0);
            metrics::counter!("pennon_fetches_total").increment(1);
        });
        let text = recorder.render_metrics();
        for expected in [
            "# HELP pennon_fetches_total Fetches that",
            "# HELP pennon_fetch_stage_seconds The time",
            "pennon_fetch_stage_seconds_bucket{stage=\"disk\",le=\"0.01\"} 0\n",
            "pennon_fetch_stage_seconds_bucket{stage=\"disk\",le=\"0.015\"} 40\n",
            "pennon_fetch_stage_seconds_bucket{stage=\"disk\",le=\"+Inf\"} 41\n",
            "pennon_fetch_stage_seconds_sum{stage=\"disk\"} 100.6\n",
            "pennon_fetch_stage_seconds_count{stage=\"disk\"} 41\n",
        ] {
            assert!(text.contains(expected), "{expected:?} is not in {text}");
        }
    }
}
