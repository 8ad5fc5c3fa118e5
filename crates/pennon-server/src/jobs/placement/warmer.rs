//! Schedules the warming of shards. Each shard is a task of its own, and the hottest goes first.
//!
//! A shard passes one queue to subscribe, and a second only if it has pages to copy. So one with
//! nothing to copy waits for no other's copy.

use std::{
    collections::{BTreeMap, BinaryHeap},
    sync::Arc,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{TableId, TablePlacement};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use super::{Placer, ShardIndexes, ShardSet, heat::HeatCache, warming::ShardWarming};

/// Keeps a node that restarts from delaying the catalog's read barriers.
const MAX_SUBSCRIPTION_COUNT: usize = 8;
/// Enough to keep all sources busy, and to fill a request with small tables.
const MAX_COPY_COUNT: usize = 64;
/// Fewer new shards than this are subscribed in any order.
const MIN_RANKED_SHARD_COUNT: usize = 64;
/// A smaller refill is not logged.
const MIN_LOGGED_BYTES: u64 = 64 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(super) enum WarmingEvent {
    Warmed(TableId, ShardSet),
    /// All that remains of the table is a key index over rows that no peer has cached.
    NeedsStore(TableId),
}

/// Dropping it cancels all warming.
pub(super) struct Warmer {
    shared: Arc<Shared>,
    _scheduler: AbortOnDropHandle<()>,
}

struct Shared {
    placer: Arc<Placer>,
    state: Mutex<State>,
    heat: HeatCache,
    has_new_jobs: Notify,
    /// By [`Stage`].
    queues: [JobQueue; 2],
    /// It holds at most two events for each request of a shard.
    events: mpsc::UnboundedSender<WarmingEvent>,
}

#[derive(Default)]
struct State {
    tables: HashMap<TableId, TableRequest>,
    /// They have no rank yet.
    new_jobs: Vec<Job>,
    last_job_id: u64,
    /// When `tables` stopped being empty, and the node's copied bytes at that time.
    refill_start: Option<(Instant, u64)>,
}

#[derive(Default)]
struct TableRequest {
    placement: Arc<TablePlacement>,
    shards: BTreeMap<u32, ShardRequest>,
}

struct ShardRequest {
    job_id: u64,
    task: Option<AbortOnDropHandle<()>>,
}

/// The greatest goes first. Of equal ranks that is the newest, and of one table the last shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Job {
    rank: u32,
    /// A job is cancelled if its shard's request has another id.
    id: u64,
    table_id: TableId,
    shard_index: u32,
}

#[derive(Clone, Copy)]
enum Stage {
    Subscription,
    Copy,
}

#[derive(Default)]
struct JobQueue {
    jobs: Mutex<BinaryHeap<Job>>,
    has_jobs: Notify,
}

impl JobQueue {
    fn push_jobs(&self, jobs: impl IntoIterator<Item = Job>) {
        self.jobs.lock().extend(jobs);
        self.has_jobs.notify_one();
    }

    async fn pop_job(&self) -> Job {
        loop {
            if let Some(job) = self.jobs.lock().pop() {
                return job;
            }
            self.has_jobs.notified().await;
        }
    }
}

impl Warmer {
    pub fn start(placer: Arc<Placer>) -> (Self, mpsc::UnboundedReceiver<WarmingEvent>) {
        let (events, receiver) = mpsc::unbounded_channel();
        let (state, heat, has_new_jobs, queues) = Default::default();
        let shared = Arc::new(Shared { placer, state, heat, has_new_jobs, queues, events });
        let scheduler = shared.clone();
        let schedule = async move {
            tokio::join!(
                scheduler.rank_new_jobs(),
                scheduler.start_jobs(Stage::Subscription, MAX_SUBSCRIPTION_COUNT),
                scheduler.start_jobs(Stage::Copy, MAX_COPY_COUNT),
            );
        };
        (Self { shared, _scheduler: AbortOnDropHandle::new(tokio::spawn(schedule)) }, receiver)
    }

    /// Replaces the table's earlier request. Each of `shards` is repeated until it has succeeded, and
    /// then has one [`WarmingEvent::Warmed`].
    pub fn request_shards(
        &self,
        table_id: TableId,
        placement: Arc<TablePlacement>,
        shards: ShardIndexes,
    ) {
        if shards.is_empty() {
            return self.cancel_table(table_id);
        }
        let State { tables, new_jobs, last_job_id, refill_start } = &mut *self.shared.state.lock();
        if tables.is_empty() {
            *refill_start = Some((Instant::now(), self.shared.placer.pages.get_copied_bytes()));
        }
        let request = tables.entry(table_id).or_default();
        // After a split the jobs start again, and find what they had copied.
        let has_same_indexes = request.placement.split_row_ids == placement.split_row_ids;
        request.shards.retain(|shard_index, _| has_same_indexes && shards.contains(shard_index));
        request.placement = placement;
        for shard_index in shards {
            request.shards.entry(shard_index).or_insert_with(|| {
                *last_job_id += 1;
                new_jobs.push(Job { rank: 0, id: *last_job_id, table_id, shard_index });
                self.shared.has_new_jobs.notify_one();
                ShardRequest { job_id: *last_job_id, task: None }
            });
        }
    }

