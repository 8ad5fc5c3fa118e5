//! Decides when an RPC thread refuses fetches.
//!
//! Requests wait in sockets, so the queueing delay is the duration of one pass over the ready
//! connections. After a stall the passes get shorter by themselves, and a refusal would only turn a
//! delay into a failure. A thread therefore refuses only once long passes have followed each other,
//! and soonest if they grow. Its limit on a pass is in CPU time: a thread that has only waited for a
//! core would otherwise refuse its backlog, and then be idle. See journal/overload.md.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use nix::time::ClockId;
use pennon_cache::{DelayCounter, DelayCounts};

/// A congested thread refuses the fetches that remain after this much of a pass. As the congestion
/// grows to `MAX_CONGESTION`, that falls to `TARGET_PASS_DURATION`: a fetch can wait for several passes.
const MAX_PASS_DURATION: Duration = Duration::from_millis(50);
/// A shorter pass shows that the queue has drained.
const TARGET_PASS_DURATION: Duration = Duration::from_millis(10);
/// A thread is congested once its long passes add up to this.
const SUSTAINED_DURATION: Duration = Duration::from_millis(400);
const MAX_CONGESTION: Duration = Duration::from_millis(800);
/// A pass counts for at most this, however long the thread or the process was stalled.
const MAX_COUNTED_PASS_DURATION: Duration = Duration::from_millis(100);
/// A pass counts this many times if it and the pass before it were each longer than the previous one.
const GROWING_PASS_WEIGHT: u32 = 4;
const PROBE_INTERVAL: Duration = Duration::from_millis(2);

/// A probe is a task at the end of the thread's run queue. Its age is the duration of the pass.
#[derive(Clone, Copy)]
struct Probe {
    queued_at: Instant,
    /// The thread's CPU time at `queued_at`. It is read only while the thread is congested.
    cpu_time: Duration,
    has_run: bool,
    congestion: Congestion,
}

#[derive(Clone, Copy, Default)]
struct Congestion {
    /// The weighted sum of the recent long passes.
    total: Duration,
    last_pass_duration: Duration,
    /// The consecutive long passes that were longer than the previous one.
    growing_pass_count: u32,
}

impl Congestion {
    /// `interval` is the time between the starts of the previous sampled pass and this one.
    fn add_pass(self, pass_duration: Duration, interval: Duration) -> Self {
        let is_long = pass_duration > TARGET_PASS_DURATION;
        let counted_duration = pass_duration.min(MAX_COUNTED_PASS_DURATION);
        let is_growing = is_long && counted_duration > self.last_pass_duration;
        let growing_pass_count = if is_growing { self.growing_pass_count + 1 } else { 0 };
        let weight = if growing_pass_count > 2 { GROWING_PASS_WEIGHT } else { 1 };
        let total = match is_long {
            true => self.total + weight * counted_duration,
            // Refusals shorten the passes, so one short pass does not show that the overload has ended.
            false if self.total >= SUSTAINED_DURATION => self
                .total
                .saturating_sub(pass_duration + interval.saturating_sub(self.last_pass_duration)),
            false => self.total / 2,
        };
        let total = total.min(MAX_CONGESTION);
        Self { total, last_pass_duration: pass_duration, growing_pass_count }
    }

    /// `None` unless the thread is congested.
    fn get_pass_limit(self) -> Option<Duration> {
        let excess = self.total.checked_sub(SUSTAINED_DURATION)?;
        let share = excess.div_duration_f32(MAX_CONGESTION - SUSTAINED_DURATION);
        Some(MAX_PASS_DURATION - (MAX_PASS_DURATION - TARGET_PASS_DURATION).mul_f32(share))
    }
}

/// Of all threads of the process.
static PASS_DELAYS: DelayCounter = DelayCounter::new();
static PASS_HISTOGRAM: std::sync::LazyLock<metrics::Histogram> =
    std::sync::LazyLock::new(|| metrics::histogram!("pennon_rpc_pass_seconds"));

/// Counts the sampled passes.
pub fn get_pass_delays() -> DelayCounts {
    PASS_DELAYS.get_counts()
}

thread_local! {
    /// `None` on other threads.
    static PROBE: Cell<Option<Probe>> = const { Cell::new(None) };
    static THREAD_COUNT: Cell<usize> = const { Cell::new(1) };
}

/// Applies to the calling thread.
pub(super) fn enable_shedding() {
    let congestion = Congestion::default();
    PROBE.set(Some(Probe {
        queued_at: Instant::now(),
        cpu_time: Duration::ZERO,
        has_run: true,
        congestion,
    }));
}

