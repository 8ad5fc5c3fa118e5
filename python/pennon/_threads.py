"""Runs blocking functions for an asyncio event loop.

No executor will do: the threads of the loop's own may all be waiting for the caller, and each one
refuses work once the main thread has returned.
"""

from __future__ import annotations

import asyncio
import atexit
import contextvars
import os
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")

_THREAD_NAME = "pennon-thread-pool"
_POLL_INTERVAL_S = 0.02
_EXIT_DELAY_S = 1
_DEFERRED_JOB_TIMEOUT_S = 5
_join_event = threading.Event()
_deferred_job_deadline = 0.0


def _list_thread_names() -> set[str]:
    return {it.name for it in threading.enumerate() if it.is_alive() and not it.daemon}


def is_process_exiting() -> bool:
    """Whether every non-daemon thread of the application has returned."""
    return _list_thread_names() <= {_THREAD_NAME}


def compute_deferred_job_deadline() -> float | None:
    """The monotonic time from which a job that nobody awaits must not delay an exit.

    `None` if no such job may start. While only pools' threads keep the process from exiting, a
    daemon thread's job gets the deadline of the previous one, so that they cannot prevent the exit.
    """
    global _deferred_job_deadline
    now = time.monotonic()
    if threading.current_thread().daemon:
        # Nothing would join the job's thread.
        if _join_event.is_set():
            return None
        if _list_thread_names() == {_THREAD_NAME}:
            return _deferred_job_deadline if now < _deferred_job_deadline else None
    _deferred_job_deadline = now + _DEFERRED_JOB_TIMEOUT_S
    return _deferred_job_deadline


async def _yield_to_exit() -> None:
    """Delays a daemon thread's job while only pools' threads keep the process from exiting."""

    if threading.main_thread().is_alive() or not threading.current_thread().daemon:
        return
    while _list_thread_names() == {_THREAD_NAME}:
        await asyncio.sleep(_POLL_INTERVAL_S)
    # Nothing joins a later thread, so the process first gets the time to end.
    if _join_event.is_set():
        await asyncio.sleep(_EXIT_DELAY_S)


@atexit.register
def _join_threads() -> None:
    """Joins the threads that started during the application's exit handlers."""
    _join_event.set()
    for thread in threading.enumerate():
        if thread.name == _THREAD_NAME and thread.is_alive():
            thread.join()


class ThreadPool:
    """The interpreter joins its threads, since an exit during a native call would abort."""

    def __init__(self, max_thread_count: int, idle_timeout_s: float = 0.1) -> None:
        self._max_thread_count = max_thread_count
        self._idle_timeout_s = idle_timeout_s
        self.reset_state()

    def reset_state(self) -> None:
        self._condition = threading.Condition()
        self._jobs: deque[Callable[[], None]] = deque()
        self._thread_count = self._idle_count = 0

    async def run_function(self, function: Callable[[], T]) -> T:
        await _yield_to_exit()
        future: Future[T] = Future()
        context = contextvars.copy_context()

        def run_job() -> None:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(context.run(function))
                except BaseException as error:
                    future.set_exception(error)

        try:
            self.submit_job(run_job)
        except RuntimeError:
            # Python 3.12 starts no thread during its shutdown.
            run_job()
        return await asyncio.wrap_future(future)

    def submit_job(self, job: Callable[[], None]) -> None:
        with self._condition:
            if len(self._jobs) >= self._idle_count and self._thread_count < self._max_thread_count:
                threading.Thread(target=self._run_jobs, name=_THREAD_NAME, daemon=False).start()
                self._thread_count += 1
            self._jobs.append(job)
            self._condition.notify()

    def _run_jobs(self) -> None:
        while job := self._wait_for_job():
            job()
            del job

    def _wait_for_job(self) -> Callable[[], None] | None:
        with self._condition:
            self._idle_count += 1
            self._condition.wait_for(lambda: self._jobs, self._idle_timeout_s)
            self._idle_count -= 1
            if self._jobs:
                return self._jobs.popleft()
            self._thread_count -= 1
            return None


# Separate, so that calls of Lance that wait for the store delay no write.
ENCODING_POOL, LANCE_POOL = ThreadPool(4), ThreadPool(32)
os.register_at_fork(after_in_child=ENCODING_POOL.reset_state)
os.register_at_fork(after_in_child=LANCE_POOL.reset_state)
