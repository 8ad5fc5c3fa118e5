//! Divides the time of a request among its stages, for the histograms and the log of slow requests.
//!
//! A stage is a wait: it starts when a future marked with [`InStage::in_stage`] first returns
//! `Pending`. A request that never waits therefore pays nothing for its marks. See journal/metrics.md.

use std::{
    cell::Cell,
    fmt::Write,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use futures::future::Either;
use parking_lot::Mutex;
use pennon_catalog_client::CatalogClient;
use pennon_core::{Result, TableId};
use pin_project_lite::pin_project;

/// A thread traces about one fetch in this time, and every fetch below that rate.
const FETCH_SAMPLE_PERIOD: Duration = Duration::from_millis(20);
const MAX_FETCH_SAMPLE_GAP: f64 = 1024.0;
/// For each kind of request.
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Fetch { is_latest: bool, is_from_peer: bool },
    Search,
    Commit,
}

impl RequestKind {
    fn get_descriptor(self) -> &'static KindDescriptor {
        static FETCH: KindDescriptor =
            KindDescriptor::new("fetch", "pennon_fetch_stage_seconds", 15);
        static SEARCH: KindDescriptor =
            KindDescriptor::new("search", "pennon_search_stage_seconds", 100);
        static COMMIT: KindDescriptor =
            KindDescriptor::new("commit", "pennon_commit_stage_seconds", 1000);
        match self {
            Self::Fetch { .. } => &FETCH,
            Self::Search => &SEARCH,
            Self::Commit => &COMMIT,
        }
    }
}

struct KindDescriptor {
    name: &'static str,
    stage_metric: &'static str,
    slow_duration: Duration,
    /// The time of the last line in the log, and the estimated slow requests since then.
    log_state: Mutex<(Option<Instant>, usize)>,
}

impl KindDescriptor {
    const fn new(name: &'static str, stage_metric: &'static str, slow_ms: u64) -> Self {
        let slow_duration = Duration::from_millis(slow_ms);
        Self { name, stage_metric, slow_duration, log_state: Mutex::new((None, 0)) }
    }

    /// The slow requests that the next line stands for. `None` if it is too early for a line.
    fn count_slow_request(&self, weight: usize, now: Instant) -> Option<usize> {
        let (logged_at, slow_count) = &mut *self.log_state.lock();
        *slow_count += weight;
        logged_at.is_none_or(|logged_at| now - logged_at >= MIN_LOG_INTERVAL).then(|| {
            *logged_at = Some(now);
            std::mem::take(slow_count)
        })
    }
}

/// While several are active, the time counts for the last in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Computation, and every wait without a mark.
    Other,
    /// For a thread, memory or admission.
    Queue,
    /// For a table's subscription, a version, the row index or a key lookup.
    Index,
    /// For older writes to the same keys.
    Keys,
    Barrier,
    /// A search runs on its own threads.
    Scan,
    Disk,
    Peer,
    /// For the load of a miss, which may find the rows on a peer.
    Store,
    Upload,
    Catalog,
    /// For the change feed to deliver the request's own commit.
    Feed,
}

const STAGE_NAMES: [&str; Stage::Feed as usize + 1] = [
    "other", "queue", "index", "keys", "barrier", "scan", "disk", "peer", "store", "upload",
    "catalog", "feed",
];

struct StageTimes {
    updated_at: Instant,
    active_counts: [u32; STAGE_NAMES.len()],
    durations: [Duration; STAGE_NAMES.len()],
}

impl StageTimes {
    fn new(now: Instant) -> Self {
        Self { updated_at: now, active_counts: Default::default(), durations: Default::default() }
    }

    fn advance_to(&mut self, now: Instant) {
        let index = self.active_counts.iter().rposition(|count| *count > 0);
        self.durations[index.unwrap_or(Stage::Other as usize)] +=
            now - std::mem::replace(&mut self.updated_at, now);
    }

    fn iter_stages(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        STAGE_NAMES.into_iter().zip(self.durations).filter(|(_, duration)| !duration.is_zero())
    }

    /// The slowest tier that the request has waited for.
    fn get_source(&self) -> &'static str {
        let has_waited = |stage: &Stage| !self.durations[*stage as usize].is_zero();
        let stage = [Stage::Store, Stage::Peer, Stage::Disk].into_iter().find(has_waited);
        stage.map_or("ram", |stage| STAGE_NAMES[stage as usize])
    }
}

type SharedTimes = Arc<Mutex<StageTimes>>;

tokio::task_local! {
    static CURRENT_TIMES: SharedTimes;
}

/// Its stage is active until it is dropped.
pub struct StageGuard(SharedTimes, Stage);

