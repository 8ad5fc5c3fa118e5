//! Runs the reads, or the writes, of a store: limiter, timeouts, hedging and retries.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use pennon_core::{Error, ErrorKind, Result, ensure, error};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::StoreConfig;
use crate::error::{classify_error, describe_error, is_throttling};
use crate::identity::is_verification_key;
use crate::limiter::Priority;
use crate::prefix_limits::{PrefixLimits, RequestPermit};

/// An attempt may take this long, and the time of its body at its share of `SLOWEST_BYTES_PER_S`.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const SLOWEST_BYTES_PER_S: f64 = 1e6;
/// Large bodies share the link. This bounds the timeouts while the store answers none of them.
const MAX_LINK_SHARE_COUNT: usize = 16;
const LINK_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const TYPICAL_BYTES_PER_S: f64 = 50e6;
const MAX_BACKOFF_MS: u64 = 1000;
/// Prefetch and maintenance may wait for a permit this many times longer than demand.
const BACKGROUND_WAIT_FACTOR: u32 = 30;
/// A request is hedged once it is slower than this quantile, by `HEDGE_MARGIN`.
const HEDGE_QUANTILE: f64 = 0.95;
/// The time of a larger body would distort the estimate.
const MAX_SAMPLED_BODY_BYTES: u64 = 512 << 10;
const MAX_ALWAYS_HEDGED_PUT_BYTES: u64 = 4 << 20;
const HEDGE_MARGIN: f64 = 1.2;
const MIN_HEDGE_DELAY_S: f64 = 0.02;
/// At most this share of requests is hedged, so that a slow store does not get twice the load.
const MAX_HEDGE_SHARE: f64 = 0.05;
const MAX_HEDGE_TOKENS: f64 = 20.0;

pub(crate) struct Request<'a> {
    /// The operation and its key, for errors.
    pub description: (&'static str, &'a str),
    pub priority: Priority,
    pub body_size: BodySize,
    /// Whether two attempts may be in flight at once.
    pub is_hedgeable: bool,
}

/// The expected size of a request's body, in either direction. A GET of a whole object starts at 0,
/// and sets it from the headers of the reply.
#[derive(Clone, Default)]
pub(crate) struct BodySize(Arc<AtomicU64>);

impl BodySize {
    pub fn new(size_bytes: u64) -> Self {
        Self(Arc::new(size_bytes.into()))
    }

    pub fn set_bytes(&self, size_bytes: u64) {
        self.0.store(size_bytes, Ordering::Relaxed);
    }

    pub fn get_bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed).min(u32::MAX.into())
    }

    /// Waits for `base_timeout` plus the time of the body at `bytes_per_s`. The error is that sum.
    async fn run_with_timeout<T>(
        &self,
        base_timeout: Duration,
        bytes_per_s: f64,
        attempt: impl Future<Output = T>,
    ) -> Result<T, Duration> {
        let (started_at, mut attempt) = (Instant::now(), pin!(attempt));
        loop {
            let size_bytes = self.get_bytes();
            let timeout = base_timeout + Duration::from_secs_f64(size_bytes as f64 / bytes_per_s);
            match timeout_at(started_at + timeout, &mut attempt).await {
                Err(_) if self.get_bytes() > size_bytes => {}
                result => return result.map_err(|_| timeout),
            }
        }
    }
}

struct Hedging {
    /// A running estimate of `HEDGE_QUANTILE`, without the time of the body.
    latency_s: f64,
    tokens: f64,
}

pub(crate) struct Executor {
    pub limits: PrefixLimits,
    pub is_suspended: AtomicBool,
    retry_timeout: Duration,
    hedging: Mutex<Hedging>,
    /// Each attempt with a large body holds a clone, unless it is a hedge.
    link_share: Arc<()>,
    request_count: AtomicU64,
    request_counter: metrics::Counter,
    throttle_counter: metrics::Counter,
    failure_counter: metrics::Counter,
    hedge_counter: metrics::Counter,
    queue_histogram: metrics::Histogram,
}

impl Executor {
    pub fn new(config: &StoreConfig, kind: &'static str) -> Arc<Self> {
        Arc::new(Self {
            limits: PrefixLimits::new(config.max_concurrent_requests, kind),
            is_suspended: AtomicBool::new(false),
            retry_timeout: Duration::from_millis(config.retry_timeout_ms.min(u32::MAX.into())),
            hedging: Mutex::new(Hedging { latency_s: 0.15, tokens: MAX_HEDGE_TOKENS }),
            link_share: Arc::default(),
            request_count: AtomicU64::new(0),
            request_counter: metrics::counter!("pennon_store_requests_total", "kind" => kind),
            throttle_counter: metrics::counter!("pennon_store_throttled_total", "kind" => kind),
            failure_counter: metrics::counter!("pennon_store_failures_total", "kind" => kind),
            hedge_counter: metrics::counter!("pennon_store_hedges_total", "kind" => kind),
            queue_histogram: metrics::histogram!("pennon_store_queue_seconds", "kind" => kind),
        })
    }

