//! Spreads the fetches that a late read barrier releases together.
//!
//! After a failover, most of a second's `latest` fetches are ready at once. Answered in one burst,
//! they would delay every new fetch, in the node and in its clients. So they run in the order of
//! their arrival, at a multiple of its rate. None finishes later after its arrival than the oldest.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A fetch that has waited less can still be on time, and is not delayed.
const MIN_BACKLOG_WAIT: Duration = Duration::from_millis(20);
const RATE_FACTOR: u32 = 3;

struct Backlog {
    oldest_arrival: Instant,
    released_at: Instant,
}

#[derive(Default)]
pub(super) struct BacklogPacer(Mutex<Option<Backlog>>);

impl BacklogPacer {
    /// Call it when the barrier of a fetch that arrived at `arrived_at` has passed.
    #[inline]
    pub async fn wait_for_turn(&self, arrived_at: Instant) {
        let now = Instant::now();
        if now - arrived_at >= MIN_BACKLOG_WAIT
            && let start = self.schedule_fetch(arrived_at, now)
            && start > now
        {
            Box::pin(sleep_until(start)).await;
        }
    }

    #[cold]
    fn schedule_fetch(&self, arrived_at: Instant, now: Instant) -> Instant {
        let mut backlog = self.0.lock();
        backlog.take_if(|backlog| arrived_at >= backlog.released_at);
        let backlog =
            backlog.get_or_insert(Backlog { oldest_arrival: arrived_at, released_at: now });
        backlog.oldest_arrival = backlog.oldest_arrival.min(arrived_at);
        backlog.released_at + (arrived_at - backlog.oldest_arrival) / RATE_FACTOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_backlog_starts_with_its_oldest_fetch_and_spares_recent_ones() {
        let pacer = BacklogPacer::default();
        for _ in 0..2 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let released_at = Instant::now();
            let measure_delay_ms = async |wait_ms| {
                pacer.wait_for_turn(released_at - Duration::from_millis(wait_ms)).await;
                released_at.elapsed().as_millis()
            };
            let delays_ms = futures::future::join_all([750, 450, 30, 10].map(measure_delay_ms));
            assert_eq!(delays_ms.await, [0, 100, 240, 0]);
        }
    }
}