impl StageGuard {
    fn new(times: SharedTimes, stage: Stage) -> Self {
        let guard = Self(times, stage);
        guard.add_active_count(1);
        guard
    }

    fn add_active_count(&self, change: i32) {
        let mut times = self.0.lock();
        times.advance_to(Instant::now());
        let count = &mut times.active_counts[self.1 as usize];
        *count = count.saturating_add_signed(change);
    }
}

impl Drop for StageGuard {
    fn drop(&mut self) {
        self.add_active_count(-1);
    }
}

pin_project! {
    pub struct StageFuture<F> {
        #[pin]
        future: F,
        stage: Stage,
        guard: Option<StageGuard>,
    }
}

impl<F: Future> Future for StageFuture<F> {
    type Output = F::Output;

    #[inline(always)]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let poll = this.future.poll(context);
        if poll.is_ready() {
            *this.guard = None;
        } else if this.guard.is_none()
            && let Ok(times) = CURRENT_TIMES.try_with(Clone::clone)
        {
            *this.guard = Some(StageGuard::new(times, *this.stage));
        }
        poll
    }
}

pub trait InStage: Future + Sized {
    /// Counts the wait for this future as `stage` of the task's request, if that is traced.
    #[inline]
    fn in_stage(self, stage: Stage) -> StageFuture<Self> {
        StageFuture { future: self, stage, guard: None }
    }

    /// Lets a future that will run on another task add its stages to the calling task's request.
    fn in_current_trace(self) -> impl Future<Output = Self::Output> {
        match CURRENT_TIMES.try_with(Clone::clone) {
            Ok(times) => Either::Left(CURRENT_TIMES.scope(times, self)),
            Err(_) => Either::Right(self),
        }
    }
}

impl<F: Future> InStage for F {}

#[derive(Clone, Copy)]
struct FetchSampler {
    /// The fetches until the next sample, with that one.
    remaining_count: u32,
    /// The fetches that the next sample stands for.
    weight: u32,
    sampled_at: Option<Instant>,
}

impl FetchSampler {
    const INITIAL: Self = Self { remaining_count: 1, weight: 1, sampled_at: None };

    /// The gap is random, so that a periodic client cannot hide one kind of its fetches.
    fn schedule_sample(self, now: Instant) -> Self {
        let elapsed = self.sampled_at.map_or(Duration::MAX, |sampled_at| now - sampled_at);
        // A short burst must not make the thread skip the fetches of the next minutes.
        let growth = FETCH_SAMPLE_PERIOD.div_duration_f64(elapsed).min(2.0);
        let gap = (f64::from(self.weight) * growth).clamp(1.0, MAX_FETCH_SAMPLE_GAP);
        let weight = (gap * rand::random_range(0.75..1.25)).round() as u32;
        Self { remaining_count: weight, weight, sampled_at: Some(now) }
    }
}

thread_local! {
    static FETCH_SAMPLER: Cell<FetchSampler> = const { Cell::new(FetchSampler::INITIAL) };
}

/// Records its request when it is dropped.
struct ActiveTrace {
    kind: RequestKind,
    table_id: TableId,
    catalog: CatalogClient,
    weight: usize,
    outcome: &'static str,
    times: SharedTimes,
}

impl Drop for ActiveTrace {
    fn drop(&mut self) {
        let (descriptor, now) = (self.kind.get_descriptor(), Instant::now());
        let mut times = self.times.lock();
        times.advance_to(now);
        let (total, outcome, weight) = (times.durations.iter().sum(), self.outcome, self.weight);
        let histogram = match self.kind {
            RequestKind::Fetch { is_latest, is_from_peer } => metrics::histogram!(
                "pennon_fetch_seconds",
                "caller" => if is_from_peer { "peer" } else { "client" },
                "outcome" => outcome,
                "source" => times.get_source(),
                "version" => if is_latest { "latest" } else { "pinned" },
            ),
            RequestKind::Search => {
                metrics::histogram!("pennon_search_seconds", "outcome" => outcome)
            }
            RequestKind::Commit => {
                metrics::histogram!("pennon_commit_seconds", "outcome" => outcome)
            }
        };
        histogram.record_many::<Duration>(total, weight);
        for (stage, duration) in times.iter_stages() {
            metrics::histogram!(descriptor.stage_metric, "stage" => stage)
                .record_many(duration, weight);
        }
        if total >= descriptor.slow_duration
            && let Some(slow_count) = descriptor.count_slow_request(weight, now)
        {
            let to_ms = |duration: Duration| duration.as_micros() as f64 / 1e3;
            let mut stages_ms = String::new();
            for (stage, duration) in times.iter_stages() {
                write!(stages_ms, " {stage}={}", to_ms(duration)).ok();
            }
            let table = self.catalog.read_metadata(|metadata| {
                metadata.tables.get(&self.table_id).map(|info| info.name.to_string())
            });
            tracing::info!(
                kind = descriptor.name,
                table,
                table_id = %self.table_id,
                outcome,
                total_ms = to_ms(total),
                stages_ms = stages_ms.trim_start(),
                slow_count,
                "slow request"
            );
        }
    }
}

