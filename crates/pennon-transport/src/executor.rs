//! Runs the connections of one thread, in a form that lets other threads help.
//!
//! A runtime's tasks and socket events belong to its thread, so they all wait while that thread has
//! no core. An executor keeps both in shared structures. Its own thread normally runs everything,
//! and [`Executor::help_while_late`] lets any other run what is waiting. No connection moves for
//! that. A pass also knows its next tasks, and loads their memory ahead. See
//! `journal/connection-executor.md`.

use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io,
    os::fd::{AsRawFd, RawFd},
    panic::{AssertUnwindSafe, catch_unwind},
    pin::{Pin, pin},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU8, AtomicU64, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures::task::AtomicWaker;
use mio::{Events, Interest, Token, event::Event, unix::SourceFd};
use parking_lot::Mutex;
use pennon_core::{prefetch_line, prefetch_value};
use slab::Slab;
use smallvec::SmallVec;
use tokio::{io::unix::AsyncFd, runtime::Handle, task::coop::unconstrained};

use super::{
    executor_socket::{ExecutorSocket, Readiness},
    polling::defer_requests,
};

const MAX_EVENT_COUNT: usize = 1024;
/// A thread runs at most this many tasks of another executor before it returns to its own.
const MAX_HELPED_TASK_COUNT: usize = 16;

/// The bits of [`Task::state`] above those of [`Readiness`]. A task is in a ready queue exactly while
/// it is `WOKEN` and not `RUNNING`. A finished task stays `RUNNING`.
const WOKEN: u8 = 0x40;
const RUNNING: u8 = 0x80;

pub(super) trait Job: Send + 'static {
    /// Always the same socket.
    fn get_socket(&self) -> Option<&ExecutorSocket> {
        None
    }

    /// Is called before each poll. The job moves if it names another executor.
    fn select_executor(&self) -> Option<&Executor> {
        None
    }

    /// The addresses and sizes of what a poll reads first.
    fn list_memory_ranges(&self) -> [(usize, usize); 2] {
        Default::default()
    }

    fn poll_job(&mut self, context: &mut Context<'_>) -> Poll<()>;
}

impl<F: Future<Output = ()> + Send + 'static> Job for Pin<Box<F>> {
    fn poll_job(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.as_mut().poll(context)
    }
}

struct Task {
    state: AtomicU8,
    executor: Executor,
    /// The index in [`Shared::tasks`], which is also the token of the job's socket.
    index: usize,
    memory_ranges: [(usize, usize); 3],
    /// `None` once the job has finished or moved.
    job: Mutex<Option<Box<dyn Job>>>,
}

impl Task {
    /// Returns whether the caller must queue the task.
    fn mark_woken(&self, readiness: Readiness) -> bool {
        self.state.fetch_or(WOKEN | readiness.0, Ordering::AcqRel) & (WOKEN | RUNNING) == 0
    }

