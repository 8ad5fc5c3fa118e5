//! Catalog time on a cache node or a client, from the times in replies.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Clock;

/// A reply that arrives within this time replaces the estimate.
const MAX_PROMPT_ROUND_TRIP: Duration = Duration::from_millis(100);

/// It lags catalog time by a network delay, whatever the local wall clock shows.
pub struct TimeEstimate {
    wall_clock: Clock,
    sample: Mutex<Option<Sample>>,
}

#[derive(Clone, Copy)]
struct Sample {
    time_ms: u64,
    received_at: Instant,
    wall_time_ms: u64,
}

impl Sample {
    fn extrapolate_time_ms(self) -> u64 {
        self.time_ms.saturating_add(self.received_at.elapsed().as_millis() as u64)
    }
}

impl TimeEstimate {
    pub fn new(wall_clock: Clock) -> Self {
        Self { wall_clock, sample: Mutex::default() }
    }

    /// The wall time until a reply has arrived.
    pub fn get_time_ms(&self) -> u64 {
        let sample = *self.sample.lock();
        sample.map_or_else(|| (self.wall_clock)(), Sample::extrapolate_time_ms)
    }

    /// How much further the wall clock has advanced since the last reply than the monotonic clock.
    /// Either the host was suspended for this long, or its wall clock was set forward.
    pub fn get_wall_clock_lead_ms(&self) -> u64 {
        let Some(sample) = *self.sample.lock() else { return 0 };
        let wall_elapsed_ms = (self.wall_clock)().saturating_sub(sample.wall_time_ms);
        wall_elapsed_ms.saturating_sub(sample.received_at.elapsed().as_millis() as u64)
    }

    /// `time_ms` was read at some time after `sent_at`. A late reply may have been unread for long,
    /// so it changes only an estimate that it contradicts.
    pub fn record_reply(&self, sent_at: Instant, mut time_ms: u64) {
        let mut sample = self.sample.lock();
        let round_trip = sent_at.elapsed();
        if let Some(previous) = sample.filter(|_| round_trip > MAX_PROMPT_ROUND_TRIP) {
            let max_time_ms = time_ms.saturating_add(round_trip.as_millis() as u64);
            time_ms = previous.extrapolate_time_ms().clamp(time_ms, max_time_ms);
        }
        let (received_at, wall_time_ms) = (Instant::now(), (self.wall_clock)());
        *sample = Some(Sample { time_ms, received_at, wall_time_ms });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unread_reply_does_not_set_the_estimate_back() {
        let (estimate, sent_at) = (TimeEstimate::new(Arc::new(|| 7)), Instant::now());
        estimate.record_reply(sent_at, 1_000_000);
        tokio::time::sleep(Duration::from_secs(200)).await;
        estimate.record_reply(sent_at, 1_000_001);
        assert_eq!(estimate.get_time_ms(), 1_200_000);
        estimate.record_reply(Instant::now(), 900_000);
        assert_eq!(estimate.get_time_ms(), 900_000);
    }
}
