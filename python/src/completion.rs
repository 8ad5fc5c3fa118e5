//! The calls of one asyncio event loop.

use std::{
    io::{Read, Write},
    os::{fd::AsRawFd, unix::net::UnixStream},
    sync::Arc,
    task::{Wake, Waker},
};

use futures::future::BoxFuture;
use pyo3::prelude::*;

use crate::{
    call::Outcome,
    executor::Executor,
    lock::{Mutex, MutexGuard},
};

#[derive(Default)]
struct Completions {
    outcomes: Vec<(u64, Outcome)>,
    /// The unfinished calls that rely on the event loop to run the runtime.
    loop_call_count: usize,
    /// Whether the socket has a byte.
    is_signaled: bool,
    /// Whether the event loop is running the runtime, and takes the outcomes afterwards.
    is_polling: bool,
}

struct CompletionSender {
    completions: Mutex<Completions>,
    socket: UnixStream,
}

impl CompletionSender {
    fn signal_loop(&self, mut completions: MutexGuard<'_, Completions>) {
        if !completions.is_polling && !std::mem::replace(&mut completions.is_signaled, true) {
            drop(completions);
            // It fails only if the queue is gone.
            let _ = (&self.socket).write(&[0]);
        }
    }
}

impl Wake for CompletionSender {
    fn wake(self: Arc<Self>) {
        let completions = self.completions.lock();
        if completions.loop_call_count > 0 {
            self.signal_loop(completions);
        }
    }
}

/// Its file descriptor is readable when there are results, or the event loop should run the runtime.
#[pyclass(frozen)]
pub struct CompletionQueue {
    executor: &'static Executor,
    sender: Arc<CompletionSender>,
    socket: UnixStream,
    unsent_calls: Mutex<Vec<(u64, BoxFuture<'static, Outcome>)>>,
}

impl CompletionQueue {
    /// With `is_loop_call`, the call starts in the next [`Self::run_runtime`].
    pub fn start_call(
        &self,
        executor: &'static Executor,
        call_id: u64,
        future: BoxFuture<'static, Outcome>,
        is_loop_call: bool,
    ) {
        if is_loop_call {
            self.sender.completions.lock().loop_call_count += 1;
            return self.unsent_calls.lock().push((call_id, future));
        }
        let (task, background_call) =
            (self.build_task(call_id, future, 0), executor.require_driver());
        executor.runtime.spawn(async move {
            task.await;
            drop(background_call);
        });
    }

    pub fn has_executor(&self, executor: &Executor) -> bool {
        std::ptr::eq(self.executor, executor)
    }

    fn build_task(
        &self,
        call_id: u64,
        future: BoxFuture<'static, Outcome>,
        loop_call_count: usize,
    ) -> impl Future<Output = ()> + use<> {
        let sender = self.sender.clone();
        async move {
            let outcome = future.await;
            let mut completions = sender.completions.lock();
            completions.outcomes.push((call_id, outcome));
            completions.loop_call_count -= loop_call_count;
            sender.signal_loop(completions);
        }
    }

    fn spawn_unsent_calls(&self) {
        for (call_id, future) in self.unsent_calls.lock().drain(..) {
            self.executor.runtime.spawn(self.build_task(call_id, future, 1));
        }
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new(python: Python<'_>) -> PyResult<Self> {
        let (sending_socket, socket) = UnixStream::pair()?;
        sending_socket.set_nonblocking(true)?;
        socket.set_nonblocking(true)?;
        let sender = CompletionSender { completions: Mutex::default(), socket: sending_socket };
        let executor = Executor::get_current(python, true)?;
        Ok(Self { executor, sender: Arc::new(sender), socket, unsent_calls: Mutex::default() })
    }

    fn fileno(&self) -> i32 {
        self.socket.as_raw_fd()
    }

    fn get_selector_descriptor(&self) -> i32 {
        self.executor.get_selector_descriptor()
    }

    fn has_loop_calls(&self) -> bool {
        self.sender.completions.lock().loop_call_count > 0
    }

    /// Sends the calls that wait for the event loop, and with `polls_sockets` reads replies and fires
    /// timers. Returns false if another thread does that. Call [`Self::take_results`] afterwards.
    fn run_runtime(&self, polls_sockets: bool) -> bool {
        if !self.executor.is_in_this_process() {
            return false;
        }
        let Some(driver) = self.executor.try_become_driver(Some(&Waker::from(self.sender.clone())))
        else {
            self.spawn_unsent_calls();
            return false;
        };
        self.sender.completions.lock().is_polling = true;
        driver.run_ready_tasks(async {
            self.spawn_unsent_calls();
            if polls_sockets {
                driver.poll_sockets().await;
            }
        });
        self.sender.completions.lock().is_polling = false;
        true
    }

    /// Makes the file descriptor unreadable until the next result.
    fn clear_signal(&self) {
        // It fails only if there is no byte to consume.
        let _ = (&self.socket).read(&mut [0; 64]);
        self.sender.completions.lock().is_signaled = false;
    }

    /// Each finished call's id, with its value or its exception.
    fn take_results(&self, python: Python<'_>) -> Vec<(u64, Py<PyAny>)> {
        let outcomes = std::mem::take(&mut self.sender.completions.lock().outcomes);
        let convert = |outcome: Outcome| {
            outcome(python).unwrap_or_else(|error| error.into_value(python).into_any())
        };
        outcomes.into_iter().map(|(call_id, outcome)| (call_id, convert(outcome))).collect()
    }
}
