//! Limits the rate at which a node sends and receives copies, by the queueing delay of its fetches.
//!
//! The rate falls after each interval in which over 1% of the waits for the disk, or of the passes of
//! the RPC threads, were slow, or in which the node's link had a queue. It grows otherwise. See journal/refills.md.

use std::{sync::Arc, time::Duration};

use pennon_cache::{DelayCounts, PageCache};
use tokio::{
    runtime::Handle,
    sync::Mutex,
    time::{Instant, sleep},
};

use super::link_probe::LinkProbe;
use crate::{cluster::ClusterView, runtime::get_pass_delays};

const INTERVAL: Duration = Duration::from_millis(25);
/// Copies continue under any load, since they may be its remedy.
const MIN_BYTES_PER_S: f64 = 32e6;
/// A delay of the link at up to this rate is one that pacing cannot remove.
const MAX_LOW_BYTES_PER_S: f64 = 1.5 * MIN_BYTES_PER_S;
/// The first rate of a node that answers fetches. Any other starts at `MAX_BYTES_PER_S`.
const INITIAL_BYTES_PER_S: f64 = 96e6;
const MAX_BYTES_PER_S: f64 = 16e9;
const MAX_SLOW_SHARE: f64 = 0.01;
const DECREASE_FACTOR: f64 = 0.7;
const INCREASE_FACTOR: f64 = 1.04;
/// Applies once no interval has been slow for `IDLE_TIMEOUT`.
const FAST_INCREASE_FACTOR: f64 = 1.2;
/// After this long without a copy, the rate starts again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Copies may catch up by this much, which covers the resolution of the timer.
const BURST_DURATION: Duration = Duration::from_millis(2);
/// The weight of one interval in the moving average of the achieved rate.
const SAMPLE_WEIGHT: f64 = 0.3;

pub struct CopyPacer {
    cache: Arc<PageCache>,
    link: Arc<LinkProbe>,
    /// Its queue orders the callers.
    control: Mutex<RateControl>,
}

/// The waits of fetches for the disk and for an RPC thread, and the samples of the link.
#[derive(Clone, Copy, Default)]
struct Delays {
    fetches: [DelayCounts; 2],
    link: DelayCounts,
}

impl CopyPacer {
    pub fn new(cache: Arc<PageCache>, cluster: Arc<ClusterView>, workers: Handle) -> Self {
        let control = RateControl::new(Instant::now(), Delays::default(), INITIAL_BYTES_PER_S);
        Self { cache, link: LinkProbe::new(cluster, workers), control: Mutex::new(control) }
    }

    /// Waits until the earlier callers' bytes are within the rate, and counts `size_bytes`.
    pub async fn pace_bytes(&self, size_bytes: u64) {
        let mut control = self.control.lock().await;
        loop {
            self.link.start_sample(control.is_rate_low());
            let fetches = [self.cache.get_read_delays(), get_pass_delays()];
            let delays = Delays { fetches, link: self.link.get_counts() };
            let Some(wait) = control.admit(Instant::now(), delays, size_bytes) else { return };
            sleep(wait).await;
        }
    }
}

struct RateControl {
    bytes_per_s: f64,
    achieved_bytes_per_s: f64,
    /// When the admitted bytes are paid for.
    ready_at: Instant,
    slow_at: Option<Instant>,
    interval_started_at: Instant,
    /// The counts at `interval_started_at`.
    delays: Delays,
    interval_bytes: u64,
    /// Whether a caller has waited in this interval. A rate that limits nothing does not grow.
    has_waited: bool,
}

impl RateControl {
    fn new(now: Instant, delays: Delays, bytes_per_s: f64) -> Self {
        Self {
            bytes_per_s,
            achieved_bytes_per_s: 0.0,
            ready_at: now,
            slow_at: None,
            interval_started_at: now,
            delays,
            interval_bytes: 0,
            has_waited: false,
        }
    }

    fn is_rate_low(&self) -> bool {
        self.bytes_per_s <= MAX_LOW_BYTES_PER_S
    }

