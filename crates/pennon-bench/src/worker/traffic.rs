//! Phases 2 to 5 of one worker: the preload, and the timed fetches with their checks.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{NodeId, Version};
use pennon_proto::service::VersionSelector;
use pennon_transport::{schedule_next_poll, set_poll_interval};
use tokio::{
    sync::mpsc,
    task::{spawn_blocking, spawn_local, yield_now},
};

use super::{
    reader::{Answer, FETCH_TIMEOUT_S, Reader},
    task_pool::TaskPool,
};
use crate::{
    check::{AnsweredFetch, FetchChecker, Freshness, Rule, TableModel},
    clock::{ClockOffset, PreciseTimer, RunClock, get_monotonic_s, sleep_for},
    deployment::{ThreadTimes, count_own_sockets, disable_own_huge_pages, raise_own_priority},
    generator::{Arrival, Arrivals, FetchPlan, Generator, SCAN_FETCH_ROW_COUNT, Stream},
    protocol::{LoadedTable, ToCoordinator, ToWorker, WorkerSetup},
    service::retry_transient,
    statistics::{FetchStatistics, RequestResult, Timing},
    workload::{Action, Columns},
};

/// Fetches that are due within this time of each other start together, which saves system calls.
const MIN_TIMER_INTERVAL_S: f64 = 150e-6;
/// A worker with this many fetches a second polls its sockets. On loopback, a server that answers
/// a sleeping client pays for waking it, which a client on another machine would not cost it. The
/// interval adds to the measured latency. See `journal/load-generator.md`.
const MIN_POLLED_RATE: f64 = 4000.0;
const MAX_POLL_INTERVAL: Duration = Duration::from_micros(1200);
/// Fetches started, or answers checked, before other tasks get a turn.
const BATCH_SIZE: usize = 32;
const CHECK_INTERVAL_S: f64 = 0.002;
/// The rows that a worker's preload has in flight.
const PRELOAD_WINDOW_BYTES: f64 = 9e6;

pub struct Traffic {
    generator: Arc<Generator>,
    setup: WorkerSetup,
    reader: Reader,
    offset: Rc<RefCell<ClockOffset>>,
    /// The schedule, and latencies, use this machine's clock.
    pub clock: RunClock,
    /// The start of the run on the coordinator's monotonic clock.
    pub coordinator_origin_s: f64,
    /// The sockets that were open before the reader connected.
    pub other_socket_count: u64,
    state: RefCell<State>,
}

struct State {
    models: Vec<TableModel>,
    /// The highest version of each table that any agent of this worker has received. Sharing it
    /// makes rule 2 stricter than it is for a single agent.
    seen_versions: Vec<Version>,
    /// The context is the timing of a timed fetch, and whether it is pinned.
    checker: FetchChecker<Option<(Timing, bool)>>,
    watermark_s: f64,
    in_flight_count: usize,
    node_fetch_counts: BTreeMap<NodeId, u64>,
    statistics: FetchStatistics,
}

#[derive(Clone, Copy)]
struct Request {
    agent_index: usize,
    table: u32,
    pin: Option<Version>,
    columns: Columns,
    is_fully_checked: bool,
    /// `None` for a fetch that is not timed.
    scheduled_s: Option<f64>,
}

impl Request {
    fn for_scan(table: u32, index: usize) -> Self {
        let is_fully_checked = index.is_multiple_of(100);
        Self {
            agent_index: index,
            table,
            pin: None,
            columns: Columns::All,
            is_fully_checked,
            scheduled_s: None,
        }
    }
}

impl Traffic {
    pub fn new(
        generator: Arc<Generator>,
        setup: WorkerSetup,
        reader: Reader,
        tables: &[LoadedTable],
        offset: Rc<RefCell<ClockOffset>>,
    ) -> Self {
        let loaded_versions: Vec<_> = tables.iter().map(|table| table.version).collect();
        let state = RefCell::new(State {
            models: TableModel::build_models(&generator, &loaded_versions),
            seen_versions: loaded_versions,
            checker: FetchChecker::new(generator.clone()),
            watermark_s: f64::NEG_INFINITY,
            in_flight_count: 0,
            node_fetch_counts: BTreeMap::new(),
            statistics: FetchStatistics::new(&generator.workload),
        });
        let clock = RunClock { origin_s: get_monotonic_s() };
        Self {
            generator,
            setup,
            reader,
            offset,
            clock,
            coordinator_origin_s: 0.0,
            other_socket_count: 0,
            state,
        }
    }