    pub fn get_request_count(&self) -> u64 {
        self.request_count.load(Ordering::Relaxed)
    }

    /// Calls `send` until it succeeds, fails permanently, or the retry timeout has passed. The
    /// first attempt uses `permit`, if given.
    pub async fn execute_request<T, F>(
        self: &Arc<Self>,
        request: Request<'_>,
        permit: Option<RequestPermit>,
        send: impl Fn() -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        self.retry_request(request, permit, self.retry_timeout, send).await
    }

    /// For a request that is not hedgeable, and that its caller retries.
    pub async fn execute_once<T: Send + 'static>(
        self: &Arc<Self>,
        request: Request<'_>,
        attempt: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> Result<T> {
        let attempt = Mutex::new(Some(attempt));
        let send = || attempt.lock().take().expect("the request is neither hedged nor retried");
        self.retry_request(request, None, Duration::ZERO, send).await
    }

    async fn retry_request<T, F>(
        self: &Arc<Self>,
        request: Request<'_>,
        mut permit: Option<RequestPermit>,
        retry_timeout: Duration,
        send: impl Fn() -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let (operation, key) = request.description;
        ensure!(
            !self.is_suspended.load(Ordering::Relaxed) || is_verification_key(key),
            Unavailable,
            "this node has not yet confirmed that it can write to the catalog's bucket"
        );
        let wait_factor =
            if request.priority == Priority::Demand { 1 } else { BACKGROUND_WAIT_FACTOR };
        let wait_deadline = Instant::now() + self.retry_timeout * wait_factor;
        let (mut retry_deadline, mut backoff_ms) = (None, 0);
        let mut last_error = error!(Unavailable, "the store is throttling requests");
        loop {
            let permit = match permit.take() {
                Some(permit) => permit,
                None => {
                    let (queued_at, priority) = (Instant::now(), request.priority);
                    let permit =
                        timeout_at(wait_deadline, self.limits.acquire_permit(key, priority)).await;
                    if priority == Priority::Demand {
                        self.queue_histogram.record(queued_at.elapsed());
                    }
                    match permit {
                        Ok(permit) => permit?,
                        Err(_) => break,
                    }
                }
            };
            let retry_deadline =
                *retry_deadline.get_or_insert_with(|| Instant::now() + retry_timeout);
            last_error = match self.run_hedged_attempt(&request, permit, &send).await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            if !last_error.kind.is_transient() || Instant::now() >= retry_deadline {
                break;
            }
            // An isolated failure is repeated at once.
            if backoff_ms > 0 {
                sleep(Duration::from_millis(rand::random_range(backoff_ms / 2..=backoff_ms))).await;
            }
            backoff_ms = (backoff_ms * 2).clamp(20, MAX_BACKOFF_MS);
        }
        let error = last_error.add_context(format!("object store {operation} of {key:?} failed"));
        Err(Error { is_from_store: true, ..error })
    }

    async fn run_hedged_attempt<T, F>(
        self: &Arc<Self>,
        request: &Request<'_>,
        permit: RequestPermit,
        send: &impl Fn() -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let body_size = &request.body_size;
        let start_attempt = |permit, is_hedge| {
            self.clone().run_attempt(
                request.description.0,
                body_size.clone(),
                permit,
                is_hedge,
                send(),
            )
        };
        let mut attempt = Box::pin(start_attempt(permit, false));
        if !request.is_hedgeable || request.priority != Priority::Demand {
            return attempt.await;
        }
        let latency_s = self.hedging.lock().latency_s * HEDGE_MARGIN;
        let delay = Duration::from_secs_f64(latency_s.max(MIN_HEDGE_DELAY_S));
        if let Ok(result) =
            body_size.run_with_timeout(delay, TYPICAL_BYTES_PER_S, &mut attempt).await
        {
            return result;
        }
        // If the link is what delays several large uploads, hedges would only delay them more.
        while request.description.0 == "PUT"
            && body_size.get_bytes() > MAX_ALWAYS_HEDGED_PUT_BYTES
            && self.count_large_attempts() > 1
        {
            if let Ok(result) = timeout(delay, &mut attempt).await {
                return result;
            }
        }
        let Some(permit) = self.try_acquire_hedge_permit(request.description.1) else {
            return attempt.await;
        };
        let mut attempts =
            FuturesUnordered::from_iter([attempt, Box::pin(start_attempt(permit, true))]);
        match attempts.next().await.expect("two attempts are in flight") {
            Err(error) if error.kind.is_transient() => attempts.next().await.unwrap_or(Err(error)),
            result => {
                // Cancelling the slower attempt would close its connection.
                tokio::spawn(attempts.count());
                result
            }
        }
    }