    fn run(self: Arc<Self>) {
        let readiness = Readiness(self.state.swap(RUNNING, Ordering::AcqRel) & !WOKEN);
        let mut slot = self.job.lock();
        let Some(job) = &mut *slot else { return };
        let other_executor = job.select_executor().filter(|it| **it != self.executor).cloned();
        if other_executor.is_none() {
            job.get_socket().inspect(|socket| socket.start_poll(readiness));
            let waker = Waker::from(self.clone());
            let poll_job = AssertUnwindSafe(|| job.poll_job(&mut Context::from_waker(&waker)));
            if let Ok(Poll::Pending) = catch_unwind(poll_job) {
                drop(slot);
                if self.state.fetch_and(!RUNNING, Ordering::AcqRel) & WOKEN != 0 {
                    self.executor.queue_tasks([self.clone()]);
                }
                return;
            }
        }
        let job = slot.take().expect("the job was just polled");
        drop(slot);
        self.executor.remove_task(self.index, &*job);
        if let Some(executor) = other_executor {
            executor.spawn_job(job);
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.mark_woken(Readiness::NONE) {
            self.executor.queue_tasks([self.clone()]);
        }
    }
}

struct Shared {
    poller: Mutex<(mio::Poll, Events)>,
    registry: mio::Registry,
    /// `None` once the [`Runner`] has been dropped.
    tasks: Mutex<Option<Slab<Arc<Task>>>>,
    ready_tasks: Mutex<Option<VecDeque<Arc<Task>>>>,
    runner_waker: AtomicWaker,
    /// When the executor's own thread last found no ready task.
    drained_at_us: AtomicU64,
}

/// Clones share the tasks.
#[derive(Clone)]
pub struct Executor(Arc<Shared>);

impl PartialEq for Executor {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

thread_local! {
    static CURRENT_EXECUTOR: RefCell<Weak<Shared>> = const { RefCell::new(Weak::new()) };
}

fn read_clock_us() -> u64 {
    static ORIGIN: OnceLock<Instant> = OnceLock::new();
    ORIGIN.get_or_init(Instant::now).elapsed().as_micros() as u64
}

impl Executor {
    /// Runs until `runtime` stops, which must have one thread. Whenever no task is left, the thread
    /// calls `help_others`. If that returns true, it does not wait for its own tasks.
    pub fn start(
        runtime: &Handle,
        help_others: impl Fn() -> bool + Send + 'static,
    ) -> io::Result<Self> {
        let poller = mio::Poll::new()?;
        let (descriptor, _context) = (poller.as_raw_fd(), runtime.enter());
        let executor = Self(Arc::new(Shared {
            registry: poller.registry().try_clone()?,
            poller: Mutex::new((poller, Events::with_capacity(MAX_EVENT_COUNT))),
            tasks: Mutex::new(Some(Slab::new())),
            ready_tasks: Mutex::new(Some(VecDeque::new())),
            runner_waker: AtomicWaker::new(),
            drained_at_us: read_clock_us().into(),
        }));
        // SAFETY: the runner's executor keeps the descriptor open, and is dropped after this field.
        let socket_events =
            unsafe { AsyncFd::register_with_interest(descriptor, tokio::io::Interest::READABLE) }?;
        let runner = Runner { socket_events, executor: executor.clone() };
        // Tokio's budget is for one task. Each socket has its own.
        runtime.spawn(unconstrained(poll_fn(move |context| {
            runner.run_pass(context, &help_others);
            Poll::<()>::Pending
        })));
        Ok(executor)
    }

    /// The executor that the calling thread runs.
    pub fn get_current() -> Option<Self> {
        CURRENT_EXECUTOR.with_borrow(Weak::upgrade).map(Self)
    }

    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn_job(Box::new(Box::pin(future)));
    }

    /// Drops the job if the executor has stopped or cannot watch its socket.
    pub(super) fn spawn_job(&self, job: Box<dyn Job>) {
        let mut tasks = self.0.tasks.lock();
        let Some(entry) = tasks.as_mut().map(Slab::vacant_entry) else { return drop(tasks) };
        let descriptor = job.get_socket().map(AsRawFd::as_raw_fd);
        let ([first_range, second_range], index) = (job.list_memory_ranges(), entry.key());
        let job_range = ((&raw const *job).addr(), size_of_val(&*job));
        let task = entry.insert(Arc::new(Task {
            state: AtomicU8::new(WOKEN),
            executor: self.clone(),
            index,
            memory_ranges: [job_range, first_range, second_range],
            job: Mutex::new(Some(job)),
        }));
        let task = task.clone();
        drop(tasks);
        let interest = Interest::READABLE | Interest::WRITABLE;
        let register = |fd| self.0.registry.register(&mut SourceFd(&fd), Token(index), interest);
        if let Some(Err(cause)) = descriptor.map(register) {
            tracing::warn!(%cause, "cannot watch the socket of a connection");
            let job = task.job.lock().take();
            return job.into_iter().for_each(|job| self.remove_task(index, &*job));
        }
        self.queue_tasks([task]);
    }

    /// An event that was already collected may wake the next task with `index`, which is harmless.
    fn remove_task(&self, index: usize, job: &dyn Job) {
        if let Some(socket) = job.get_socket() {
            // It fails only for a socket that was never registered.
            let _ = self.0.registry.deregister(&mut SourceFd(&socket.as_raw_fd()));
        }
        let _task = self.0.tasks.lock().as_mut().map(|tasks| tasks.remove(index));
    }

    fn queue_tasks(&self, tasks: impl IntoIterator<Item = Arc<Task>>) {
        let was_empty = self.0.ready_tasks.lock().as_mut().is_some_and(|queue| {
            let was_empty = queue.is_empty();
            queue.extend(tasks);
            was_empty && !queue.is_empty()
        });
        if was_empty {
            self.0.runner_waker.wake();
        }
    }

