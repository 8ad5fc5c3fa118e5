//! The runtime of a process's connections, and which thread runs it.
//!
//! Waking a thread costs more than a fetch's own work (journal/python-client.md). So the runtime has
//! no worker: the thread that waits for a reply, or the event loop, runs it and reads that reply
//! itself. One thread at a time is its *driver*. A background thread is the driver while a call has
//! no other, and briefly at intervals, for lease renewals and probes.

use std::{
    cell::Cell,
    future::poll_fn,
    io,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    sync::{Condvar, PoisonError},
    task::{Poll, Waker},
    thread,
    time::Duration,
};

use mio::{Events, Interest, Registry, Token, unix::SourceFd};
use pyo3::prelude::*;
use tokio::{
    runtime::{Builder, Runtime},
    sync::Notify,
};

use crate::{
    allocator::run_block_cleanup,
    lock::{Mutex, MutexGuard},
    wake_queue::WakeQueue,
};

const BACKGROUND_INTERVAL: Duration = Duration::from_millis(50);
const BACKGROUND_DURATION: Duration = Duration::from_millis(1);
const MAX_EVENT_COUNT: usize = 256;

thread_local! {
    /// Taken and woken when the runtime has no task left to run on this thread.
    static IDLE_WAKER: Cell<Option<Waker>> = const { Cell::new(None) };
}

#[derive(Default)]
struct DriverState {
    has_driver: bool,
    /// Whether a driver has started since the background thread's last interval.
    has_run: bool,
    background_call_count: usize,
    /// Of an event loop that has found another driver.
    release_waker: Option<Waker>,
}

/// It is never dropped. A forked child has none of its threads, and starts another.
pub struct Executor {
    pub runtime: Runtime,
    pub is_asyncio: bool,
    pub wake_queue: WakeQueue,
    process_id: u32,
    state: Mutex<DriverState>,
    background_condition: Condvar,
    last_call_event: Notify,
    /// Watches the connections' sockets for an event loop, since tokio does not expose its own selector.
    selector: Mutex<(mio::Poll, Events)>,
    registry: Registry,
}

impl Executor {
    /// Takes `Python` so that no thread can fork while the lock is held.
    pub fn get_current(_: Python<'_>, is_asyncio: bool) -> io::Result<&'static Self> {
        static EXECUTORS: Mutex<[Option<&Executor>; 2]> = Mutex::new([None; 2]);
        let current = &mut EXECUTORS.lock()[usize::from(is_asyncio)];
        if let Some(executor) = current.filter(|it| it.is_in_this_process()) {
            return Ok(executor);
        }
        let wake_idle_waiter = || IDLE_WAKER.take().into_iter().for_each(Waker::wake);
        let poll = mio::Poll::new()?;
        let executor: &Self = Box::leak(Box::new(Self {
            runtime: Builder::new_current_thread()
                .enable_all()
                .on_thread_park(wake_idle_waiter)
                .build()?,
            is_asyncio,
            wake_queue: WakeQueue::default(),
            process_id: std::process::id(),
            state: Mutex::default(),
            background_condition: Condvar::new(),
            last_call_event: Notify::new(),
            registry: poll.registry().try_clone()?,
            selector: Mutex::new((poll, Events::with_capacity(MAX_EVENT_COUNT))),
        }));
        thread::Builder::new().name("pennon".into()).spawn(|| executor.run_background_driver())?;
        executor.runtime.spawn(run_block_cleanup());
        Ok(current.insert(executor))
    }

    pub fn is_in_this_process(&self) -> bool {
        self.process_id == std::process::id()
    }

    pub fn watch_socket(&self, socket: BorrowedFd<'_>) -> io::Result<()> {
        self.registry.register(&mut SourceFd(&socket.as_raw_fd()), Token(0), Interest::READABLE)
    }

    /// It is readable if a watched socket has received bytes since [`Driver::poll_sockets`].
    pub fn get_selector_descriptor(&self) -> RawFd {
        self.selector.lock().0.as_raw_fd()
    }

    /// `None` if another thread is the driver. `release_waker` is then woken when that has stopped.
    pub fn try_become_driver(&'static self, release_waker: Option<&Waker>) -> Option<Driver> {
        let mut state = self.state.lock();
        if state.has_driver {
            state.release_waker = release_waker.cloned().or(state.release_waker.take());
            return None;
        }
        (state.has_driver, state.has_run) = (true, true);
        Some(Driver(self))
    }

    /// The runtime has a driver for as long as the result lives.
    pub fn require_driver(&'static self) -> BackgroundCall {
        let mut state = self.state.lock();
        state.background_call_count += 1;
        self.wake_background_driver(state);
        BackgroundCall(self)
    }

    fn wake_background_driver(&self, state: MutexGuard<'_, DriverState>) {
        if !state.has_driver && state.background_call_count > 0 {
            drop(state);
            self.background_condition.notify_one();
        }
    }

    fn run_background_driver(&'static self) {
        loop {
            let mut state = self.state.lock();
            if state.has_driver || state.background_call_count == 0 {
                state.has_run = false;
                let wait = self.background_condition.wait_timeout(state, BACKGROUND_INTERVAL);
                let result;
                (state, result) = wait.unwrap_or_else(PoisonError::into_inner);
                if !result.timed_out() || state.has_run {
                    continue;
                }
            }
            let is_idle = state.background_call_count == 0;
            drop(state);
            let Some(_driver) = self.try_become_driver(None) else { continue };
            self.runtime.block_on(async {
                if is_idle {
                    return tokio::time::sleep(BACKGROUND_DURATION).await;
                }
                while self.state.lock().background_call_count > 0 {
                    self.last_call_event.notified().await;
                }
            });
        }
    }
}

/// The right to run the runtime.
pub struct Driver(&'static Executor);

impl Driver {
    pub fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        self.0.runtime.block_on(future)
    }

    /// Runs `start`, and then the tasks until none is ready. It never waits.
    pub fn run_ready_tasks(&self, start: impl Future<Output = ()>) {
        self.run_future(async {
            start.await;
            let mut is_registered = false;
            poll_fn(|context| {
                if std::mem::replace(&mut is_registered, true) && IDLE_WAKER.take().is_none() {
                    return Poll::Ready(());
                }
                IDLE_WAKER.set(Some(context.waker().clone()));
                Poll::Pending
            })
            .await
        });
    }

    /// For [`Self::run_ready_tasks`]. Makes the tasks ready whose socket or timer is.
    pub async fn poll_sockets(&self) {
        // First, so that later bytes make the selector readable again. It stays so after a failure.
        {
            let (poll, events) = &mut *self.0.selector.lock();
            let _ = poll.poll(events, Some(Duration::ZERO));
        }
        // Tokio polls its sockets and timers before it resumes a task that has yielded.
        tokio::task::yield_now().await;
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.has_driver = false;
        let release_waker = state.release_waker.take();
        self.0.wake_background_driver(state);
        release_waker.into_iter().for_each(Waker::wake);
    }
}

/// A call whose own thread does not run the runtime.
pub struct BackgroundCall(&'static Executor);

impl Drop for BackgroundCall {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.background_call_count -= 1;
        if state.background_call_count == 0 {
            drop(state);
            self.0.last_call_event.notify_one();
        }
    }
}
