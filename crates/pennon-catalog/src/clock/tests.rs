use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use pennon_core::CacheNodeInfo;

use super::*;

const START_MS: i64 = 1_800_000_000_000;
const DAY_MS: i64 = 86_400_000;

/// The clock of voter 1, which leads. Other voters have ids below 10, and cache nodes above.
struct Harness {
    clock: CatalogClock,
    started_at: Instant,
    wall_error_ms: Arc<AtomicI64>,
}

impl Harness {
    fn start(node_ids: &[u64], wall_error_ms: i64, committed_error_ms: i64) -> Self {
        let (started_at, wall_error_ms) = (Instant::now(), Arc::new(AtomicI64::new(wall_error_ms)));
        let error_ms = wall_error_ms.clone();
        let clock = CatalogClock::new(Arc::new(move || {
            (START_MS + started_at.elapsed().as_millis() as i64 + error_ms.load(Relaxed)) as u64
        }));
        clock.observe_committed_time((START_MS + committed_error_ms) as u64);
        let (voter_ids, cache_node_ids): (Vec<_>, Vec<_>) =
            node_ids.iter().map(|id| NodeId(*id)).partition(|id| id.0 < 10);
        let mut metadata = ClusterMetadata::default();
        for id in cache_node_ids {
            let (rpc_address, url, is_draining) = Default::default();
            metadata.cache_nodes.insert(id, CacheNodeInfo { id, rpc_address, url, is_draining });
        }
        clock.start_leading(voter_ids, &metadata);
        Self { clock, started_at, wall_error_ms }
    }

    fn get_true_time_ms(&self) -> i64 {
        START_MS + self.started_at.elapsed().as_millis() as i64
    }

    /// Samples clocks with the given errors for 5 s, and returns the error of catalog time.
    async fn measure_error_s(&self, errors_ms: &[(u64, i64)]) -> i64 {
        for _ in 0..50 {
            for &(node_id, error_ms) in errors_ms {
                let wall_time_ms = (self.get_true_time_ms() + error_ms) as u64;
                self.clock.record_sample(NodeId(node_id), wall_time_ms);
            }
            self.clock.observe_committed_time(0);
            sleep(Duration::from_millis(100)).await;
        }
        assert!(self.is_confirmed());
        (self.clock.get_time_ms() as i64 - self.get_true_time_ms()) / 1000
    }

    fn is_confirmed(&self) -> bool {
        self.clock.lock_state().is_confirmed()
    }
}

#[tokio::test(start_paused = true)]
async fn one_host_that_is_ahead_moves_nothing_although_it_reports_first() {
    for voter_ids in [&[][..], &[2, 3]] {
        let harness = Harness::start(&[voter_ids, &[11, 12]].concat(), DAY_MS, 0);
        let correct_clocks = voter_ids.iter().take(1).chain(&[12]).map(|id| (*id, 0));
        let errors_ms: Vec<_> = [(11, DAY_MS)].into_iter().chain(correct_clocks).collect();
        assert_eq!(harness.measure_error_s(&errors_ms).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn outage_is_recovered_although_any_one_clock_is_behind() {
    for slow_id in [1, 2, 11] {
        let get_error_ms = |node_id| if node_id == slow_id { -2 * DAY_MS } else { 0 };
        let node_ids = [2, 3, 11, 12];
        let harness = Harness::start(&node_ids, get_error_ms(1), -DAY_MS);
        assert!(!harness.is_confirmed());
        assert_eq!(harness.measure_error_s(&node_ids.map(|id| (id, get_error_ms(id)))).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn time_advances_without_samples_and_ahead_of_all_clocks() {
    let harness = Harness::start(&[2, 3, 11], 0, DAY_MS);
    assert_eq!(harness.measure_error_s(&[]).await, DAY_MS / 1000);
    assert_eq!(harness.measure_error_s(&[(2, 0), (3, 0), (11, 0)]).await, DAY_MS / 1000);
}

#[tokio::test(start_paused = true)]
async fn local_jump_counts_only_once_other_clocks_confirm_it() {
    let harness = Harness::start(&[11], 0, 0);
    harness.wall_error_ms.store(DAY_MS, Relaxed);
    assert_eq!(harness.measure_error_s(&[(11, 0)]).await, 0);

    let paused_at_ms = harness.clock.get_time_ms();
    sleep(Duration::from_secs(3600)).await;
    harness.clock.record_sample(NodeId(11), paused_at_ms);
    assert_eq!((harness.clock.get_time_ms(), harness.is_confirmed()), (paused_at_ms, false));
    assert_eq!(harness.measure_error_s(&[(11, 0)]).await, 0);
}

#[test]
fn wall_clock_step_does_not_confirm_a_monotonic_jump() {
    let (interval_ms, monotonic_jump_ms) = (110, 640);
    for wall_jump_ms in [-DAY_MS, 0, 300, 800, DAY_MS] {
        let mut state = ClockState::default();
        state.advance_to(interval_ms + monotonic_jump_ms, interval_ms + wall_jump_ms);
        let elapsed_ms = state.elapsed_ms;
        assert!(elapsed_ms <= interval_ms + ROUNDING_MS, "{elapsed_ms} ms for {wall_jump_ms} ms");
        state.advance_to(state.monotonic_ms + interval_ms, state.wall_ms + interval_ms);
        assert_eq!(state.elapsed_ms, elapsed_ms + interval_ms);
    }
}
