//! Latency distributions with nearest-rank percentiles, to within 1%.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Two significant digits bound the error at 1/128.
const SIGNIFICANT_DIGITS: u8 = 2;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SparseLatencies", into = "SparseLatencies")]
pub struct Latencies {
    finite_us: Histogram<u64>,
    infinite_count: u64,
}

#[derive(Serialize, Deserialize)]
struct SparseLatencies {
    counts: Vec<(u64, u64)>,
    infinite_count: u64,
}

impl From<Latencies> for SparseLatencies {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.finite_us.iter_recorded();
        let counts = buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        Self { counts: counts.collect(), infinite_count: latencies.infinite_count }
    }
}

impl From<SparseLatencies> for Latencies {
    fn from(sparse: SparseLatencies) -> Self {
        let mut latencies = Self { infinite_count: sparse.infinite_count, ..Self::default() };
        for (value_us, count) in sparse.counts {
            latencies.finite_us.record_n(value_us, count).expect("the histogram resizes itself");
        }
        latencies
    }
}

impl Default for Latencies {
    fn default() -> Self {
        let finite_us = Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid");
        Self { finite_us, infinite_count: 0 }
    }
}

impl Latencies {
    /// `latency_s` is infinite for a failed request.
    pub fn record_latency(&mut self, latency_s: f64) {
        if latency_s.is_finite() {
            self.finite_us.record((latency_s * 1e6) as u64).expect("the histogram resizes itself");
        } else {
            self.infinite_count += 1;
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.finite_us.add(&other.finite_us).expect("the histogram resizes itself");
        self.infinite_count += other.infinite_count;
    }

    pub fn merge_all<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut total = Self::default();
        parts.into_iter().for_each(|part| total.merge_from(part));
        total
    }

    pub fn get_count(&self) -> u64 {
        self.finite_us.len() + self.infinite_count
    }

    /// 0 if there are no requests.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.get_count() as f64).ceil() as u64;
        if rank == 0 {
            return 0.0;
        }
        let mut count = 0;
        let bucket = self.finite_us.iter_recorded().find(|bucket| {
            count += bucket.count_at_value();
            count >= rank
        });
        bucket.map_or(f64::INFINITY, |bucket| bucket.value_iterated_to() as f64 / 1e3)
    }

    pub fn summarize_latencies(&self) -> LatencySummary {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.get_quantile_ms(quantile));
        let (count, infinite_count) = (self.get_count(), self.infinite_count);
        LatencySummary { count, infinite_count, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// An infinite latency is `null` in JSON.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    pub infinite_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl std::fmt::Display for LatencySummary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { count, infinite_count, p50_ms, p99_ms, p999_ms, max_ms } = self;
        write!(
            formatter,
            "p50 {p50_ms:.2}, p99 {p99_ms:.2}, p99.9 {p999_ms:.2}, max {max_ms:.2} ms \
             ({count} requests, {infinite_count} infinite)"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_nearest_rank_with_failures_last_and_survive_encoding() {
        let mut latencies = Latencies::default();
        (1..=99).for_each(|latency_ms| latencies.record_latency(f64::from(latency_ms) / 1e3));
        latencies.record_latency(f64::INFINITY);
        let bytes = postcard::to_stdvec(&latencies).unwrap();
        let summary = postcard::from_bytes::<Latencies>(&bytes).unwrap().summarize_latencies();
        assert!((summary.p50_ms - 50.0).abs() < 0.5 && (summary.p99_ms - 99.0).abs() < 0.99);
        assert_eq!((summary.count, summary.p999_ms), (100, f64::INFINITY));
    }
}
