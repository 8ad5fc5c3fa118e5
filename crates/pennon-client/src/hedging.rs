//! When a slow fetch is hedged, and the budgets that bound hedges and retries.
//!
//! Concurrent updates of a mean may be lost, which only makes it less exact. See
//! `journal/client-retries.md`.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(6);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(100);
/// The hedge delay, as a multiple of the mean fetch latency.
const HEDGE_LATENCY_FACTOR: u64 = 2;
/// Answered fetches that earn one extra attempt.
const ATTEMPT_COST: u64 = 20;
const MAX_DEBT: u64 = 100 * ATTEMPT_COST;

/// Bounds the load that extra attempts add to a cluster that is slow because it is overloaded.
#[derive(Default)]
pub(crate) struct AttemptBudget {
    debt: AtomicU64,
    attempt_count: AtomicU64,
}

impl AttemptBudget {
    pub fn try_spend_attempt(&self) -> bool {
        let add_cost = |debt| (debt < MAX_DEBT).then_some(debt + ATTEMPT_COST);
        let is_allowed = self.debt.try_update(Relaxed, Relaxed, add_cost).is_ok();
        self.attempt_count.fetch_add(is_allowed.into(), Relaxed);
        is_allowed
    }

    pub fn record_answer(&self) {
        self.repay_debt(1);
    }

    fn repay_debt(&self, amount: u64) {
        let subtract = |debt: u64| (debt > 0).then(|| debt.saturating_sub(amount));
        let _ = self.debt.try_update(Relaxed, Relaxed, subtract);
    }

    pub fn get_attempt_count(&self) -> u64 {
        self.attempt_count.load(Relaxed)
    }
}

/// The hedging of one kind of fetch. A fetch of the latest version also waits for the catalog, so
/// it shares neither its delay nor its budget with the others.
#[derive(Default)]
pub(crate) struct HedgePolicy {
    pub budget: AttemptBudget,
    mean_latency_ns: AtomicU64,
}

impl HedgePolicy {
    pub fn get_hedge_delay(&self) -> Duration {
        let delay_ns = HEDGE_LATENCY_FACTOR * self.mean_latency_ns.load(Relaxed);
        Duration::from_nanos(delay_ns).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// `latency` is that of the attempt that answered. A hedge that is answered within the hedge
    /// delay shows that its node has spare capacity, so it is refunded: hedging then lasts for as
    /// long as one node stalls.
    pub fn record_answer(&self, latency: Duration, is_hedge: bool) {
        let hedge_delay = self.get_hedge_delay();
        let is_refunded = is_hedge && latency < hedge_delay;
        self.budget.repay_debt(if is_refunded { ATTEMPT_COST } else { 1 });
        // The cap keeps a few misses, or one stall, from delaying the hedges of the other fetches.
        let latency_ns = latency.min(2 * hedge_delay).as_nanos() as u64;
        let mean_ns = self.mean_latency_ns.load(Relaxed);
        self.mean_latency_ns.store((511 * mean_ns + latency_ns) / 512, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_allowed_hedges(hedge_latency: Duration) -> usize {
        let policy = HedgePolicy::default();
        let hedges = (0..1000).filter(|_| policy.budget.try_spend_attempt());
        hedges.map(|_| policy.record_answer(hedge_latency, true)).count()
    }

    #[test]
    fn only_hedges_that_are_answered_promptly_are_refunded() {
        assert_eq!(count_allowed_hedges(Duration::from_millis(1)), 1000);
        assert!((100..=110).contains(&count_allowed_hedges(Duration::from_millis(200))));
    }

    #[test]
    fn hedge_delay_follows_the_common_latency_and_not_the_outliers() {
        let policy = HedgePolicy::default();
        let get_delay_ms_after = |latency_ms, outlier_ms| {
            for index in 0..10_000 {
                let latency_ms = if index % 50 == 0 { outlier_ms } else { latency_ms };
                policy.record_answer(Duration::from_millis(latency_ms), false);
            }
            policy.get_hedge_delay().as_millis()
        };
        assert_eq!(get_delay_ms_after(1, 100), 6);
        assert_eq!(get_delay_ms_after(20, 1000), 42);
        assert_eq!(get_delay_ms_after(500, 500), 100);
    }
}