    pub async fn preload_rows(&self) -> Result<()> {
        if self.setup.reuses_tables {
            return Ok(());
        }
        let ranges = self.generator.iter_scan_ranges().enumerate();
        let ranges = ranges.filter(|(index, _)| self.setup.owns_index(*index as u64));
        let fetches = stream::iter(ranges).map(async |(index, (table, ids))| {
            let (request, ids) = (Request::for_scan(table, index), Vec::from_iter(ids));
            let result = retry_transient(|| self.execute_fetch(request, &ids)).await;
            // No commit is in flight, so every answer can be checked at once.
            while self.check_answers(f64::INFINITY) {}
            result.with_context(|| format!("cannot preload table {table}"))
        });
        let fetch_bytes =
            SCAN_FETCH_ROW_COUNT as f64 * self.generator.workload.get_mean_row_bytes();
        fetches
            .buffer_unordered(((PRELOAD_WINDOW_BYTES / fetch_bytes) as usize).clamp(2, 64))
            .try_collect()
            .await
    }

    pub async fn run_traffic(
        self: Rc<Self>,
        incoming: mpsc::Receiver<ToWorker>,
        outgoing: mpsc::Sender<ToCoordinator>,
    ) -> Result<FetchStatistics> {
        disable_own_huge_pages();
        spawn_local(self.clone().apply_outcomes(incoming));
        let cpu_meter = spawn_local(self.clone().measure_period());
        let scans = spawn_local(self.clone().schedule_scans());
        let fetches = spawn_local(self.clone().schedule_fetches());
        let mut next_progress_s = 0.0;
        while !(fetches.is_finished() && scans.is_finished() && self.is_idle()) {
            sleep_for(CHECK_INTERVAL_S).await;
            let watermark_s = self.state.borrow().watermark_s;
            while self.check_answers(watermark_s) {
                yield_now().await;
            }
            if self.clock.get_time_s() >= next_progress_s {
                next_progress_s += 0.5;
                let counts = std::mem::take(&mut self.state.borrow_mut().node_fetch_counts);
                outgoing.send(ToCoordinator::Progress(counts)).await?;
            }
        }
        fetches.await??;
        cpu_meter.await?;
        let mut state = self.state.borrow_mut();
        let mut statistics = std::mem::take(&mut state.statistics);
        statistics.violations.merge_from(std::mem::take(&mut state.checker.violations));
        let [min_time_s, max_time_s] = self.get_coordinator_time_bounds();
        statistics.clock_uncertainty_s = max_time_s - min_time_s;
        Ok(statistics)
    }

    fn is_idle(&self) -> bool {
        let state = self.state.borrow();
        state.in_flight_count == 0 && state.checker.is_empty()
    }

    fn get_coordinator_time_bounds(&self) -> [f64; 2] {
        self.convert_to_coordinator_time(get_monotonic_s())
    }

    fn convert_to_coordinator_time(&self, monotonic_s: f64) -> [f64; 2] {
        let offset_bounds = self.offset.borrow().get_bounds(monotonic_s);
        offset_bounds.map(|offset_s| monotonic_s + offset_s - self.coordinator_origin_s)
    }

    async fn apply_outcomes(self: Rc<Self>, mut incoming: mpsc::Receiver<ToWorker>) {
        while let Some(ToWorker::Outcomes { outcomes, watermark_s }) = incoming.recv().await {
            let mut state = self.state.borrow_mut();
            let checked_s = state.checker.find_oldest_answer_s().unwrap_or(state.watermark_s);
            for outcome in &outcomes {
                state.models[outcome.plan.table as usize].apply_outcome(outcome, checked_s);
            }
            state.watermark_s = watermark_s;
        }
    }

