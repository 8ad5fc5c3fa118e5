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
/// The factor by which the hedge delay grows as the budget drains, so that the hedges that remain
/// go to the slowest fetches.
const MAX_DELAY_FACTOR: f64 = 4.0;
/// The extra attempts that a full budget allows.
const BURST_ATTEMPT_COUNT: u64 = 100;
const HEDGE_COST: u64 = 100;

pub(crate) type RetryBudget = AttemptBudget<20>;

/// Bounds the load that extra attempts add to a cluster that is slow because it is overloaded.
/// `COST` answered fetches earn one attempt.
#[derive(Default)]
pub(crate) struct AttemptBudget<const COST: u64> {
    debt: AtomicU64,
    attempt_count: AtomicU64,
}

impl<const COST: u64> AttemptBudget<COST> {
    const MAX_DEBT: u64 = BURST_ATTEMPT_COUNT * COST;

    pub fn try_spend_attempt(&self) -> bool {
        let add_cost = |debt| (debt < Self::MAX_DEBT).then_some(debt + COST);
        let is_allowed = self.debt.try_update(Relaxed, Relaxed, add_cost).is_ok();
        self.attempt_count.fetch_add(is_allowed.into(), Relaxed);
        is_allowed
    }

    pub fn record_answer(&self) {
        self.repay_debt(1);
    }

    pub fn refund_attempt(&self) {
        self.repay_debt(COST);
    }

    fn repay_debt(&self, amount: u64) {
        let subtract = |debt: u64| (debt > 0).then(|| debt.saturating_sub(amount));
        let _ = self.debt.try_update(Relaxed, Relaxed, subtract);
    }

    fn get_spent_share(&self) -> f64 {
        self.debt.load(Relaxed) as f64 / Self::MAX_DEBT as f64
    }

    pub fn get_attempt_count(&self) -> u64 {
        self.attempt_count.load(Relaxed)
    }
}

/// The hedging of one kind of fetch. A fetch of the latest version also waits for the catalog, so
/// it shares neither its delay nor its budget with the others.
#[derive(Default)]
pub(crate) struct HedgePolicy {
    pub budget: AttemptBudget<HEDGE_COST>,
    mean_latency_ns: AtomicU64,
}

impl HedgePolicy {
    /// Whether a fetch that has waited for `elapsed` is hedged now.
    pub fn try_start_hedge(&self, elapsed: Duration) -> bool {
        // The first check is due at the base delay, and a few hedges in flight must not defer it.
        elapsed + self.get_base_delay() / 2 >= self.get_hedge_delay()
            && self.budget.try_spend_attempt()
    }

    fn get_hedge_delay(&self) -> Duration {
        let factor = 1.0 + (MAX_DELAY_FACTOR - 1.0) * self.budget.get_spent_share();
        let delay_ns = self.get_base_delay().as_nanos() as f64 * factor;
        Duration::from_nanos(delay_ns as u64).min(MAX_HEDGE_DELAY)
    }

    /// The hedge delay with a full budget.
    pub fn get_base_delay(&self) -> Duration {
        let delay_ns = HEDGE_LATENCY_FACTOR * self.mean_latency_ns.load(Relaxed);
        Duration::from_nanos(delay_ns).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// `latency` is that of the attempt that answered. A hedge that is answered within the base
    /// delay shows that its node has spare capacity, so it is refunded: hedging then lasts for as
    /// long as one node stalls.
    pub fn record_answer(&self, latency: Duration, is_hedge: bool) {
        let base_delay = self.get_base_delay();
        let is_refunded = is_hedge && latency < base_delay;
        self.budget.repay_debt(if is_refunded { HEDGE_COST } else { 1 });
        // The cap keeps a few misses, or one stall, from delaying the hedges of the other fetches.
        let latency_ns = latency.min(2 * base_delay).as_nanos() as u64;
        let mean_ns = self.mean_latency_ns.load(Relaxed);
        self.mean_latency_ns.store((511 * mean_ns + latency_ns) / 512, Relaxed);
    }
}

/// For fetches whose transfer takes longer than the usual delay. A hedge would double their cost, so
/// the delay starts at its maximum.
pub(crate) struct LargeFetchHedging(pub HedgePolicy);

impl LargeFetchHedging {
    pub const MIN_REPLY_BYTES: usize = 2 << 20;
}

impl Default for LargeFetchHedging {
    fn default() -> Self {
        let mean_latency_ns = (MAX_HEDGE_DELAY.as_nanos() as u64 / HEDGE_LATENCY_FACTOR).into();
        Self(HedgePolicy { mean_latency_ns, ..HedgePolicy::default() })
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
    fn hedge_delay_grows_as_the_budget_drains() {
        let policy = HedgePolicy::default();
        while policy.budget.try_spend_attempt() {}
        assert_eq!(policy.get_hedge_delay(), 4 * MIN_HEDGE_DELAY);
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
