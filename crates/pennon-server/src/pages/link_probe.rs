//! Finds whether copies fill this node's link. A fetch waits in it outside the node, so pings stand for it.
//!
//! A link may be noisy without any copy. The pings at the pacer's lowest rates measure that noise, and
//! only a delay beyond it counts. See journal/refills.md.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use pennon_cache::{DelayCounter, DelayCounts};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

use crate::cluster::ClusterView;

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_micros(12_500);
/// The queue of a higher rate has drained after this long.
const DRAIN_DURATION: Duration = Duration::from_millis(250);
const NOISE_SAMPLE_COUNT: usize = 64;
/// The noise is the delay that one in this many of its samples exceeds.
const OUTLIER_DIVISOR: usize = 32;
/// A link that is full at the lowest rate must still limit the rate.
const MAX_NOISE: Duration = Duration::from_millis(40);
/// The noise may have fallen by then. Forgetting it lowers the rate until it is measured again.
const NOISE_LIFETIME: Duration = Duration::from_secs(20);

pub(super) struct LinkProbe {
    cluster: Arc<ClusterView>,
    workers: Handle,
    delays: Mutex<LinkDelays>,
    is_running: AtomicBool,
}

impl LinkProbe {
    pub fn new(cluster: Arc<ClusterView>, workers: Handle) -> Arc<Self> {
        Arc::new(Self { cluster, workers, delays: Mutex::default(), is_running: false.into() })
    }

    /// Does nothing while a sample is being taken.
    pub fn start_sample(self: &Arc<Self>, is_rate_low: bool) {
        if self.is_running.swap(true, Relaxed) {
            return;
        }
        let probe = self.clone();
        self.workers.spawn(async move {
            let measurement = probe.cluster.peers.measure_link_delay();
            if let (Some(delay), ()) = tokio::join!(measurement, sleep(MIN_SAMPLE_INTERVAL)) {
                probe.delays.lock().record_delay(Instant::now(), delay, is_rate_low);
            }
            probe.is_running.store(false, Relaxed);
        });
    }

    pub fn get_counts(&self) -> DelayCounts {
        self.delays.lock().get_counts()
    }
}

#[derive(Default)]
pub(super) struct LinkDelays {
    /// Of the delays beyond the noise.
    counter: DelayCounter,
    low_rate_since: Option<Instant>,
    /// The oldest comes first.
    noise_samples: VecDeque<(Instant, Duration)>,
}

impl LinkDelays {
    pub fn record_delay(&mut self, now: Instant, delay: Duration, is_rate_low: bool) {
        self.low_rate_since = is_rate_low.then(|| self.low_rate_since.unwrap_or(now));
        self.noise_samples.retain(|(time, _)| now - *time < NOISE_LIFETIME);
        self.counter.record_delay(delay.saturating_sub(self.estimate_noise()));
        if self.low_rate_since.is_some_and(|time| now - time >= DRAIN_DURATION) {
            self.noise_samples.push_back((now, delay));
            self.noise_samples.drain(..self.noise_samples.len().saturating_sub(NOISE_SAMPLE_COUNT));
        }
    }

    pub fn get_counts(&self) -> DelayCounts {
        self.counter.get_counts()
    }

    fn estimate_noise(&self) -> Duration {
        let mut delays = Vec::from_iter(self.noise_samples.iter().map(|sample| sample.1));
        delays.sort_unstable();
        let delay = delays.iter().nth_back(delays.len() / OUTLIER_DIVISOR);
        delay.map_or(Duration::ZERO, |delay| MAX_NOISE.min(*delay))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noise_omits_the_queue_of_higher_rates_and_is_bounded_and_forgotten() {
        let (mut delays, mut now) = (LinkDelays::default(), Instant::now());
        let mut measure_noise_ms = |duration_ms: u64, delay_ms, is_rate_low| {
            for _ in 0..duration_ms / 10 {
                now += Duration::from_millis(10);
                delays.record_delay(now, Duration::from_millis(delay_ms), is_rate_low);
            }
            delays.estimate_noise().as_millis()
        };
        assert_eq!(measure_noise_ms(1000, 90, false), 0);
        assert_eq!(measure_noise_ms(200, 90, true), 0);
        assert_eq!(measure_noise_ms(1000, 20, true), 20);
        assert_eq!(measure_noise_ms(1000, 90, true), 40);
        assert_eq!(measure_noise_ms(20_000, 1, false), 0);
    }
}
