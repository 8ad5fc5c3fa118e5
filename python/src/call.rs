//! Runs the client's futures for a Python thread or an asyncio event loop.

use std::{
    io::{self, Read, Write},
    os::{fd::AsRawFd, unix::net::UnixStream},
    panic::AssertUnwindSafe,
    sync::Arc,
    thread,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use pennon_core::{Error, Result, error};
use pyo3::{
    IntoPyObjectExt,
    exceptions::{PyRuntimeError, PyStopIteration},
    intern,
    prelude::*,
    sync::PyOnceLock,
};
use tokio::runtime::{Builder, Runtime};

pyo3::import_exception!(pennon._errors, ForkError);

const MAX_WORKER_COUNT: usize = 4;
const BACKGROUND_INTERVAL: Duration = Duration::from_millis(50);
const BACKGROUND_DURATION: Duration = Duration::from_millis(1);
/// How often a waiting thread lets Python handle signals, such as Ctrl-C.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Builds the Python value of a result, once the GIL is held.
type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

/// A runtime of one process. A forked child has none of its threads, and starts another.
#[derive(Clone, Copy)]
pub struct Executor {
    runtime: &'static Runtime,
    process_id: u32,
    is_asyncio: bool,
}

impl Executor {
    /// Takes `Python` so that no thread can fork while the lock is held.
    pub fn get_current(_: Python<'_>, is_asyncio: bool) -> PyResult<Self> {
        static EXECUTORS: Mutex<[Option<Executor>; 2]> = Mutex::new([None; 2]);
        let current = &mut EXECUTORS.lock()[usize::from(is_asyncio)];
        if let Some(executor) = current.filter(Self::is_in_this_process) {
            return Ok(executor);
        }
        let runtime = if is_asyncio { start_worker_runtime() } else { start_caller_runtime() }?;
        Ok(*current.insert(Self { runtime, process_id: std::process::id(), is_asyncio }))
    }

    pub fn is_in_this_process(&self) -> bool {
        self.process_id == std::process::id()
    }

    /// Does not start `future`.
    pub fn prepare_call<T>(self, future: impl Future<Output = Result<T>> + Send + 'static) -> Call
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let future = AssertUnwindSafe(future).catch_unwind().map(|result| -> Outcome {
            let result =
                result.unwrap_or_else(|_| Err(error!(Internal, "the Pennon client panicked")));
            Box::new(|python| result.map_err(convert_error)?.into_py_any(python))
        });
        Call { executor: self, starts_inline: false, future: Mutex::new(Some(future.boxed())) }
    }
}

fn start_worker_runtime() -> io::Result<&'static Runtime> {
    let worker_count = thread::available_parallelism()?.get().min(MAX_WORKER_COUNT);
    let mut builder = Builder::new_multi_thread();
    Ok(Box::leak(Box::new(
        builder.worker_threads(worker_count).thread_name("pennon").enable_all().build()?,
    )))
}

/// A thread that waits for a call runs this runtime, and so reads its own reply. That saves two
/// thread wake-ups (journal/python-client.md). Between calls, another thread runs it briefly, for
/// lease renewals and probes.
fn start_caller_runtime() -> io::Result<&'static Runtime> {
    let runtime: &Runtime =
        Box::leak(Box::new(Builder::new_current_thread().enable_all().build()?));
    thread::Builder::new().name("pennon".into()).spawn(|| {
        loop {
            thread::sleep(BACKGROUND_INTERVAL);
            runtime.block_on(async { tokio::time::sleep(BACKGROUND_DURATION).await });
        }
    })?;
    Ok(runtime)
}

/// A handle whose connections belong to an executor.
pub struct Attached<T> {
    pub executor: Executor,
    /// `None` only during the drop.
    value: Option<T>,
}

impl<T> Attached<T> {
    pub fn new(executor: Executor, value: T) -> Self {
        Self { executor, value: Some(value) }
    }

    pub fn get_value(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| self.executor.is_in_this_process()).ok_or_else(|| {
            ForkError::new_err("a Pennon connection cannot be used after a fork; call pennon.connect in this process")
        })
    }

    pub fn prepare_call<R, F>(&self, build_future: impl FnOnce(T) -> F) -> PyResult<Call>
    where
        T: Clone,
        R: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        Ok(self.executor.prepare_call(build_future(self.get_value()?.clone())))
    }
}

impl<T> Drop for Attached<T> {
    fn drop(&mut self) {
        // A forked child shares the parent's epoll instance, and would remove its sockets from it.
        if !self.executor.is_in_this_process() {
            std::mem::forget(self.value.take());
        }
    }
}

