//! Packs the small files of concurrent commits into shared objects.
//!
//! A file is sent twice and is located in whichever copy the store confirms first. While requests
//! are plentiful the second copy is a duplicate PUT of the same object. Otherwise it is part of
//! the next object, which costs bytes but no request. A copy that loses is never referenced, and
//! an object that holds only such copies is an orphan for cleanup.

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use object_store::{PutMode, PutPayload};
use pennon_core::layout::{SHARED_OBJECT_PREFIX, get_shared_object_key};
use pennon_core::{Result, RunningTasks, SharedObjectId, TaskGuard, error};
use pennon_transport::catch_panic;
use tokio::runtime::{self, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::prefix_limits::RequestPermit;
use crate::{
    Priority, Store,
    shared_trailer::{FileOwner, encode_trailer},
};

const MAX_QUEUED_FILE_COUNT: usize = 16_384;
/// This many waiting bytes are sent at once: a larger body would add milliseconds to its commits.
const PROMPT_PUT_BYTES: usize = 512 << 10;
/// The size of an object when the store throttles and files accumulate.
const MAX_OBJECT_BYTES: usize = 8 << 20;
/// The bounds of the PUT token bucket. A PUT that the file count triggers may leave a debt.
const MAX_TOKENS: f64 = 4.0;
const MIN_TOKENS: f64 = -2.0;
/// After this time the first copy of a file almost always wins, so no second one is sent.
const MAX_SECOND_COPY_DELAY: Duration = Duration::from_millis(30);
/// Bounds [`SharedUploader::wait_for_next_put`] while the store throttles or PUTs are rare.
const MAX_GROUP_WAIT: Duration = Duration::from_millis(30);

/// Returns a Unix time in milliseconds.
type Clock = Arc<dyn Fn() -> u64 + Send + Sync>;

enum Member {
    File(PendingFile),
    /// A caller that encodes a file of about this size once the sender is dropped.
    Waiter(oneshot::Sender<()>, usize),
}

/// The members of the next PUT.
#[derive(Default)]
struct Group {
    files: Vec<PendingFile>,
    file_bytes: usize,
    waiters: Vec<(oneshot::Sender<()>, usize)>,
}

impl Group {
    fn add_member(&mut self, member: Member) {
        match member {
            Member::File(file) => {
                self.file_bytes += file.data.len();
                self.files.push(file);
            }
            Member::Waiter(waiter, size_bytes) => self.waiters.push((waiter, size_bytes)),
        }
    }

    fn is_full(&mut self, max_file_count: usize) -> bool {
        // A waiter that has timed out comes again with its file.
        self.waiters.retain(|(waiter, _)| !waiter.is_closed());
        let waiter_bytes: usize = self.waiters.iter().map(|(_, size_bytes)| size_bytes).sum();
        self.files.len() + self.waiters.len() >= max_file_count
            || self.file_bytes + waiter_bytes >= PROMPT_PUT_BYTES
    }
}

#[derive(Clone)]
struct PendingFile {
    owner: FileOwner,
    data: Bytes,
    /// Gets one result for each copy.
    results: mpsc::Sender<Result<(SharedObjectId, u64)>>,
}

pub struct SharedUploader {
    queue: mpsc::Sender<Member>,
    runtime_id: runtime::Id,
    upload_timeout: Duration,
    node_count: Arc<AtomicUsize>,
    running_puts: RunningTasks<()>,
}

impl SharedUploader {
    /// Files above this size are better uploaded as objects of their own.
    pub const MAX_FILE_BYTES: usize = 1 << 20;

    /// Must be called inside a Tokio runtime.
    pub fn new(store: Arc<Store>) -> Self {
        Self::with_clock(store, Arc::new(pennon_transport::read_unix_time_ms))
    }

    /// `clock` gives the upload epochs of the objects.
    pub fn with_clock(store: Arc<Store>, clock: Clock) -> Self {
        let (queue, receiver) = mpsc::channel(MAX_QUEUED_FILE_COUNT);
        let upload_timeout = Duration::from_millis(store.config.retry_timeout_ms) * 2;
        let node_count = Arc::new(AtomicUsize::new(1));
        let running_puts = RunningTasks::default();
        let dispatcher = Dispatcher {
            running_puts: running_puts.clone(),
            store,
            clock,
            queue: receiver,
            node_count: node_count.clone(),
            tokens: MAX_TOKENS,
            refilled_at: Instant::now(),
        };
        tokio::spawn(dispatcher.supervise_dispatch());
        Self { queue, runtime_id: Handle::current().id(), upload_timeout, node_count, running_puts }
    }

    /// Returns a check of whether the PUTs that are in flight now have ended. That of a losing copy
    /// outlasts its upload.
    pub fn watch_puts(&self) -> impl Fn() -> bool + use<> {
        self.running_puts.watch_tasks(())
    }

    /// Sets the number of nodes that share `cluster_shared_puts_per_s`.
    pub fn set_node_count(&self, node_count: usize) {
        self.node_count.store(node_count.max(1), Ordering::Relaxed);
    }

    /// Returns when the next PUT is due. A file of about `size_bytes` is still part of that PUT if
    /// the caller uploads it without waiting again. Files that are encoded one after another take
    /// less CPU time. On another runtime than that of [`Self::new`], it returns at once.
    pub async fn wait_for_next_put(&self, size_bytes: usize) {
        if Handle::current().id() == self.runtime_id {
            let (sender, is_due) = oneshot::channel();
            let _ = self.queue.try_send(Member::Waiter(sender, size_bytes));
            let _ = timeout(MAX_GROUP_WAIT, is_due).await;
        }
    }

    /// Returns the object and the offset of `data` in it, once the store has confirmed the object.
    pub async fn upload(&self, owner: FileOwner, data: Bytes) -> Result<(SharedObjectId, u64)> {
        let (sender, mut results) = mpsc::channel(2);
        self.queue.try_send(Member::File(PendingFile { owner, data, results: sender })).map_err(
            |_| {
                error!(Overloaded, "{MAX_QUEUED_FILE_COUNT} files are waiting for the object store")
            },
        )?;
        let error = error!(
            Unavailable,
            "the object store confirmed no upload within {:?}", self.upload_timeout
        );
        let mut last_result = Err(pennon_core::Error { is_from_store: true, ..error });
        let _ = timeout(self.upload_timeout, async {
            while last_result.is_err()
                && let Some(result) = results.recv().await
            {
                last_result = result;
            }
        })
        .await;
        last_result
    }
}

struct Dispatcher {
    clock: Clock,
    store: Arc<Store>,
    queue: mpsc::Receiver<Member>,
    node_count: Arc<AtomicUsize>,
    tokens: f64,
    refilled_at: Instant,
    running_puts: RunningTasks<()>,
}

impl Dispatcher {
    /// A panic fails the uploads that were being packed, with `Unavailable`. The queue survives it.
    async fn supervise_dispatch(mut self) {
        let failure_counter =
            metrics::counter!("pennon_task_failures_total", "task" => "shared_uploads");
        while let Err(error) = catch_panic(self.dispatch_files().map(Ok)).await {
            failure_counter.increment(1);
            tracing::error!(%error, "restarting the dispatcher of shared uploads");
        }
    }

    /// Returns once the uploader is dropped.
    async fn dispatch_files(&mut self) {
        // The files of the last object that may get their second copy in the next one.
        let (mut last_files, mut group) = (Vec::<PendingFile>::new(), Group::default());
        loop {
            let expires_at = Instant::now() + MAX_SECOND_COPY_DELAY;
            while group.files.is_empty() && group.waiters.is_empty() {
                tokio::select! {
                    member = self.queue.recv() => match member {
                        Some(member) => group.add_member(member),
                        None => return,
                    },
                    () = tokio::time::sleep_until(expires_at), if !last_files.is_empty() => last_files.clear(),
                }
            }
            self.collect_members(&mut group).await;
            let directory = format!("{SHARED_OBJECT_PREFIX}/");
            // While the store throttles, this waits, and the object grows.
            let permit =
                self.store.writes.limits.acquire_permit(&directory, Priority::Demand).await.ok();
            self.take_queued_members(&mut group);
            if !group.waiters.is_empty() {
                group.waiters.clear();
                // The waiters run first, if they are on this thread.
                tokio::task::yield_now().await;
                self.take_queued_members(&mut group);
            }
            let (mut files, size_bytes) = (take(&mut group.files), take(&mut group.file_bytes));
            if files.is_empty() {
                continue;
            }
            self.refill_tokens();
            self.tokens = (self.tokens - 1.0).max(MIN_TOKENS);

            let is_duplicated =
                self.store.config.duplicate_shared_files && size_bytes < PROMPT_PUT_BYTES;
            let has_spare_token = is_duplicated && self.tokens >= MAX_TOKENS / 2.0;
            let spare_permit = has_spare_token
                .then(|| self.store.writes.limits.try_acquire_spare_permit(&directory))
                .flatten();
            let next_files =
                if is_duplicated && spare_permit.is_none() { files.clone() } else { Vec::new() };
            let second_copies = std::mem::replace(&mut last_files, next_files);
            if Instant::now() < expires_at {
                files.extend(second_copies);
            }
            files.retain(|file| !file.results.is_closed());
            if files.is_empty() {
                continue;
            }
            let object_id = SharedObjectId::new((self.clock)(), rand::random());
            if spare_permit.is_some() {
                self.tokens -= 1.0;
                tokio::spawn(put_object(
                    self.store.clone(),
                    object_id,
                    files.clone(),
                    spare_permit,
                    self.running_puts.start_task(()),
                ));
            }
            let guard = self.running_puts.start_task(());
            tokio::spawn(put_object(self.store.clone(), object_id, files, permit, guard));
        }
    }

    fn take_queued_members(&mut self, group: &mut Group) {
        while group.file_bytes < MAX_OBJECT_BYTES
            && let Ok(member) = self.queue.try_recv()
        {
            group.add_member(member);
        }
    }

    /// Returns when there is a token for a PUT, or enough members or bytes for one.
    async fn collect_members(&mut self, group: &mut Group) {
        self.refill_tokens();
        if self.tokens >= 1.0 {
            return;
        }
        let config = &self.store.config;
        let deadline =
            self.refilled_at + Duration::from_secs_f64((1.0 - self.tokens) / self.get_puts_per_s());
        while !group.is_full(config.shared_files_per_put)
            && let Ok(Some(member)) = timeout_at(deadline, self.queue.recv()).await
        {
            group.add_member(member);
        }
    }

    fn get_puts_per_s(&self) -> f64 {
        let (config, node_count) = (&self.store.config, self.node_count.load(Ordering::Relaxed));
        config.shared_puts_per_s.min(config.cluster_shared_puts_per_s / node_count as f64)
    }

    fn refill_tokens(&mut self) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.tokens = (self.tokens + elapsed.as_secs_f64() * self.get_puts_per_s()).min(MAX_TOKENS);
    }
}

async fn put_object(
    store: Arc<Store>,
    object_id: SharedObjectId,
    files: Vec<PendingFile>,
    permit: Option<RequestPermit>,
    _guard: TaskGuard<()>,
) {
    let trailer = encode_trailer(files.iter().map(|file| (file.owner, file.data.len())));
    let payload: PutPayload = files.iter().map(|file| file.data.clone()).chain([trailer]).collect();
    let key = get_shared_object_key(object_id);
    let result =
        store.put_payload(&key, payload, PutMode::Overwrite, Priority::Demand, permit).await;
    let mut offset = 0;
    for file in files {
        // The caller is gone if the other copy has won.
        let _ = file.results.try_send(result.clone().map(|()| (object_id, offset)));
        offset += file.data.len() as u64;
    }
}
