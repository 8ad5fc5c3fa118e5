//! Limits the requests to a throttled key prefix without limiting the others.
//!
//! S3 limits each partition of a bucket, and does not tell where partitions begin. So the first few
//! prefixes that it throttles each get a limiter of their own, which a request passes before the
//! node's. Throttling of further prefixes is taken for that of the bucket, and lowers the node's limit.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pennon_core::Result;
use tokio::time::Instant;

use crate::limiter::{Limiter, Permit, Priority};

const MAX_LIMITED_PREFIX_COUNT: usize = 4;
/// A prefix loses its limiter this long after it was last throttled.
const PREFIX_LIMIT_LIFETIME: Duration = Duration::from_secs(30);

/// The directory of the table that holds `key`, or else the key's own directory.
fn get_prefix(key: &str) -> &str {
    let table_end = ["/data/", "/_"].into_iter().filter_map(|marker| key.find(marker)).min();
    &key[..table_end.or_else(|| key.rfind('/')).unwrap_or(0)]
}

struct LimitedPrefix {
    prefix: String,
    limiter: Arc<Limiter>,
    throttled_at: Instant,
}

pub(crate) struct PrefixLimits {
    pub node_limiter: Arc<Limiter>,
    kind: &'static str,
    max_limit: usize,
    prefixes: Mutex<Vec<LimitedPrefix>>,
    count_gauge: metrics::Gauge,
}

/// The right to have one request to a key in flight.
pub(crate) struct RequestPermit {
    prefix: String,
    prefix_permit: Option<Permit>,
    node_permit: Permit,
}

impl PrefixLimits {
    pub fn new(max_limit: usize, kind: &'static str) -> Self {
        let limit_gauge = metrics::gauge!("pennon_store_concurrency_limit", "kind" => kind);
        Self {
            node_limiter: Limiter::new(max_limit, limit_gauge),
            kind,
            max_limit,
            prefixes: Mutex::default(),
            count_gauge: metrics::gauge!("pennon_store_throttled_prefixes", "kind" => kind),
        }
    }

    pub async fn acquire_permit(&self, key: &str, priority: Priority) -> Result<RequestPermit> {
        let prefix = get_prefix(key).to_owned();
        let prefix_permit = match self.find_limiter(&prefix) {
            Some(limiter) => Some(limiter.acquire_permit(priority).await?),
            None => None,
        };
        let node_permit = self.node_limiter.acquire_permit(priority).await?;
        Ok(RequestPermit { prefix, prefix_permit, node_permit })
    }

    /// As [`Limiter::try_acquire_spare_permit`].
    pub fn try_acquire_spare_permit(&self, key: &str) -> Option<RequestPermit> {
        let prefix = get_prefix(key).to_owned();
        let prefix_permit = match self.find_limiter(&prefix) {
            Some(limiter) => Some(limiter.try_acquire_spare_permit()?),
            None => None,
        };
        let node_permit = self.node_limiter.try_acquire_spare_permit()?;
        Some(RequestPermit { prefix, prefix_permit, node_permit })
    }

    /// Adapts the limits to the store's answer, and releases the permit.
    pub fn report_answer(&self, permit: RequestPermit, is_throttled: bool) {
        let is_bucket_throttled = is_throttled && !self.limit_prefix(permit.prefix);
        permit.prefix_permit.into_iter().for_each(|permit| permit.report_answer(is_throttled));
        match is_throttled && !is_bucket_throttled {
            true => permit.node_permit.report_prefix_throttling(),
            false => permit.node_permit.report_answer(is_throttled),
        }
    }

    pub fn list_throttled_prefixes(&self) -> Vec<String> {
        let prefixes = self.prefixes.lock();
        let prefixes =
            prefixes.iter().filter(|it| it.throttled_at.elapsed() < PREFIX_LIMIT_LIFETIME);
        prefixes.map(|it| it.prefix.clone()).collect()
    }

    fn find_limiter(&self, prefix: &str) -> Option<Arc<Limiter>> {
        let mut prefixes = self.prefixes.lock();
        if !prefixes.is_empty() {
            prefixes.retain(|it| it.throttled_at.elapsed() < PREFIX_LIMIT_LIFETIME);
            self.count_gauge.set(prefixes.len() as f64);
        }
        prefixes.iter().find(|it| it.prefix == prefix).map(|it| it.limiter.clone())
    }

    /// Returns whether `prefix` has a limiter of its own.
    fn limit_prefix(&self, prefix: String) -> bool {
        let (mut prefixes, throttled_at) = (self.prefixes.lock(), Instant::now());
        if let Some(entry) = prefixes.iter_mut().find(|it| it.prefix == prefix) {
            entry.throttled_at = throttled_at;
        } else if prefixes.len() < MAX_LIMITED_PREFIX_COUNT {
            tracing::warn!(prefix, kind = self.kind, "the store is throttling a key prefix");
            let limiter = Limiter::new(self.max_limit, metrics::Gauge::noop());
            prefixes.push(LimitedPrefix { prefix, limiter, throttled_at });
            self.count_gauge.set(prefixes.len() as f64);
        } else {
            return false;
        }
        true
    }
}

impl RequestPermit {
    /// As [`Permit::report_failure`].
    pub fn report_failure(self) {
        self.node_permit.report_failure();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn count_permits(limits: &PrefixLimits, key: &str) -> usize {
        let acquire_permit = || limits.acquire_permit(key, Priority::Demand).now_or_never()?.ok();
        Vec::from_iter(std::iter::from_fn(acquire_permit)).len()
    }

    async fn throttle_requests(limits: &PrefixLimits, key: &str) {
        for _ in 0..4 {
            limits.report_answer(limits.acquire_permit(key, Priority::Demand).await.unwrap(), true);
        }
    }

    #[test]
    fn all_files_of_a_table_have_one_prefix() {
        for (key, expected) in [
            ("tables/7.lance/data/a.lance", "tables/7.lance"),
            ("old/memories/_indices/id/index.idx", "old/memories"),
            ("_pennon/shared/0123", "_pennon/shared"),
            ("key", ""),
        ] {
            assert_eq!(get_prefix(key), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn few_throttled_prefixes_limit_only_themselves_and_more_limit_the_node() {
        let limits = PrefixLimits::new(64, "read");
        for index in 0..MAX_LIMITED_PREFIX_COUNT {
            throttle_requests(&limits, &format!("{index}/key")).await;
        }
        assert_eq!([count_permits(&limits, "0/key"), count_permits(&limits, "other/key")], [1, 64]);
        throttle_requests(&limits, "last/key").await;
        assert_eq!(count_permits(&limits, "other/key"), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn prefix_loses_its_limit_once_throttling_has_ended() {
        let limits = PrefixLimits::new(64, "read");
        throttle_requests(&limits, "hot/key").await;
        tokio::time::sleep(PREFIX_LIMIT_LIFETIME).await;
        assert_eq!(count_permits(&limits, "hot/key"), 64);
    }
}