/// Builds the subclass of `pennon.PennonError` for the error's kind.
pub fn convert_error(error: Error) -> PyErr {
    let conflict = error
        .conflict
        .map(|conflict| (conflict.winning_version.0, conflict.key, conflict.row_id.map(|id| id.0)));
    let arguments =
        (format!("{:?}", error.kind), error.message, error.kind.is_retryable(), conflict);
    Python::attach(|python| {
        let exception = python
            .import("pennon._errors")
            .and_then(|module| module.call_method1("build_error", arguments));
        exception.map_or_else(|error| error, PyErr::from_value)
    })
}

/// A request that has not been sent. It can be run once.
#[pyclass(frozen, generic)]
pub struct Call {
    executor: Executor,
    starts_inline: bool,
    future: Mutex<Option<BoxFuture<'static, Outcome>>>,
}

impl Call {
    /// Lets the event loop's thread send the request, so that it does not wait for a worker thread
    /// to wake. Only for a call that computes little before it sends.
    pub fn allow_inline_start(self) -> Self {
        Self { starts_inline: true, ..self }
    }

    fn take_future(&self) -> PyResult<BoxFuture<'static, Outcome>> {
        self.future
            .lock()
            .take()
            .ok_or_else(|| PyRuntimeError::new_err("the call has already been run"))
    }
}

#[pymethods]
impl Call {
    /// Runs the request on the calling thread, without the GIL.
    fn wait(&self, python: Python<'_>) -> PyResult<Py<PyAny>> {
        let mut future = self.take_future()?;
        loop {
            let step = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match python.detach(|| self.executor.runtime.block_on(step)) {
                Ok(outcome) => return outcome(python),
                Err(_) => python.check_signals()?,
            }
        }
    }

    /// On a synchronous connection, the iterator blocks and never yields.
    fn __await__<'py>(call: Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        static RUN_CALL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        if !call.get().executor.is_asyncio {
            return Ok(call.into_any());
        }
        let run_call = RUN_CALL.import(call.py(), "pennon._dispatcher", "run_call")?;
        run_call.call1((&call,))?.call_method0(intern!(call.py(), "__await__"))
    }

    fn __next__(&self, python: Python<'_>) -> PyResult<Py<PyAny>> {
        Err(PyStopIteration::new_err((self.wait(python)?,)))
    }

    /// Runs the request in the background. `queue` then returns its result under `call_id`.
    fn start(&self, queue: &CompletionQueue, call_id: u64) -> PyResult<()> {
        let (future, sender) = (self.take_future()?, queue.sender.clone());
        let mut future = future.map(move |outcome| sender.send_outcome(call_id, outcome));
        let _context = self.executor.runtime.enter();
        if !self.starts_inline || (&mut future).now_or_never().is_none() {
            tokio::spawn(future);
        }
        Ok(())
    }
}

struct CompletionSender {
    outcomes: Mutex<Vec<(u64, Outcome)>>,
    socket: UnixStream,
}

impl CompletionSender {
    fn send_outcome(&self, call_id: u64, outcome: Outcome) {
        let mut outcomes = self.outcomes.lock();
        outcomes.push((call_id, outcome));
        if outcomes.len() == 1 {
            drop(outcomes);
            // It fails only if the queue is gone, or already has a wake-up pending.
            let _ = (&self.socket).write(&[0]);
        }
    }
}

/// The results of started calls. Its file descriptor is readable when there are some.
#[pyclass(frozen)]
pub struct CompletionQueue {
    sender: Arc<CompletionSender>,
    socket: UnixStream,
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (sending_socket, socket) = UnixStream::pair()?;
        sending_socket.set_nonblocking(true)?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            sender: Arc::new(CompletionSender {
                outcomes: Mutex::default(),
                socket: sending_socket,
            }),
            socket,
        })
    }

    fn fileno(&self) -> i32 {
        self.socket.as_raw_fd()
    }

    /// Each finished call's id, with its value or its exception.
    fn take_results(&self, python: Python<'_>) -> Vec<(u64, Py<PyAny>)> {
        // It fails only if there is no wake-up to consume.
        let _ = (&self.socket).read(&mut [0; 64]);
        let outcomes = std::mem::take(&mut *self.sender.outcomes.lock());
        let convert = |outcome: Outcome| {
            outcome(python).unwrap_or_else(|error| error.into_value(python).into_any())
        };
        outcomes.into_iter().map(|(call_id, outcome)| (call_id, convert(outcome))).collect()
    }
}