    async fn measure_period(self: Rc<Self>) {
        self.clock.sleep_until(self.generator.workload.warmup_s).await;
        let (start_times, start_counts) =
            (ThreadTimes::read_own(), self.reader.count_extra_attempts());
        let socket_count = spawn_blocking(count_own_sockets).await.unwrap_or(0);
        self.clock.sleep_until(self.generator.workload.get_end_s()).await;
        let statistics = &mut self.state.borrow_mut().statistics;
        statistics.thread_times = ThreadTimes::read_own() - start_times;
        let end_counts = self.reader.count_extra_attempts();
        statistics.hedge_count = end_counts.hedge_count - start_counts.hedge_count;
        statistics.retry_count = end_counts.retry_count - start_counts.retry_count;
        statistics.connection_count = socket_count.saturating_sub(self.other_socket_count);
    }

    async fn schedule_fetches(self: Rc<Self>) -> Result<()> {
        if let Some(depth) = self.setup.options.saturate {
            self.clock.sleep_until(0.0).await;
            let connection_count = self.generator.workload.read.connections;
            let agents =
                (0..depth * connection_count).filter(|agent| self.setup.owns_index(*agent));
            let loops = agents.map(|agent| {
                spawn_local(self.clone().repeat_fetches(agent, depth * connection_count))
            });
            futures::future::try_join_all(loops).await?;
            return Ok(());
        }
        raise_own_priority();
        let mut start_interval_s = MIN_TIMER_INTERVAL_S;
        if self.generator.workload.read.rate / self.setup.worker_count as f64 >= MIN_POLLED_RATE {
            let limit_s = self.generator.workload.pass.fetch_p99_ms / 1000.0;
            let poll_interval = MAX_POLL_INTERVAL.min(Duration::from_secs_f64(limit_s / 12.5));
            set_poll_interval(poll_interval);
            // A busy worker also polls between its sleeps. Starting fetches then would shrink the
            // batches just when CPU time is short.
            start_interval_s = poll_interval.as_secs_f64();
        }
        let timer = PreciseTimer::new()?;
        let arrivals = Arrivals::new(self.generator.clone(), Stream::Fetches);
        let traffic = self.clone();
        let tasks = TaskPool::new(async move |plan| {
            traffic.execute_timed_fetch(plan).await;
            traffic.state.borrow_mut().in_flight_count -= 1;
        });
        let mut started_count = 0;
        let mut now_s = self.clock.get_time_s();
        let mut next_start_s = now_s;
        for arrival in arrivals.filter(|arrival| self.setup.owns_index(arrival.client)) {
            if arrival.scheduled_s > now_s {
                let start_s = arrival.scheduled_s.max(next_start_s);
                timer.sleep_until(self.clock, start_s).await?;
                (started_count, now_s) = (0, self.clock.get_time_s());
                // A readiness event from an earlier setting can end the sleep early.
                while arrival.scheduled_s > now_s {
                    timer.sleep_until(self.clock, arrival.scheduled_s).await?;
                    now_s = self.clock.get_time_s();
                }
                // Counted from `now_s`, the interval would grow by the time for reading the answers.
                next_start_s = (start_s + start_interval_s).max(now_s + start_interval_s / 4.0);
                schedule_next_poll(Duration::from_secs_f64(next_start_s - now_s));
            } else if started_count >= BATCH_SIZE {
                yield_now().await;
                (started_count, now_s) = (0, self.clock.get_time_s());
            }
            if now_s - arrival.scheduled_s > FETCH_TIMEOUT_S {
                self.record_unsent_fetch(arrival, now_s);
                continue;
            }
            started_count += 1;
            let (plan, state) = (self.generator.plan_fetch(arrival), &mut self.state.borrow_mut());
            state.in_flight_count += 1;
            state.models[plan.table as usize].prefetch_header();
            tasks.start_job(plan);
        }
        Ok(())
    }