    pub fn cancel_table(&self, table_id: TableId) {
        self.shared.state.lock().tables.remove(&table_id);
    }
}

impl Drop for Warmer {
    fn drop(&mut self) {
        self.shared.state.lock().tables.clear();
    }
}

impl State {
    /// `None` if `job` is cancelled.
    fn find_request(&mut self, job: Job) -> Option<(&Arc<TablePlacement>, &mut ShardRequest)> {
        let TableRequest { placement, shards } = self.tables.get_mut(&job.table_id)?;
        Some((placement, shards.get_mut(&job.shard_index).filter(|it| it.job_id == job.id)?))
    }
}

impl Shared {
    async fn rank_new_jobs(&self) {
        loop {
            self.has_new_jobs.notified().await;
            // The caller requests many tables in a row.
            sleep(Duration::from_millis(1)).await;
            let mut jobs = std::mem::take(&mut self.state.lock().new_jobs);
            if jobs.len() >= MIN_RANKED_SHARD_COUNT {
                self.rank_jobs(&mut jobs).await;
            }
            self.queues[Stage::Subscription as usize].push_jobs(jobs);
        }
    }

    async fn rank_jobs(&self, jobs: &mut [Job]) {
        let heat = self.heat.get_heat(&self.placer.cluster).await;
        let mut state = self.state.lock();
        for job in jobs {
            if let Some((placement, _)) = state.find_request(*job) {
                job.rank = heat.rank_shard(job.table_id, placement, job.shard_index);
            }
        }
    }

    async fn start_jobs(self: &Arc<Self>, stage: Stage, max_task_count: usize) {
        let permits = Arc::new(Semaphore::new(max_task_count));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            let job = self.queues[stage as usize].pop_job().await;
            if let Some((placement, request)) = self.state.lock().find_request(job) {
                let task = self.clone().run_job(job, placement.clone(), stage, permit);
                request.task = Some(AbortOnDropHandle::new(tokio::spawn(task)));
            }
        }
    }

    async fn run_job(
        self: Arc<Self>,
        job: Job,
        placement: Arc<TablePlacement>,
        stage: Stage,
        permit: OwnedSemaphorePermit,
    ) {
        let (placer, Job { table_id, rank, .. }) = (&self.placer, job);
        let shards = (placement, ShardIndexes::from([job.shard_index]));
        let warm_shard = async {
            let warming = ShardWarming::open_table(placer, table_id, &shards, rank).await?;
            let is_complete = match stage {
                Stage::Subscription => warming.check_pages().await,
                Stage::Copy => Some(warming.copy_pages().await?),
            };
            let Some(is_complete) = is_complete else { return Ok(false) };
            let report_store_reads = || drop(self.events.send(WarmingEvent::NeedsStore(table_id)));
            warming.finish_warming(is_complete, permit, report_store_reads).await.map(|()| true)
        };
        match placer.runtime.failures.run_table_job("warming", table_id, warm_shard).await {
            Ok(true) => self.finish_job(job, shards),
            Ok(false) => {
                let mut jobs = [job];
                self.rank_jobs(&mut jobs).await;
                self.queues[Stage::Copy as usize].push_jobs(jobs);
            }
            Err(_) => {
                sleep(RETRY_DELAY).await;
                // The failures of hot shards must not starve the others.
                self.queues[stage as usize].push_jobs([Job { rank: 0, ..job }]);
            }
        }
    }

    fn finish_job(&self, job: Job, shards: ShardSet) {
        let mut state = self.state.lock();
        if state.find_request(job).is_some()
            && let Some(request) = state.tables.get_mut(&job.table_id)
        {
            request.shards.remove(&job.shard_index);
            if request.shards.is_empty() {
                state.tables.remove(&job.table_id);
            }
            self.events.send(WarmingEvent::Warmed(job.table_id, shards)).ok();
        }
        if state.tables.is_empty()
            && let Some((started_at, earlier_bytes)) = state.refill_start.take()
            && let copied_bytes @ MIN_LOGGED_BYTES.. =
                self.placer.pages.get_copied_bytes() - earlier_bytes
        {
            let duration_ms = started_at.elapsed().as_millis() as u64;
            let megabytes_per_s = copied_bytes / 1000 / duration_ms.max(1);
            tracing::info!(copied_bytes, duration_ms, megabytes_per_s, "a refill has finished");
        }
    }
}
