//! The token buckets of the whole bucket and of each key prefix.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::Behavior;

/// A token bucket holds the requests of this time, so one that has been idle for it is full.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Of reads and of writes.
struct TokenBuckets {
    tokens: [f64; 2],
    refilled_at: Instant,
}

impl TokenBuckets {
    fn new(now: Instant) -> Self {
        Self { tokens: [f64::MAX; 2], refilled_at: now }
    }

    fn take_token(&mut self, rates: [f64; 2], is_read: bool, now: Instant) -> bool {
        let elapsed_s = (now - std::mem::replace(&mut self.refilled_at, now)).as_secs_f64();
        for (tokens, rate) in self.tokens.iter_mut().zip(rates) {
            *tokens = (*tokens + rate * elapsed_s).min(rate * BURST_DURATION.as_secs_f64());
        }
        let tokens = &mut self.tokens[usize::from(!is_read)];
        let has_token = *tokens >= 1.0;
        *tokens -= f64::from(has_token);
        has_token
    }
}

pub(crate) struct RateLimits {
    total: TokenBuckets,
    prefixes: HashMap<String, TokenBuckets>,
    pruned_at: Instant,
}

impl RateLimits {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { total: TokenBuckets::new(now), prefixes: HashMap::new(), pruned_at: now }
    }

    /// `key` is `None` for a request to the bucket.
    pub fn admit_request(&mut self, behavior: &Behavior, is_read: bool, key: Option<&str>) -> bool {
        key.is_none_or(|key| self.admit_key(behavior, is_read, key))
            && self.total.take_token(behavior.rate_limit, is_read, Instant::now())
    }

    /// The prefix of a key is its first two directories.
    pub fn admit_key(&mut self, behavior: &Behavior, is_read: bool, key: &str) -> bool {
        let (Some(rates), now) = (behavior.prefix_rate_limit, Instant::now()) else { return true };
        if now - self.pruned_at > BURST_DURATION {
            self.prefixes.retain(|_, buckets| now - buckets.refilled_at < BURST_DURATION);
            self.pruned_at = now;
        }
        let prefix_end = key.match_indices('/').take(2).last().map_or(0, |(index, _)| index);
        let entry = self.prefixes.entry(key[..prefix_end].to_owned());
        entry.or_insert_with(|| TokenBuckets::new(now)).take_token(rates, is_read, now)
    }
}