    /// A fetch that is past its timeout has failed already. Sending it would keep the worker late.
    fn record_unsent_fetch(&self, arrival: Arrival, now_s: f64) {
        let timing = Timing { scheduled_s: arrival.scheduled_s, finished_s: now_s };
        let is_pinned = self.generator.plan_fetch(arrival).pin_age_s.is_some();
        let statistics = &mut self.state.borrow_mut().statistics;
        if statistics.select_timeline(is_pinned).record_request(
            &self.generator.workload,
            timing,
            RequestResult::Failure,
        ) {
            statistics.start_delays.record_latency(timing.finished_s - timing.scheduled_s);
        }
    }

    /// One closed loop of a saturated run.
    async fn repeat_fetches(self: Rc<Self>, agent: u64, agent_count: u64) {
        for index in (agent..).step_by(agent_count as usize) {
            let scheduled_s = self.clock.get_time_s();
            if scheduled_s >= self.generator.workload.get_end_s() {
                return;
            }
            let arrival = Arrival { index, scheduled_s, client: agent };
            self.execute_timed_fetch(self.generator.plan_fetch(arrival)).await;
            tokio::task::consume_budget().await;
        }
    }

    /// Only the first worker scans.
    async fn schedule_scans(self: Rc<Self>) {
        let workload = &self.generator.workload;
        let events = workload
            .events
            .iter()
            .filter(|event| event.action == Action::Scan && event.value > 0.0);
        let mut events: Vec<_> = events.filter(|_| self.setup.worker_index == 0).collect();
        events.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
        for event in events {
            let interval = workload.get_event_interval(event);
            for (index, (table, ids)) in self.generator.iter_scan_ranges().cycle().enumerate() {
                let scheduled_s =
                    interval.start + (index as u64 * SCAN_FETCH_ROW_COUNT) as f64 / event.value;
                if scheduled_s >= interval.end.min(workload.get_end_s()) {
                    break;
                }
                self.clock.sleep_until(scheduled_s).await;
                self.state.borrow_mut().in_flight_count += 1;
                let traffic = self.clone();
                spawn_local(async move {
                    let result = traffic
                        .execute_fetch(Request::for_scan(table, index), &Vec::from_iter(ids))
                        .await;
                    let finished_s = traffic.clock.get_time_s();
                    let is_excused =
                        traffic.generator.workload.touches_recovery_window(scheduled_s, finished_s);
                    let mut state = traffic.state.borrow_mut();
                    state.statistics.scan_failure_count +=
                        u64::from(result.is_err() && !is_excused);
                    state.in_flight_count -= 1;
                });
            }
        }
    }

    async fn execute_timed_fetch(&self, plan: FetchPlan) {
        let (workload, scheduled_s) = (&self.generator.workload, plan.scheduled_s);
        let (pin, ids) = {
            let state = &mut *self.state.borrow_mut();
            if scheduled_s >= workload.warmup_s {
                state.statistics.start_delays.record_latency(self.clock.get_time_s() - scheduled_s);
            }
            let model = &state.models[plan.table as usize];
            let pin = plan.pin_age_s.map(|age_s| match age_s {
                0.0 => model.get_highest_version(),
                _ => model.get_highest_version_at(self.get_coordinator_time_bounds()[0] - age_s),
            });
            let get_recent_id = model.select_recent_ids(pin.unwrap_or(Version(u64::MAX)));
            (pin, self.generator.choose_ids(&plan, get_recent_id))
        };
        let (table, columns, is_fully_checked) = (plan.table, plan.columns, plan.is_fully_checked);
        let agent_index = (plan.agent / self.setup.worker_count) as usize;
        let request = Request {
            agent_index,
            table,
            pin,
            columns,
            is_fully_checked,
            scheduled_s: Some(scheduled_s),
        };
        if let Err(error) = self.execute_fetch(request, &ids).await {
            let timing = Timing { scheduled_s, finished_s: self.clock.get_time_s() };
            let statistics = &mut self.state.borrow_mut().statistics;
            let timeline = statistics.select_timeline(pin.is_some());
            timeline.record_request(workload, timing, RequestResult::Failure);
            timeline.record_error(&error, timing.finished_s - workload.warmup_s);
            if let Some(rule) = Rule::classify_read_error(&error) {
                statistics
                    .violations
                    .record_violation(rule, || format!("table {table}, pin {pin:?}: {error}"));
            }
        }
    }

