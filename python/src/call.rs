//! Runs the client's futures for a Python thread or an asyncio event loop.

use std::{panic::AssertUnwindSafe, thread, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use pennon_client::MAX_INLINE_BYTES;
use pennon_core::{Error, Result, error};
use pyo3::{
    IntoPyObjectExt,
    exceptions::{PyRuntimeError, PyStopIteration},
    prelude::*,
    sync::PyOnceLock,
};
use tokio::{sync::oneshot, time::timeout};

use crate::{completion::CompletionQueue, executor::Executor, lock::Mutex, wake_queue::Waiter};

pyo3::import_exception!(pennon._errors, ForkError);

/// How often a waiting thread lets Python handle signals, such as Ctrl-C.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Builds the Python value of a result, once the GIL is held.
pub type Outcome = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

impl Executor {
    /// Does not start `future`.
    pub fn prepare_call<T>(
        &'static self,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Call
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let future = AssertUnwindSafe(future).catch_unwind().map(|result| -> Outcome {
            let result =
                result.unwrap_or_else(|_| Err(error!(Internal, "the Pennon client panicked")));
            Box::new(|python| result.map_err(convert_error)?.into_py_any(python))
        });
        Call { executor: self, is_small_fetch: false, future: Mutex::new(Some(future.boxed())) }
    }
}

/// A handle whose connections belong to an executor.
pub struct Attached<T> {
    pub executor: &'static Executor,
    /// `None` only during the drop.
    value: Option<T>,
}

impl<T> Attached<T> {
    pub fn new(executor: &'static Executor, value: T) -> Self {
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
    executor: &'static Executor,
    is_small_fetch: bool,
    future: Mutex<Option<BoxFuture<'static, Outcome>>>,
}

impl Call {
    /// Lets an event loop run the call on its own thread, unless the reply is likely to be large.
    pub fn mark_as_fetch(self, expected_bytes: usize) -> Self {
        Self { is_small_fetch: expected_bytes <= MAX_INLINE_BYTES, ..self }
    }

    /// Waits while another thread runs the runtime.
    fn wait_for_task(
        &self,
        python: Python<'_>,
        future: BoxFuture<'static, Outcome>,
    ) -> PyResult<Py<PyAny>> {
        let ((sender, mut receiver), executor) = (oneshot::channel(), self.executor);
        let mut waiter = Waiter { thread: thread::current(), sender };
        let background_call = executor.require_driver();
        executor.spawn_in_batch(Box::pin(async move {
            let outcome = tokio::select! {
                biased;
                // A signal has interrupted the call.
                () = waiter.sender.closed() => return,
                outcome = future => outcome,
            };
            drop(background_call);
            executor.queue_waiter(waiter, outcome);
        }));
        loop {
            python.detach(|| thread::park_timeout(SIGNAL_CHECK_INTERVAL));
            match receiver.try_recv() {
                Ok((outcome, _turn)) => return outcome(python),
                Err(_) => python.check_signals()?,
            }
        }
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
    /// Blocks the calling thread, without the GIL.
    fn wait(&self, python: Python<'_>) -> PyResult<Py<PyAny>> {
        let mut future = self.take_future()?;
        while let Some(driver) = self.executor.try_become_driver(None) {
            let step = async { timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match python.detach(move || driver.run_future(step)) {
                Ok(outcome) => return outcome(python),
                Err(_) => python.check_signals()?,
            }
        }
        self.wait_for_task(python, future)
    }

    /// On a synchronous connection, the iterator blocks and never yields.
    fn __await__<'py>(call: Bound<'py, Self>) -> PyResult<Bound<'py, PyAny>> {
        static AWAIT_CALL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        if !call.get().executor.is_asyncio {
            return Ok(call.into_any());
        }
        AWAIT_CALL.import(call.py(), "pennon._dispatcher", "await_call")?.call1((&call,))
    }

    fn __next__(&self, python: Python<'_>) -> PyResult<Py<PyAny>> {
        Err(PyStopIteration::new_err((self.wait(python)?,)))
    }

    /// `queue` will return the result under `call_id`. Returns true if the call needs
    /// `queue.run_runtime`, which only `is_driving_loop` allows, and otherwise starts it.
    fn start(
        &self,
        queue: &CompletionQueue,
        call_id: u64,
        is_driving_loop: bool,
    ) -> PyResult<bool> {
        let is_loop_call =
            is_driving_loop && self.is_small_fetch && queue.has_executor(self.executor);
        queue.start_call(self.executor, call_id, self.take_future()?, is_loop_call);
        Ok(is_loop_call)
    }
}
