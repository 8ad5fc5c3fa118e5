//! The interval between the read barriers of a cache node. It is the larger of two that follow
//! measured rates, and both are 0 under light load. It affects only the cost and the latency of a
//! barrier. See journal/read-barrier.md.

use std::time::Duration;

use tokio::time::Instant;

/// The leader aims at one request in this time, which is 17,000 a second. A follower gets no more.
const LEADER_REQUEST_INTERVAL_US: u32 = 60;
/// That aim saves CPU time, and justifies no longer interval than this.
const MAX_ECONOMY_INTERVAL_US: u32 = 1350;
/// A longer interval keeps each of the leader's threads under one request in this time.
const THREAD_REQUEST_INTERVAL_US: usize = 18;
/// Above this multiple of its target rate, the leader returns the longest interval at once.
const LEADER_OVERLOAD_RATIO: f64 = 1.25;
/// The least rate of concurrent reads a second for each interval in microseconds. The intervals
/// divide each other, so that the rounds of different nodes stay aligned.
const NODE_INTERVALS: [(f64, u32); 3] = [(10_000.0, 1800), (5000.0, 900), (2500.0, 450)];
/// A node with a distant catalog has no longer interval of its own.
const MAX_DISTANT_INTERVAL_US: u32 = 900;
const MIN_WINDOW: Duration = Duration::from_millis(100);
/// Aligned requests arrive in bursts, so a window spans several intervals.
const MIN_WINDOW_INTERVAL_COUNT: u32 = 8;

/// An interval that is recomputed from an event rate at the end of each window.
pub struct BarrierSpacing {
    window_started_at: Instant,
    event_count: u64,
    interval_us: u32,
}

impl Default for BarrierSpacing {
    fn default() -> Self {
        Self { window_started_at: Instant::now(), event_count: 0, interval_us: 0 }
    }
}

impl BarrierSpacing {
    /// For the leader. Returns the least interval in microseconds that keeps the requests of all
    /// nodes at the target rate, or else within the capacity of its `thread_count` threads.
    pub fn record_request(
        &mut self,
        thread_count: usize,
        count_sessions: impl FnOnce() -> usize,
    ) -> u32 {
        if let Some(requests_per_s) = self.measure_rate(1) {
            let load = requests_per_s * f64::from(LEADER_REQUEST_INTERVAL_US) / 1e6;
            // Each meets its rate even if every node is busy.
            let session_count = count_sessions();
            let economy_us =
                (session_count as u32 * LEADER_REQUEST_INTERVAL_US).min(MAX_ECONOMY_INTERVAL_US);
            let capacity_us = session_count * THREAD_REQUEST_INTERVAL_US / thread_count;
            let max_interval_us = economy_us.max(capacity_us as u32);
            let scaled_us = f64::from(self.interval_us.max(LEADER_REQUEST_INTERVAL_US)) * load;
            self.interval_us = match scaled_us as u32 {
                _ if load > LEADER_OVERLOAD_RATIO => max_interval_us,
                ..LEADER_REQUEST_INTERVAL_US => 0,
                interval_us => interval_us.min(max_interval_us),
            };
        }
        self.interval_us
    }

    /// For a cache node. `read_count` reads have joined a barrier while another read was waiting.
    /// Returns an interval in microseconds, which is 0 unless several reads would share each round.
    pub fn record_concurrent_reads(&mut self, read_count: u32, is_catalog_distant: bool) -> u32 {
        if let Some(reads_per_s) = self.measure_rate(read_count) {
            let step = NODE_INTERVALS.iter().find(|(min_rate, _)| reads_per_s >= *min_rate);
            self.interval_us = step.map_or(0, |(_, interval_us)| *interval_us);
        }
        self.interval_us.min(if is_catalog_distant { MAX_DISTANT_INTERVAL_US } else { u32::MAX })
    }

    /// Returns the events a second if the window has ended.
    fn measure_rate(&mut self, event_count: u32) -> Option<f64> {
        self.event_count += u64::from(event_count);
        let interval = Duration::from_micros(self.interval_us.into());
        let elapsed = self.window_started_at.elapsed();
        (elapsed >= MIN_WINDOW.max(interval * MIN_WINDOW_INTERVAL_COUNT)).then(|| {
            self.window_started_at += elapsed;
            std::mem::take(&mut self.event_count) as f64 / elapsed.as_secs_f64()
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Runs `(node_count, reads_per_s)` groups for a second. Returns the leader's request count.
    async fn simulate_second(spacing: &mut BarrierSpacing, groups: &[(usize, f64)]) -> u32 {
        let session_count = groups.iter().map(|(node_count, _)| node_count).sum();
        let mut total_count = 0;
        for _ in 0..100 {
            advance(Duration::from_millis(10)).await;
            let max_rate = 1e6 / f64::from(spacing.interval_us);
            let rates = groups.iter().map(|(count, rate)| *count as f64 * rate.min(max_rate));
            for _ in 0..(rates.sum::<f64>() / 100.0) as u32 {
                spacing.record_request(4, || session_count);
                total_count += 1;
            }
        }
        total_count
    }

    #[tokio::test(start_paused = true)]
    async fn leader_limits_busy_nodes_and_does_not_space_light_load() {
        for (groups, expected_counts) in [
            (&[(20, 2000.0), (280, 5.0)][..], 15_000..18_000),
            // At `MAX_ECONOMY_INTERVAL_US`.
            (&[(100, 3000.0)], 73_000..75_000),
            // At the capacity of the threads.
            (&[(1000, 3000.0)], 220_000..223_000),
        ] {
            let mut spacing = BarrierSpacing::default();
            simulate_second(&mut spacing, groups).await;
            for _ in 0..3 {
                let request_count = simulate_second(&mut spacing, groups).await;
                assert!(expected_counts.contains(&request_count), "{request_count}, {groups:?}");
            }
            simulate_second(&mut spacing, &[(300, 10.0)]).await;
            assert_eq!(spacing.interval_us, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn node_interval_follows_the_rate_of_concurrent_reads() {
        let mut spacing = BarrierSpacing::default();
        for (read_count, expected_us) in [(100, 0), (2500, 1800), (600, 900), (300, 450), (0, 0)] {
            advance(MIN_WINDOW).await;
            assert_eq!(spacing.record_concurrent_reads(read_count, false), expected_us);
            assert_eq!(spacing.record_concurrent_reads(0, true), expected_us.min(900));
        }
    }
}