    /// Queues the answer for its checks, which also record its latency.
    async fn execute_fetch(&self, request: Request, ids: &[u64]) -> pennon_core::Result<()> {
        let Request { agent_index, table, pin, columns, is_fully_checked, scheduled_s } = request;
        let seen_version = self.state.borrow().seen_versions[table as usize];
        let selector = match pin {
            Some(version) => VersionSelector::Pinned(version),
            None if self.setup.options.session => {
                VersionSelector::Session { min_version: seen_version }
            }
            None => VersionSelector::Latest,
        };
        let [min_sent_s, _] = self.get_coordinator_time_bounds();
        let answer = self.reader.fetch_rows(agent_index, table, selector, ids, columns).await?;
        let now_s = get_monotonic_s();
        let finished_s = now_s - self.clock.origin_s;
        let timing = scheduled_s.map(|scheduled_s| Timing { scheduled_s, finished_s });
        let [_, max_received_s] = self.convert_to_coordinator_time(now_s);

        let (version, rows) = (answer.get_version(), answer.list_rows());
        let state = &mut *self.state.borrow_mut();
        let highest_version = &mut state.seen_versions[table as usize];
        *highest_version = version.max(*highest_version);
        state.statistics.latest_count += u64::from(pin.is_none());
        if let Answer::Pennon(fetched_rows) = &answer {
            *state.node_fetch_counts.entry(fetched_rows.node_id).or_default() += 1;
        }
        if let Some(timing) = timing.filter(|it| it.scheduled_s >= self.generator.workload.warmup_s)
        {
            let latency_ms = (timing.finished_s - timing.scheduled_s) * 1e3;
            if let Answer::Pennon(rows) = &answer
                && latency_ms > self.generator.workload.pass.fetch_p99_ms
            {
                let time_s = timing.scheduled_s - self.generator.workload.warmup_s;
                let (node_id, is_miss, is_pinned) = (rows.node_id, rows.is_miss(), pin.is_some());
                let start_delay_ms = (min_sent_s - timing.scheduled_s) * 1e3;
                tracing::debug!(time_s, latency_ms, table, %node_id, is_miss, is_pinned, start_delay_ms, "late fetch");
            }
            let latencies = match &answer {
                Answer::Pennon(rows) if rows.is_miss() => {
                    let timeline = state.statistics.select_timeline(pin.is_some());
                    timeline.record_miss(&self.generator.workload, timing);
                    &mut state.statistics.miss_latencies
                }
                _ => &mut state.statistics.hit_latencies,
            };
            latencies.record_latency(timing.finished_s - timing.scheduled_s);
            state.statistics.row_count += rows.len() as u64;
            state.statistics.absent_row_count +=
                rows.iter().filter(|row| row.is_none()).count() as u64;
            state.statistics.byte_count +=
                rows.iter().flatten().map(|row| row.len() as u64).sum::<u64>();
        }
        let fetch = AnsweredFetch {
            table,
            columns,
            is_fully_checked,
            pin,
            version,
            seen_version,
            min_sent_s,
            max_received_s,
        };
        let context = timing.map(|timing| (timing, pin.is_some()));
        state.checker.push_answer(fetch, ids, rows.iter().copied(), context);
        Ok(())
    }

    /// Checks one batch of answers. Returns whether more may be due.
    fn check_answers(&self, watermark_s: f64) -> bool {
        let state = &mut *self.state.borrow_mut();
        for _ in 0..BATCH_SIZE {
            let Some((is_correct, freshness, context)) =
                state.checker.check_next(&state.models, watermark_s)
            else {
                return false;
            };
            state.statistics.non_linearizable_count +=
                u64::from(freshness != Freshness::Linearizable);
            let Some((timing, is_pinned)) = context else { continue };
            let result = if !is_correct || timing.finished_s - timing.scheduled_s > FETCH_TIMEOUT_S
            {
                RequestResult::Failure
            } else if freshness == Freshness::Stale {
                RequestResult::Stale
            } else {
                RequestResult::Success
            };
            let timeline = state.statistics.select_timeline(is_pinned);
            timeline.record_request(&self.generator.workload, timing, result);
        }
        true
    }
}
