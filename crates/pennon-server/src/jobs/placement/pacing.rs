//! Slows warming down while the machine's cores are contended. See journal/misses-and-warming.md.
//!
//! Niceness does not do it: the peers' threads and the kernel, which zeroes every new page, do most of
//! the work. A node with cores to spare copies at full speed.

use std::{cell::Cell, time::Duration};

/// A thread waits this share of its time even on an idle machine, for its core to wake up.
const IDLE_WAIT_SHARE: f64 = 0.05;
/// The pause reaches `MAX_PAUSE_FACTOR` times the duration of a batch at this share.
const CONTENDED_WAIT_SHARE: f64 = 0.25;
const MAX_PAUSE_FACTOR: f64 = 8.0;
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// A thread's time on a core and in a run queue.
#[derive(Clone, Copy, Default)]
struct ThreadTimes {
    run_ns: u64,
    wait_ns: u64,
}

thread_local! {
    static PREVIOUS_TIMES: Cell<ThreadTimes> = Cell::default();
}

/// The pause after a batch that took `batch_duration`. It is zero without Linux's scheduler statistics.
pub fn measure_pause(batch_duration: Duration) -> Duration {
    let Some(times) = read_thread_times() else { return Duration::ZERO };
    compute_pause(batch_duration, PREVIOUS_TIMES.replace(times), times)
}

fn read_thread_times() -> Option<ThreadTimes> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut values = text.split(' ').map(|value| value.parse().ok());
    Some(ThreadTimes { run_ns: values.next()??, wait_ns: values.next()?? })
}

fn compute_pause(batch_duration: Duration, before: ThreadTimes, after: ThreadTimes) -> Duration {
    let wait_ns = after.wait_ns.saturating_sub(before.wait_ns);
    let total_ns = wait_ns + after.run_ns.saturating_sub(before.run_ns);
    let wait_share = wait_ns as f64 / total_ns.max(1) as f64;
    let contention = (wait_share - IDLE_WAIT_SHARE) / (CONTENDED_WAIT_SHARE - IDLE_WAIT_SHARE);
    batch_duration.mul_f64(MAX_PAUSE_FACTOR * contention.clamp(0.0, 1.0)).min(MAX_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_grows_with_the_wait_for_a_core_and_is_bounded() {
        let compute_pause_ms = |(batch_ms, wait_ns)| {
            let times = ThreadTimes { run_ns: 1000 - wait_ns, wait_ns };
            let batch_duration = Duration::from_millis(batch_ms);
            (compute_pause(batch_duration, ThreadTimes::default(), times).as_secs_f64() * 1e3)
                .round()
        };
        let pauses_ms = [(10, 20), (10, 150), (10, 900), (1000, 900)].map(compute_pause_ms);
        assert_eq!(pauses_ms, [0.0, 40.0, 80.0, 100.0]);
    }
}
