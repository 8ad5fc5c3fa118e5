//! Slows warming down while the machine is busy. See journal/misses-and-warming.md.
//!
//! Niceness does not do it: the peers' threads and the kernel, which zeroes every new page, do most of
//! the work. A node with cores to spare copies at full speed.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The pause grows from zero to `MAX_PAUSE_FACTOR` times the duration of a step between these
/// shares of busy cores. Above them, Linux often wakes a thread on a core that is not idle.
const MIN_BUSY_SHARE: f64 = 0.55;
const MAX_BUSY_SHARE: f64 = 0.7;
const MAX_PAUSE_FACTOR: f64 = 8.0;
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// The kernel reports in ticks of 10 ms.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

/// The ticks of all cores since boot.
#[derive(Clone, Copy, Default)]
struct MachineTicks {
    idle_count: u64,
    total_count: u64,
}

struct Sample {
    taken_at: Instant,
    ticks: MachineTicks,
    busy_share: f64,
}

static LAST_SAMPLE: Mutex<Option<Sample>> = Mutex::new(None);

/// The pause after a step that took `step_duration`. It is zero without Linux's `/proc/stat`.
pub fn measure_pause(step_duration: Duration) -> Duration {
    let mut sample = LAST_SAMPLE.lock();
    if sample.as_ref().is_none_or(|sample| sample.taken_at.elapsed() >= SAMPLE_INTERVAL) {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks = parse_ticks(&text).unwrap_or_default();
        // A node that has just started assumes a busy machine until it has two samples.
        let busy_share = match &*sample {
            Some(previous) => compute_busy_share(previous.ticks, ticks),
            None => f64::from(ticks.total_count > 0),
        };
        *sample = Some(Sample { taken_at: Instant::now(), ticks, busy_share });
    }
    compute_pause(step_duration, sample.as_ref().map_or(0.0, |sample| sample.busy_share))
}

fn parse_ticks(text: &str) -> Option<MachineTicks> {
    let counts = text.split_whitespace().skip(1).map_while(|count| count.parse().ok());
    let counts: [u64; 8] = counts.take(8).collect::<Vec<_>>().try_into().ok()?;
    let [_, _, _, idle_count, io_wait_count, ..] = counts;
    Some(MachineTicks { idle_count: idle_count + io_wait_count, total_count: counts.iter().sum() })
}

fn compute_busy_share(before: MachineTicks, after: MachineTicks) -> f64 {
    let total_count = after.total_count.saturating_sub(before.total_count);
    let idle_count = after.idle_count.saturating_sub(before.idle_count);
    total_count.saturating_sub(idle_count) as f64 / total_count.max(1) as f64
}

fn compute_pause(step_duration: Duration, busy_share: f64) -> Duration {
    let contention = (busy_share - MIN_BUSY_SHARE) / (MAX_BUSY_SHARE - MIN_BUSY_SHARE);
    step_duration.mul_f64(MAX_PAUSE_FACTOR * contention.clamp(0.0, 1.0)).min(MAX_PAUSE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_grows_with_the_busy_share_and_is_bounded() {
        let before = parse_ticks("cpu  5 0 5 90 0 0 0 0 0 0\ncpu0 1").unwrap();
        let compute_pause_ms = |(step_ms, busy_count): (u64, u64)| {
            let text = format!("cpu  {} 0 5 {} 10 0 0 0 0 0", 5 + busy_count, 1080 - busy_count);
            let busy_share = compute_busy_share(before, parse_ticks(&text).unwrap());
            (compute_pause(Duration::from_millis(step_ms), busy_share).as_secs_f64() * 1e3).round()
        };
        let pauses_ms = [(10, 500), (10, 625), (10, 900), (1000, 900)].map(compute_pause_ms);
        assert_eq!(pauses_ms, [0.0, 40.0, 80.0, 100.0]);
    }
}