/// Tells the calling thread the size of its pool. New threads take some of its connections, so its
/// earlier passes then no longer count.
pub(super) fn set_thread_count(thread_count: usize) {
    if thread_count > THREAD_COUNT.replace(thread_count) {
        PROBE.set(PROBE.get().map(|probe| Probe { congestion: Congestion::default(), ..probe }));
    }
}

/// Whether the calling thread has more work than it can do, and should refuse a fetch.
#[inline]
pub fn is_thread_overloaded() -> bool {
    let Some(Probe { queued_at, cpu_time, has_run, congestion }) = PROBE.get() else {
        return false;
    };
    if !has_run {
        return congestion.get_pass_limit().is_some_and(|limit| {
            queued_at.elapsed() > limit && read_cpu_time().saturating_sub(cpu_time) > limit
        });
    }
    let now = Instant::now();
    if now - queued_at > PROBE_INTERVAL {
        let cpu_time = congestion.get_pass_limit().map_or(Duration::ZERO, |_| read_cpu_time());
        PROBE.set(Some(Probe { queued_at: now, cpu_time, has_run: false, congestion }));
        tokio::spawn(async move {
            let pass_duration = now.elapsed();
            PASS_DELAYS.record_delay(pass_duration);
            PASS_HISTOGRAM.record(pass_duration);
            let congestion = PROBE.get().map_or(congestion, |probe| probe.congestion);
            let congestion = congestion.add_pass(pass_duration, now - queued_at);
            PROBE.set(Some(Probe { queued_at: now, cpu_time, has_run: true, congestion }));
        });
    }
    false
}

/// Of the calling thread.
fn read_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::EventLoop;

    /// In milliseconds, after consecutive passes. A short one is sampled every 2 ms.
    fn compute_limit_ms(passes_ms: &[u64]) -> Option<u128> {
        let add_pass = |congestion: Congestion, pass_ms: &u64| {
            let interval = congestion.last_pass_duration.max(PROBE_INTERVAL);
            congestion.add_pass(Duration::from_millis(*pass_ms), interval)
        };
        let congestion = passes_ms.iter().fold(Congestion::default(), add_pass);
        congestion.get_pass_limit().map(|limit| (limit.as_micros() + 500) / 1000)
    }

    #[test]
    fn backlog_that_drains_after_a_stall_is_no_congestion() {
        assert_eq!(compute_limit_ms(&[10_000]), None);
        assert_eq!(compute_limit_ms(&[150, 105, 74, 51, 36, 25]), None);
        assert_eq!(compute_limit_ms(&[20, 10_000, 90, 60, 40]), None);
        assert_eq!(compute_limit_ms(&[55; 8]), Some(46));
    }

    #[test]
    fn growing_passes_are_congestion_within_200_ms() {
        assert!(compute_limit_ms(&[12, 24, 48, 96]).is_some());
        assert!(compute_limit_ms(&[11, 13, 16, 19, 23, 27, 33]).is_some());
    }

    #[test]
    fn limit_falls_to_the_target_and_lasts_until_passes_stay_short() {
        let compute_limit_after =
            |passes_ms: &[u64]| compute_limit_ms(&[&[55; 30], passes_ms].concat());
        assert_eq!(compute_limit_after(&[]), Some(10));
        assert_eq!(compute_limit_after(&[[11, 1, 1].as_slice(); 100].concat()), Some(10));
        assert_eq!(compute_limit_after(&[0; 210]), None);
    }

    #[tokio::test]
    async fn thread_refuses_only_after_several_long_passes_and_until_its_pass_ends() {
        let thread = EventLoop::start("rpc", enable_shedding).unwrap();
        let run_passes = async {
            let mut refusals = Vec::new();
            for _ in 0..5 {
                std::thread::sleep(2 * PROBE_INTERVAL);
                assert!(!is_thread_overloaded());
                std::thread::sleep(MAX_COUNTED_PASS_DURATION);
                assert!(!is_thread_overloaded(), "the thread has not run in this pass");
                let cpu_time = read_cpu_time();
                while read_cpu_time() - cpu_time <= MAX_PASS_DURATION {}
                refusals.push(is_thread_overloaded());
                tokio::spawn(async {}).await.unwrap();
            }
            refusals
        };
        let refusals = thread.handle.spawn(run_passes).await.unwrap();
        assert_eq!(refusals, [false, false, false, false, true]);
    }
}
