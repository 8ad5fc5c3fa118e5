//! The time that the leader commits.
//!
//! The committed clock never goes back, and it expires transaction ids, leases and versions. One
//! clock that jumps ahead must not do that, so the leader's time is capped by the cache nodes'.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use pennon_proto::catalog::Clock;

use crate::state::CatalogState;

/// How far a commit's timestamp may be ahead of the committed clock.
const MAX_TIMESTAMP_LEAD_MS: u64 = 5000;
/// How far a lease's start may be ahead of the committed clock. That clock lags by the length of
/// an outage, and a lease that starts early expires early. A late start only delays cleanup.
const MAX_LEASE_LEAD_MS: u64 = 24 * 3_600_000;
/// Covers the age of a heartbeat and ordinary skew, so that the cap normally does not apply.
const MAX_LEADER_LEAD_MS: u64 = 2000;

pub(crate) struct LeaderClock {
    wall_clock: Clock,
    /// The lower median time in the last heartbeats, or 0 before the first.
    median_node_time_ms: AtomicU64,
}

impl LeaderClock {
    pub fn new(wall_clock: Clock) -> Self {
        Self { wall_clock, median_node_time_ms: AtomicU64::new(0) }
    }

    pub fn set_node_times(&self, mut times_ms: Vec<u64>) {
        times_ms.sort_unstable();
        if let Some(median_ms) = times_ms.get(times_ms.len().saturating_sub(1) / 2) {
            self.median_node_time_ms.store(*median_ms, Ordering::Relaxed);
        }
    }

    /// After a long outage, waits briefly for a heartbeat to confirm the time. A commit with the
    /// time from before the outage would shorten the retention of the version that it replaces.
    pub async fn wait_for_confirmation(&self, state: &CatalogState) {
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        for _ in 0..100 {
            let is_recent =
                (self.wall_clock)() <= self.get_confirmed_time_ms(state) + MAX_TIMESTAMP_LEAD_MS;
            if is_recent || self.median_node_time_ms.load(Ordering::Relaxed) > 0 {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn get_confirmed_time_ms(&self, state: &CatalogState) -> u64 {
        let wall_time_ms = (self.wall_clock)();
        if state.metadata.cache_nodes.is_empty() {
            return wall_time_ms;
        }
        let median_ms = self.median_node_time_ms.load(Ordering::Relaxed);
        wall_time_ms.min(median_ms.saturating_add(MAX_LEADER_LEAD_MS)).max(state.floors.clock_ms)
    }

    pub fn get_commit_time_ms(&self, state: &CatalogState) -> u64 {
        let clock_ms = state.floors.clock_ms;
        (self.wall_clock)().clamp(clock_ms, clock_ms + MAX_TIMESTAMP_LEAD_MS)
    }

    pub fn get_lease_start_ms(&self, state: &CatalogState) -> u64 {
        let clock_ms = state.floors.clock_ms;
        (self.wall_clock)().clamp(clock_ms, clock_ms + MAX_LEASE_LEAD_MS)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn lease_starts_at_the_wall_time_while_the_committed_clock_lags() {
        let state = CatalogState::default();
        let get_start_ms = |wall_time_ms| {
            LeaderClock::new(Arc::new(move || wall_time_ms)).get_lease_start_ms(&state)
        };
        assert_eq!(get_start_ms(60_000), 60_000);
        assert_eq!(get_start_ms(u64::MAX), MAX_LEASE_LEAD_MS);
    }
}
