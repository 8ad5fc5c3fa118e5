//! Decides from the durations of a session's barriers whether they are *eager*: more frequent, so that
//! reads wait less for them. It affects only cost and latency. See journal/read-barrier.md.

use std::time::Duration;

use tokio::time::Instant;

/// A nearer catalog leaves latency to spend on sharing each barrier among more reads.
const MIN_DISTANT_ROUND_TRIP: Duration = Duration::from_millis(1);
/// More than a lane has in flight, so that one stall of a voter does not fill a window.
const WINDOW_ROUND_COUNT: u32 = 64;
/// The barriers are queueing if each of a window takes this much longer than the fastest of all.
const MAX_QUEUEING_DELAY: Duration = Duration::from_micros(1500);
/// A catalog that cannot answer eager barriers then queues them for under 1% of the time.
const BACKOFF_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct RoundTrips {
    /// Load cannot raise it, so it measures the network.
    minimum: Option<Duration>,
    window_round_count: u32,
    /// Whether a round of the current window was not delayed.
    has_prompt_round: bool,
    queued_at: Option<Instant>,
}

impl RoundTrips {
    /// Zero before the first barrier.
    pub fn get_minimum(&self) -> Duration {
        self.minimum.unwrap_or_default()
    }

    /// Returns whether barriers should be eager: the catalog is distant, and keeps up with them.
    pub fn record_round(&mut self, duration: Duration) -> bool {
        let minimum = *self.minimum.insert(self.minimum.unwrap_or(duration).min(duration));
        self.has_prompt_round |= duration < minimum + MAX_QUEUEING_DELAY;
        self.window_round_count = (self.window_round_count + 1) % WINDOW_ROUND_COUNT;
        if self.window_round_count == 0 && !std::mem::take(&mut self.has_prompt_round) {
            self.queued_at = Some(Instant::now());
        }
        minimum >= MIN_DISTANT_ROUND_TRIP
            && self.queued_at.is_none_or(|queued_at| queued_at.elapsed() >= BACKOFF_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn barriers_are_eager_only_while_the_catalog_is_distant_and_has_no_standing_queue() {
        let mut round_trips = RoundTrips::default();
        let mut record_rounds = |round_count, duration_us| {
            let record_round = |_| round_trips.record_round(Duration::from_micros(duration_us));
            Vec::from_iter((0..round_count).map(record_round)).pop().unwrap()
        };
        assert!(record_rounds(WINDOW_ROUND_COUNT, 2600));
        assert!(record_rounds(WINDOW_ROUND_COUNT - 1, 50_000), "one stall is no queue");
        assert!(record_rounds(1, 3000));

        assert!(!record_rounds(WINDOW_ROUND_COUNT, 5000));
        assert!(!record_rounds(1000, 2600));
        tokio::time::advance(BACKOFF_DURATION).await;
        assert!(record_rounds(1, 2600));

        assert!(!record_rounds(1, 200));
        assert!(!record_rounds(10, 1500), "load does not make a near catalog distant");
    }
}
