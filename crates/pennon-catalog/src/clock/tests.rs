use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use pennon_core::CacheNodeInfo;

use super::*;
use crate::clock_sampling::VOTER_SAMPLE_INTERVAL;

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
            metadata
                .cache_nodes
                .insert(id, CacheNodeInfo { id, rpc_address, url, is_draining, zone: None });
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

/// Three voters, of which the first leads. Each has the same monotonic and wall clock.
struct Voters {
    clocks: [CatalogClock; 3],
    started_at: Instant,
    committed_error_ms: i64,
}

impl Voters {
    fn start(committed_error_ms: i64) -> Self {
        let clocks = [(); 3].map(|()| {
            let clock = Harness::start(&[], 0, committed_error_ms).clock;
            clock.stop_leading();
            clock
        });
        let voters = Self { clocks, started_at: Instant::now(), committed_error_ms };
        voters.elect_leader(0);
        voters
    }

    fn elect_leader(&self, index: u64) {
        self.clocks.iter().for_each(CatalogClock::stop_leading);
        let other_ids = (0..3).filter(|id| *id != index).map(NodeId).collect();
        self.clocks[index as usize].start_leading(other_ids, &ClusterMetadata::default());
    }

    /// Runs 50 rounds of samples and ticks, in each of which `jumping_index` gains 300 ms. Returns
    /// the errors of the last tick and of the leader's time.
    async fn run_rounds(&self, indexes: &[usize], jumping_index: usize) -> [i64; 2] {
        let (leader, mut errors_ms) = (&self.clocks[indexes[0]], [0; 2]);
        for _ in 0..50 {
            sleep(VOTER_SAMPLE_INTERVAL).await;
            self.clocks[jumping_index].lock_state().elapsed_ms += 300;
            for &index in &indexes[1..] {
                let request = async |time_ms| Ok(self.clocks[index].read_clocks(time_ms));
                leader.sample_voter(NodeId(index as u64), request).await.unwrap();
            }
            let tick_ms = leader.get_confirmed_time_ms();
            indexes.iter().for_each(|index| self.clocks[*index].observe_committed_time(tick_ms));
            let elapsed_ms = self.started_at.elapsed().as_millis() as i64;
            let true_time_ms = START_MS + self.committed_error_ms + elapsed_ms;
            errors_ms = [tick_ms, leader.get_time_ms()].map(|it| it as i64 - true_time_ms);
        }
        errors_ms
    }
}

#[tokio::test(start_paused = true)]
async fn jumps_of_one_voter_at_a_time_do_not_add_up() {
    for committed_error_ms in [0, DAY_MS] {
        let voters = Voters::start(committed_error_ms);
        let [tick_error_ms, time_error_ms] = voters.run_rounds(&[0, 1, 2], 0).await;
        assert_eq!((tick_error_ms, time_error_ms), (0, MAX_LEADER_GAIN_MS));
        voters.run_rounds(&[0, 1, 2], 1).await;
        voters.elect_leader(1);
        let errors_ms = voters.run_rounds(&[1, 0, 2], 2).await;
        assert!(errors_ms.iter().all(|it| (0..1000).contains(it)), "{errors_ms:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn jumps_of_the_leader_move_no_tick_while_one_voter_is_down() {
    for committed_error_ms in [0, DAY_MS] {
        assert_eq!(Voters::start(committed_error_ms).run_rounds(&[0, 1], 0).await[0], 0);
    }
}

#[tokio::test(start_paused = true)]
async fn new_leader_shares_no_gain_while_its_followers_have_no_estimate() {
    let harness = Harness::start(&[2, 3], 0, 0);
    harness.clock.lock_state().elapsed_ms += 15_000;
    let wall_time_ms = harness.get_true_time_ms() as u64;
    assert_eq!(harness.clock.get_shared_time_ms(), wall_time_ms);
    let request = async |_| Ok(ClockReading { wall_time_ms, estimate_ms: None });
    harness.clock.sample_voter(NodeId(2), request).await.unwrap();
    assert_eq!(harness.clock.get_shared_time_ms(), wall_time_ms);
}

#[tokio::test(start_paused = true)]
async fn stepping_wall_clock_neither_stops_the_time_nor_holds_commits() {
    for step_ms in [-10_000, 10_000] {
        // Voter 3 is down.
        let harness = Harness::start(&[2, 3], 0, 0);
        let step_clock = async {
            for _ in 0..50 {
                sleep(Duration::from_millis(100)).await;
                harness.wall_error_ms.fetch_add(step_ms, Relaxed);
                harness.clock.record_sample(NodeId(2), harness.get_true_time_ms() as u64);
            }
        };
        let measure_wait = async {
            sleep(Duration::from_millis(150)).await;
            let started_at = Instant::now();
            harness.clock.wait_for_confirmation().await;
            started_at.elapsed()
        };
        let ((), wait_duration) = tokio::join!(step_clock, measure_wait);
        assert!(wait_duration < Duration::from_secs(2), "{wait_duration:?}");
        assert_eq!(harness.clock.get_time_ms() as i64, harness.get_true_time_ms());
    }
}
