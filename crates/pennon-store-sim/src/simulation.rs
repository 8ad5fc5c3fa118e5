//! The latency, rate limits and errors around each S3 request, and the counters.

use std::sync::Arc;
use std::time::Duration;

use http::header::CONTENT_LENGTH;
use http::{HeaderMap, Method};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use pennon_core::Result;
use s3s::service::S3Service;
use s3s::{HttpError, HttpRequest, HttpResponse, S3ErrorCode};
use tokio::time::{Instant, sleep_until};

use crate::rate_limits::RateLimits;
use crate::{Behavior, Counters};

/// Requests take effect together at multiples of this, so that they find the code in the CPU's cache
/// and share a write to the disk.
const EFFECT_INTERVAL_US: u128 = 8000;

enum Outcome {
    Served,
    Throttled,
    Failed { takes_effect: bool },
}

struct State {
    behavior: Behavior,
    limits: RateLimits,
    counters: Counters,
}

/// Lets a bulk delete count each of its keys against the limit of its prefix.
#[derive(Clone)]
pub(crate) struct DeletionLimits(Arc<Mutex<State>>);

impl DeletionLimits {
    pub fn admit_deletion(&self, key: &str) -> bool {
        let State { behavior, limits, .. } = &mut *self.0.lock();
        limits.admit_key(behavior, false, key)
    }
}

pub(crate) struct Simulation {
    service: S3Service,
    started_at: Instant,
    state: Arc<Mutex<State>>,
}

impl Simulation {
    pub fn new(service: S3Service, behavior: Behavior) -> Self {
        let state = State { behavior, limits: RateLimits::new(), counters: Counters::default() };
        Self { service, started_at: Instant::now(), state: Arc::new(Mutex::new(state)) }
    }

    pub fn get_behavior(&self) -> Behavior {
        self.state.lock().behavior
    }

    pub fn set_behavior(&self, behavior: Behavior) -> Result<()> {
        behavior.validate()?;
        self.state.lock().behavior = behavior;
        Ok(())
    }

    pub fn get_counters(&self) -> Counters {
        self.state.lock().counters
    }

    /// The request takes effect shortly before the middle of its latency, which thus covers the work.
    pub async fn serve_request(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (arrived_at, method) = (Instant::now(), request.method().clone());
        let request_bytes = get_content_length(request.headers());
        let key = request.uri().path().splitn(3, '/').nth(2).filter(|key| !key.is_empty());
        let (outcome, behavior) =
            self.admit_request(matches!(method, Method::GET | Method::HEAD), key, request_bytes);
        request.extensions_mut().insert(DeletionLimits(self.state.clone()));
        request.extensions_mut().insert(behavior);
        let latency = Duration::from_secs_f64(
            rand::random_range(behavior.latency_ms[0]..=behavior.latency_ms[1]) / 1e3,
        );
        let midpoint = arrived_at + latency / 2;
        let phase_us = (midpoint - self.started_at).as_micros() % EFFECT_INTERVAL_US;
        wait_until(midpoint - Duration::from_micros(phase_us as u64)).await;
        let response = match outcome {
            Outcome::Served => self.service.call(request).await?,
            Outcome::Failed { takes_effect: true } => {
                self.service.call(request).await?;
                build_error_response(S3ErrorCode::InternalError)?
            }
            Outcome::Throttled | Outcome::Failed { .. } => {
                // Reading the body keeps the connection usable.
                let mut body = request.into_body();
                while let Some(Ok(_)) = body.frame().await {}
                let is_throttled = matches!(outcome, Outcome::Throttled);
                build_error_response(if is_throttled {
                    S3ErrorCode::SlowDown
                } else {
                    S3ErrorCode::InternalError
                })?
            }
        };
        let mut body_bytes = request_bytes;
        if method == Method::GET && response.status().is_success() {
            let known_bytes = hyper::body::Body::size_hint(response.body()).lower();
            body_bytes = get_content_length(response.headers()).max(known_bytes);
            self.state.lock().counters.read_bytes += body_bytes;
        }
        let transfer_s = (body_bytes as f64 / behavior.body_bytes_per_s).min(3600.0);
        wait_until(arrived_at + latency + Duration::from_secs_f64(transfer_s)).await;
        Ok(response)
    }

    fn admit_request(
        &self,
        is_read: bool,
        key: Option<&str>,
        request_bytes: u64,
    ) -> (Outcome, Behavior) {
        let State { behavior, limits, counters } = &mut *self.state.lock();
        let (request_count, throttled_count) = if is_read {
            (&mut counters.read_count, &mut counters.throttled_read_count)
        } else {
            counters.written_bytes = counters.written_bytes.saturating_add(request_bytes);
            (&mut counters.write_count, &mut counters.throttled_write_count)
        };
        *request_count += 1;
        if !limits.admit_request(behavior, is_read, key) {
            *throttled_count += 1;
            return (Outcome::Throttled, *behavior);
        }
        if !rand::random_bool(behavior.error_rate) {
            return (Outcome::Served, *behavior);
        }
        counters.injected_error_count += 1;
        (Outcome::Failed { takes_effect: !is_read && rand::random() }, *behavior)
    }
}

/// Unlike `sleep_until`, does not wait for the timer's next tick if the deadline has passed.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() + Duration::from_micros(10) {
        sleep_until(deadline).await;
    }
}

fn get_content_length(headers: &HeaderMap) -> u64 {
    headers.get(CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0)
}

fn build_error_response(code: S3ErrorCode) -> Result<HttpResponse, HttpError> {
    let mut error = s3s::S3Error::with_message(code, "injected by the simulator");
    error.set_request_id(format!("{:016X}", rand::random::<u64>()));
    convert_error(error)
}

pub(crate) fn convert_error(error: s3s::S3Error) -> Result<HttpResponse, HttpError> {
    error.to_http_response().map_err(|cause| HttpError::new(cause.into()))
}