    fn try_acquire_hedge_permit(&self, key: &str) -> Option<RequestPermit> {
        let mut hedging = self.hedging.lock();
        let permit =
            (hedging.tokens >= 1.0).then(|| self.limits.try_acquire_spare_permit(key))??;
        hedging.tokens -= 1.0;
        self.hedge_counter.increment(1);
        Some(permit)
    }

    async fn run_attempt<T>(
        self: Arc<Self>,
        operation: &'static str,
        body_size: BodySize,
        permit: RequestPermit,
        is_hedge: bool,
        attempt: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        self.request_counter.increment(1);
        let started_at = Instant::now();
        let attempt = self.run_on_shared_link(&body_size, is_hedge, attempt);
        let result = attempt.await;
        metrics::histogram!("pennon_store_request_seconds", "operation" => operation)
            .record(started_at.elapsed());
        let error = match result {
            Ok(Ok(value)) => {
                self.limits.report_answer(permit, false);
                let body_bytes = body_size.get_bytes();
                if body_bytes <= MAX_SAMPLED_BODY_BYTES {
                    self.record_latency(
                        started_at.elapsed().as_secs_f64()
                            - body_bytes as f64 / TYPICAL_BYTES_PER_S,
                    );
                }
                return Ok(value);
            }
            Ok(Err(cause)) => {
                let kind = classify_error(&cause);
                if is_throttling(&cause) {
                    self.throttle_counter.increment(1);
                    self.limits.report_answer(permit, true);
                } else if kind == ErrorKind::NotFound {
                    self.limits.report_answer(permit, false);
                } else {
                    permit.report_failure();
                }
                Error::new(kind, describe_error(&cause))
            }
            Err(attempt_timeout) => {
                permit.report_failure();
                error!(Unavailable, "no answer within {attempt_timeout:.1?}")
            }
        };
        self.failure_counter.increment(error.kind.is_transient().into());
        Err(error)
    }

    fn count_large_attempts(&self) -> usize {
        Arc::strong_count(&self.link_share) - 1
    }

    /// The error is the time after which `attempt` was abandoned.
    async fn run_on_shared_link<T>(
        &self,
        body_size: &BodySize,
        is_hedge: bool,
        attempt: impl Future<Output = T>,
    ) -> Result<T, Duration> {
        let (started_at, mut attempt) = (Instant::now(), pin!(attempt));
        // The time for which the attempt would have had the link alone.
        let (mut link_time, mut link_share) = (Duration::ZERO, None);
        loop {
            let size_bytes = body_size.get_bytes();
            let mut share_count = 1;
            if size_bytes > MAX_SAMPLED_BODY_BYTES && !is_hedge {
                link_share.get_or_insert_with(|| self.link_share.clone());
                share_count = MAX_LINK_SHARE_COUNT.min(self.count_large_attempts()) as u32;
            }
            let body_time = Duration::from_secs_f64(size_bytes as f64 / SLOWEST_BYTES_PER_S);
            let is_transferring = link_share.is_some() && link_time < body_time;
            let wait = match is_transferring {
                true => LINK_SAMPLE_INTERVAL.min((body_time - link_time) * share_count),
                false => ATTEMPT_TIMEOUT + body_time.saturating_sub(link_time),
            };
            match timeout(wait, &mut attempt).await {
                Err(_) if is_transferring => link_time += wait / share_count,
                Err(_) if body_size.get_bytes() > size_bytes => {}
                result => return result.map_err(|_| started_at.elapsed()),
            }
        }
    }

    /// Steps up and down in the ratio that balances at the quantile.
    fn record_latency(&self, latency_s: f64) {
        let mut hedging = self.hedging.lock();
        let direction =
            if latency_s > hedging.latency_s { HEDGE_QUANTILE } else { HEDGE_QUANTILE - 1.0 };
        hedging.latency_s = (hedging.latency_s * (1.0 + 0.05 * direction)).max(1e-3);
        hedging.tokens = (hedging.tokens + MAX_HEDGE_SHARE).min(MAX_HEDGE_TOKENS);
    }
}
