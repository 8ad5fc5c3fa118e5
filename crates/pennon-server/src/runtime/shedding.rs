//! Decides when an RPC thread refuses fetches.
//!
//! Requests wait in sockets, so the queueing delay is the duration of one pass over the ready
//! connections. After a stall the passes get shorter by themselves, and a refusal would only turn a
//! delay into a failure. A thread therefore refuses only once long passes have followed each other.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use pennon_cache::{DelayCounter, DelayCounts};

/// A congested thread refuses the fetches that remain after this much of a pass.
const MAX_PASS_DURATION: Duration = Duration::from_millis(50);
/// A shorter pass shows that the queue has drained.
const TARGET_PASS_DURATION: Duration = Duration::from_millis(10);
/// A thread is congested once its long passes add up to this.
const SUSTAINED_DURATION: Duration = Duration::from_millis(400);
/// A pass counts for at most this, however long the thread or the process was stalled.
const MAX_COUNTED_PASS_DURATION: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(2);

/// A probe is a task at the end of the thread's run queue. Its age is the duration of the pass.
#[derive(Clone, Copy)]
struct Probe {
    queued_at: Instant,
    has_run: bool,
    congestion: Congestion,
}

/// The sum of the recent long passes.
#[derive(Clone, Copy, Default)]
struct Congestion(Duration);

impl Congestion {
    fn add_pass(self, pass_duration: Duration) -> Self {
        Self(if pass_duration > TARGET_PASS_DURATION {
            (self.0 + pass_duration.min(MAX_COUNTED_PASS_DURATION)).min(4 * SUSTAINED_DURATION)
        } else {
            self.0 / 2
        })
    }

    fn is_sustained(self) -> bool {
        self.0 >= SUSTAINED_DURATION
    }
}

/// Of all threads of the process.
static PASS_DELAYS: DelayCounter = DelayCounter::new();

/// Counts the sampled passes.
pub fn get_pass_delays() -> DelayCounts {
    PASS_DELAYS.get_counts()
}

thread_local! {
    /// `None` on other threads.
    static PROBE: Cell<Option<Probe>> = const { Cell::new(None) };
}

/// Applies to the calling thread.
pub(super) fn enable_shedding() {
    let congestion = Congestion::default();
    PROBE.set(Some(Probe { queued_at: Instant::now(), has_run: true, congestion }));
}

/// Whether the calling thread has more work than it can do, and should refuse a fetch.
#[inline]
pub fn is_thread_overloaded() -> bool {
    let Some(Probe { queued_at, has_run, congestion }) = PROBE.get() else { return false };
    if !has_run {
        return congestion.is_sustained() && queued_at.elapsed() > MAX_PASS_DURATION;
    }
    let now = Instant::now();
    if now - queued_at > PROBE_INTERVAL {
        PROBE.set(Some(Probe { queued_at: now, has_run: false, congestion }));
        tokio::spawn(async move {
            let pass_duration = now.elapsed();
            PASS_DELAYS.record_delay(pass_duration);
            let congestion = congestion.add_pass(pass_duration);
            PROBE.set(Some(Probe { queued_at: now, has_run: true, congestion }));
        });
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::EventLoop;

    #[test]
    fn backlog_that_drains_after_a_stall_is_no_congestion() {
        let is_sustained = |passes_ms: &[u64]| {
            let passes = passes_ms.iter().copied().map(Duration::from_millis);
            passes.fold(Congestion::default(), Congestion::add_pass).is_sustained()
        };
        assert!(!is_sustained(&[10_000]));
        assert!(!is_sustained(&[150, 105, 74, 51, 36, 25]));
        assert!(is_sustained(&[55; 8]));
        assert!(is_sustained(&[[55; 30].as_slice(), &[1]].concat()));
        assert!(!is_sustained(&[[55; 30].as_slice(), &[1; 3]].concat()));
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
                refusals.push(is_thread_overloaded());
                tokio::spawn(async {}).await.unwrap();
            }
            refusals
        };
        let refusals = thread.handle.spawn(run_passes).await.unwrap();
        assert_eq!(refusals, [false, false, false, false, true]);
    }
}