    /// Counts `size_bytes`, or returns how long to wait before the next attempt.
    fn admit(&mut self, now: Instant, delays: Delays, size_bytes: u64) -> Option<Duration> {
        let has_fetches = delays.fetches != self.delays.fetches;
        match now - self.interval_started_at {
            elapsed if elapsed >= IDLE_TIMEOUT => {
                let bytes_per_s = if has_fetches { INITIAL_BYTES_PER_S } else { MAX_BYTES_PER_S };
                *self = Self::new(now, delays, bytes_per_s);
            }
            elapsed if elapsed >= INTERVAL => self.finish_interval(now, delays),
            _ => {}
        }
        if delays.fetches.iter().all(|counts| counts.total_count == 0) {
            self.bytes_per_s = MAX_BYTES_PER_S;
        }
        if self.ready_at > now + BURST_DURATION {
            self.has_waited = true;
            return Some((self.ready_at - now - BURST_DURATION).min(INTERVAL));
        }
        let duration = Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_s);
        self.ready_at = self.ready_at.max(now) + duration;
        self.interval_bytes += size_bytes;
        None
    }

    fn finish_interval(&mut self, now: Instant, delays: Delays) {
        let elapsed = now - std::mem::replace(&mut self.interval_started_at, now);
        let bytes_per_s = std::mem::take(&mut self.interval_bytes) as f64 / elapsed.as_secs_f64();
        self.achieved_bytes_per_s += SAMPLE_WEIGHT * (bytes_per_s - self.achieved_bytes_per_s);
        let earlier = std::mem::replace(&mut self.delays, delays);
        let has_slow_share = |(counts, earlier): (DelayCounts, DelayCounts)| {
            let total_count = counts.total_count - earlier.total_count;
            (counts.slow_count - earlier.slow_count) as f64 > MAX_SLOW_SHARE * total_count as f64
        };
        let is_slow = delays.fetches.into_iter().zip(earlier.fetches).any(has_slow_share)
            || delays.fetches != earlier.fetches && has_slow_share((delays.link, earlier.link));
        let has_waited = std::mem::take(&mut self.has_waited);
        if is_slow {
            self.slow_at = Some(now);
            let used_bytes_per_s = self.achieved_bytes_per_s.max(bytes_per_s);
            self.bytes_per_s = DECREASE_FACTOR * self.bytes_per_s.min(1.5 * used_bytes_per_s);
        } else if has_waited {
            let is_calm = self.slow_at.is_none_or(|slow_at| now - slow_at >= IDLE_TIMEOUT);
            self.bytes_per_s *= if is_calm { FAST_INCREASE_FACTOR } else { INCREASE_FACTOR };
        }
        self.bytes_per_s = self.bytes_per_s.clamp(MIN_BYTES_PER_S, MAX_BYTES_PER_S);
        metrics::gauge!("pennon_copy_limit_bytes_per_second").set(self.bytes_per_s);
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::{super::link_probe::LinkDelays, *};

    /// Copies up to 2 GB/s for 10 s beside one fetch a millisecond, which is slow if the last 50 ms
    /// copied faster than `max_bytes_per_s`. Returns the mean rate, and the share of slow fetches.
    fn simulate_copies(max_bytes_per_s: f64) -> (f64, f64) {
        simulate_signal(max_bytes_per_s, |counts| Delays {
            fetches: [counts; 2],
            ..Delays::default()
        })
    }

    fn simulate_signal(
        max_bytes_per_s: f64,
        build_delays: fn(DelayCounts) -> Delays,
    ) -> (f64, f64) {
        let (started_at, mut counts) = (Instant::now(), DelayCounts::default());
        let mut control = RateControl::new(started_at, Delays::default(), INITIAL_BYTES_PER_S);
        let mut step_bytes = Vec::new();
        for time_ms in 0..10_000 {
            let recent_bytes: f64 = step_bytes.iter().rev().take(50).sum();
            counts.total_count += 1;
            counts.slow_count += u64::from(recent_bytes / 0.05 >= max_bytes_per_s);
            let now = started_at + Duration::from_millis(time_ms);
            let delays = build_delays(counts);
            let admitted = (0..8).take_while(|_| control.admit(now, delays, 250_000).is_none());
            step_bytes.push(admitted.count() as f64 * 250e3);
        }
        let slow_share = counts.slow_count as f64 / counts.total_count as f64;
        (step_bytes.iter().sum::<f64>() / 10.0, slow_share)
    }

    #[test]
    fn rate_stays_just_below_that_which_delays_fetches() {
        let (bytes_per_s, slow_share) = simulate_copies(500e6);
        assert!((300e6..500e6).contains(&bytes_per_s), "{bytes_per_s}");
        assert!(slow_share < 0.15, "{slow_share}");
        assert!(simulate_copies(f64::INFINITY).0 > 1.9e9);
    }

    #[test]
    fn queue_in_the_link_limits_the_rate_only_beside_fetches() {
        let (bytes_per_s, _) = simulate_signal(500e6, |link| Delays {
            fetches: [DelayCounts { slow_count: 0, ..link }; 2],
            link,
        });
        assert!((300e6..500e6).contains(&bytes_per_s), "{bytes_per_s}");
        assert!(simulate_signal(500e6, |link| Delays { link, ..Delays::default() }).0 > 1.9e9);
    }

    /// Copies for 30 s over a link of 400 MB/s with 2 to 30 ms of noise. Returns the mean rate, and
    /// the 99th percentile of the link's queue in seconds.
    fn simulate_noisy_link() -> (f64, f64) {
        let (started_at, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let mut control = RateControl::new(started_at, Delays::default(), INITIAL_BYTES_PER_S);
        let (mut link, mut fetches) = (LinkDelays::default(), DelayCounts::default());
        let (mut total_bytes, mut queues_s) = (0.0, vec![0.0_f64]);
        for time_ms in 0..30_000 {
            let (now, queue_s) =
                (started_at + Duration::from_millis(time_ms), queues_s[time_ms as usize]);
            if time_ms % 15 == 0 {
                let delay = Duration::from_secs_f64(queue_s + rng.random_range(0.002..0.030));
                link.record_delay(now, delay, control.is_rate_low());
            }
            fetches.total_count += 1;
            let delays = Delays { fetches: [fetches; 2], link: link.get_counts() };
            let admitted = (0..8).take_while(|_| control.admit(now, delays, 250_000).is_none());
            let size_bytes = admitted.count() as f64 * 250e3;
            total_bytes += size_bytes;
            queues_s.push((queue_s + size_bytes / 400e6 - 0.001).max(0.0));
        }
        queues_s.sort_by(f64::total_cmp);
        (total_bytes / 30.0, queues_s[queues_s.len() * 99 / 100])
    }

    #[test]
    fn noise_of_the_link_does_not_hold_the_rate_at_its_minimum() {
        let (bytes_per_s, queue_s) = simulate_noisy_link();
        assert!(bytes_per_s > 200e6 && queue_s < 0.030, "{bytes_per_s} B/s, {queue_s} s");
    }

    #[test]
    fn copies_continue_while_every_fetch_is_slow() {
        let (bytes_per_s, _) = simulate_copies(0.0);
        assert!((0.95..1.05).contains(&(bytes_per_s / MIN_BYTES_PER_S)), "{bytes_per_s}");
    }
}