    /// Queues the tasks whose sockets have events.
    fn collect_events(&self, (poller, events): &mut (mio::Poll, Events)) {
        loop {
            match poller.poll(events, Some(Duration::ZERO)) {
                Err(cause) if cause.kind() == io::ErrorKind::Interrupted => continue,
                result => result.expect("a poll of an open descriptor succeeds"),
            }
            let mut woken_tasks = SmallVec::<[_; 64]>::new();
            if let Some(tasks) = &*self.0.tasks.lock() {
                let iter_tasks =
                    || events.iter().filter_map(|event| Some((tasks.get(event.token().0)?, event)));
                iter_tasks().for_each(|(task, _)| prefetch_value(&**task));
                let must_queue = |(task, event): &(&Arc<Task>, &Event)| {
                    task.mark_woken(Readiness::from_event(event))
                };
                woken_tasks.extend(iter_tasks().filter(must_queue).map(|(task, _)| task.clone()));
            }
            self.queue_tasks(woken_tasks);
            if events.iter().count() < MAX_EVENT_COUNT {
                return;
            }
        }
    }

    fn count_ready_tasks(&self) -> usize {
        self.0.ready_tasks.lock().as_ref().map_or(0, VecDeque::len)
    }

    /// Returns the number of tasks that it ran.
    fn run_ready_tasks(&self, max_count: usize) -> usize {
        let take_task = || {
            let mut guard = self.0.ready_tasks.lock();
            let queue = guard.as_mut()?;
            let task = queue.pop_front()?;
            let next_ranges = queue.front().map(|next_task| next_task.memory_ranges);
            queue.get(1).inspect(|later_task| prefetch_value(&***later_task));
            drop(guard);
            for (address, size_bytes) in next_ranges.into_iter().flatten() {
                let lines = (address..address + size_bytes).step_by(64);
                lines.for_each(|address| prefetch_line(address as *const u8));
            }
            Some(task)
        };
        std::iter::from_fn(take_task).take(max_count).map(Task::run).count()
    }

    /// Runs some tasks on the calling thread, which must be in a runtime, if the executor's own has
    /// not been without work for `max_delay`. Returns how many.
    pub fn help_while_late(&self, max_delay: Duration) -> usize {
        let delay_us = read_clock_us().saturating_sub(self.0.drained_at_us.load(Ordering::Relaxed));
        if delay_us < max_delay.as_micros() as u64 {
            return 0;
        }
        if self.count_ready_tasks() == 0
            && let Some(mut poller) = self.0.poller.try_lock()
        {
            self.collect_events(&mut poller);
        }
        self.run_ready_tasks(MAX_HELPED_TASK_COUNT)
    }
}

/// Dropping it drops the executor's tasks.
struct Runner {
    socket_events: AsyncFd<RawFd>,
    executor: Executor,
}

impl Runner {
    fn run_pass(&self, context: &mut Context<'_>, help_others: impl Fn() -> bool) {
        let (executor, shared) = (&self.executor, &self.executor.0);
        CURRENT_EXECUTOR.with_borrow_mut(|current| {
            if current.as_ptr() != Arc::as_ptr(shared) {
                *current = Arc::downgrade(shared);
            }
        });
        // A task that is queued during the pass is found at its end.
        shared.runner_waker.take();
        while let Poll::Ready(Ok(mut guard)) = self.socket_events.poll_read_ready(context)
            && !defer_requests(context.waker())
        {
            guard.clear_ready();
            executor.collect_events(&mut shared.poller.lock());
        }
        executor.run_ready_tasks(executor.count_ready_tasks());
        // The tasks that those have woken, such as the fetches that a read barrier released.
        executor.run_ready_tasks(executor.count_ready_tasks());
        shared.runner_waker.register(context.waker());
        let is_drained = executor.count_ready_tasks() == 0;
        if is_drained {
            shared.drained_at_us.store(read_clock_us(), Ordering::Relaxed);
        }
        if !is_drained || help_others() {
            // Tokio wakes the runner after it has polled its own sockets and timers.
            let _ = pin!(tokio::task::yield_now()).poll(context);
        }
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let _ready_tasks = self.executor.0.ready_tasks.lock().take();
        let tasks = self.executor.0.tasks.lock().take();
        for (_, task) in tasks.into_iter().flatten() {
            let _job = task.job.lock().take();
        }
    }
}