/// The trace of one request, which is empty if the request is not sampled.
pub struct RequestTrace(Option<Box<ActiveTrace>>);

impl RequestTrace {
    /// Fetches are sampled, and every other request is traced.
    #[inline]
    pub fn start(kind: RequestKind, table_id: TableId, catalog: &CatalogClient) -> Self {
        if let RequestKind::Fetch { .. } = kind
            && let sampler @ FetchSampler { remaining_count: 2.., .. } = FETCH_SAMPLER.get()
        {
            FETCH_SAMPLER
                .set(FetchSampler { remaining_count: sampler.remaining_count - 1, ..sampler });
            return Self(None);
        }
        Self::start_sampled(kind, table_id, catalog)
    }

    #[cold]
    fn start_sampled(kind: RequestKind, table_id: TableId, catalog: &CatalogClient) -> Self {
        let now = Instant::now();
        let weight = match kind {
            RequestKind::Fetch { .. } => {
                FETCH_SAMPLER.replace(FETCH_SAMPLER.get().schedule_sample(now)).weight as usize
            }
            _ => 1,
        };
        let (times, catalog) = (Arc::new(Mutex::new(StageTimes::new(now))), catalog.clone());
        let trace = ActiveTrace { kind, table_id, catalog, weight, outcome: "cancelled", times };
        Self(Some(Box::new(trace)))
    }

    /// For a wait before the first poll of [`Self::run`].
    pub fn enter_stage(&self, stage: Stage) -> Option<StageGuard> {
        self.0.as_ref().map(|trace| StageGuard::new(trace.times.clone(), stage))
    }

    /// The stages of `future` count, but not those of the tasks that it spawns.
    #[inline]
    pub fn run<T, F: Future<Output = Result<T>>>(self, future: F) -> TracedFuture<F> {
        TracedFuture { future, trace: self.0 }
    }
}

pin_project! {
    pub struct TracedFuture<F> {
        #[pin]
        future: F,
        trace: Option<Box<ActiveTrace>>,
    }
}

impl<T, F: Future<Output = Result<T>>> Future for TracedFuture<F> {
    type Output = Result<T>;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        let this = self.project();
        let Some(trace) = this.trace else { return this.future.poll(context) };
        let poll_future = || this.future.poll(context);
        let result = ready!(CURRENT_TIMES.sync_scope(trace.times.clone(), poll_future));
        if let Some(mut trace) = this.trace.take() {
            trace.outcome = if result.is_ok() { "ok" } else { "error" };
        }
        Poll::Ready(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_stages_count_once_and_the_slowest_tier_is_the_source() {
        let started_at = Instant::now();
        let mut times = StageTimes::new(started_at);
        let changes =
            [(1, Stage::Index, 1), (3, Stage::Disk, 1), (7, Stage::Index, 0), (8, Stage::Disk, 0)];
        for (time_ms, stage, active_count) in changes {
            times.advance_to(started_at + Duration::from_millis(time_ms));
            times.active_counts[stage as usize] = active_count;
        }
        let stages = Vec::from_iter(times.iter_stages().map(|it| (it.0, it.1.as_millis())));
        assert_eq!(stages, [("other", 1), ("index", 2), ("disk", 5)]);
        assert_eq!(times.get_source(), "disk");
    }

    #[test]
    fn sampler_traces_every_fetch_at_a_low_rate_and_few_at_a_high_one() {
        let (mut sampler, mut now) = (FetchSampler::INITIAL, Instant::now());
        let mut count_fetches_per_sample = |fetch_interval: Duration| {
            let weights = (0..1000).map(|_| {
                now += fetch_interval * sampler.weight;
                sampler = sampler.schedule_sample(now);
                sampler.weight
            });
            weights.sum::<u32>() / 1000
        };
        assert!((90..110).contains(&count_fetches_per_sample(Duration::from_micros(200))));
        assert_eq!(count_fetches_per_sample(Duration::from_millis(50)), 1);
    }

    #[test]
    fn log_has_one_line_a_second_which_counts_the_omitted_requests() {
        let (descriptor, now) = (KindDescriptor::new("fetch", "", 15), Instant::now());
        let counts = [0, 400, 800, 1200]
            .map(|time_ms| descriptor.count_slow_request(5, now + Duration::from_millis(time_ms)));
        assert_eq!(counts, [Some(5), None, None, Some(15)]);
    }
}
