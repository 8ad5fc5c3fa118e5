"""Runs native calls for an asyncio event loop.

One event loop of the process sends its small fetches and reads their replies on its own thread. The
native module's background thread does that for all other calls and loops.
"""

from __future__ import annotations

import asyncio
import itertools
import os
import threading
import weakref
from collections.abc import Generator
from typing import Any, TypeVar

from . import _native

T = TypeVar("T")

_TIMER_INTERVAL_S = 0.002
"""How often a loop with unanswered fetches fires the native timers, such as those of hedges."""


class _Dispatcher:
    """It must not refer to its loop between calls, or neither would be freed."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _native.CompletionQueue()
        self.futures: dict[int, asyncio.Future[Any]] = {}
        self.call_ids = itertools.count()
        self._is_send_scheduled = self._is_timer_scheduled = self._is_watching_sockets = False
        loop.add_reader(self.queue.fileno(), self._handle_signal)

    def send_calls(self, loop: asyncio.AbstractEventLoop) -> None:
        """Beside other calls, waits for the loop's next iteration, so that they share a packet."""
        if len(self.futures) == 1:
            self._run_runtime(False)
        elif not self._is_send_scheduled:
            self._is_send_scheduled = True
            loop.call_soon(self._send_batch)

    def _send_batch(self) -> None:
        self._is_send_scheduled = False
        self._run_runtime(False)

    def _handle_timer(self) -> None:
        self._is_timer_scheduled = False
        if self.queue.has_loop_calls():
            self._run_runtime(True)

    def _handle_signal(self) -> None:
        self.queue.clear_signal()
        if self.queue.has_loop_calls():
            self._run_runtime(True)
        else:
            self._deliver_results()

    def _run_runtime(self, polls_sockets: bool) -> None:
        loop = asyncio.get_running_loop()
        must_watch = self.queue.run_runtime(polls_sockets) and _is_driving_loop(loop)
        if must_watch != self._is_watching_sockets:
            self._is_watching_sockets = must_watch
            if must_watch:
                loop.add_reader(self.queue.get_selector_descriptor(), self._run_runtime, True)
            else:
                loop.remove_reader(self.queue.get_selector_descriptor())
        if not self._is_timer_scheduled and self.queue.has_loop_calls():
            self._is_timer_scheduled = True
            loop.call_later(_TIMER_INTERVAL_S, self._handle_timer)
        self._deliver_results()

    def _deliver_results(self) -> None:
        for call_id, result in self.queue.take_results():
            future = self.futures.get(call_id)
            if future is None or future.cancelled():
                continue
            if isinstance(result, BaseException):
                future.set_exception(result)
            else:
                future.set_result(result)


_dispatchers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher] = (
    weakref.WeakKeyDictionary()
)
_driving_loops: list[weakref.ref[asyncio.AbstractEventLoop]] = []
"""At most one, since a reply wakes every loop that watches the sockets."""
os.register_at_fork(after_in_child=_driving_loops.clear)


def _is_driving_loop(loop: asyncio.AbstractEventLoop) -> bool:
    """Gives the role to `loop` unless another running loop has it."""
    driving_loop = _driving_loops[0]() if _driving_loops else None
    if driving_loop is not loop:
        if driving_loop is not None and driving_loop.is_running():
            return False
        _driving_loops[:] = [weakref.ref(loop)]
    return True


def get_task_key() -> int:
    """Identifies the calling asyncio task, or else the thread, for the native module."""
    try:
        task = asyncio.current_task()
    except RuntimeError:
        task = None
    # A new task can have the address of a finished one.
    return hash((id(task), task.get_name()) if task else threading.get_ident()) % 2**64


def _get_dispatcher(loop: asyncio.AbstractEventLoop) -> _Dispatcher:
    return _dispatchers.get(loop) or _dispatchers.setdefault(loop, _Dispatcher(loop))


def start_detached_call(call: _native.Call[T]) -> None:
    """Discards the result."""
    dispatcher = _get_dispatcher(asyncio.get_running_loop())
    call.start(dispatcher.queue, next(dispatcher.call_ids), False)


def await_call(call: _native.Call[T]) -> Generator[Any, None, T]:
    """Implements `call.__await__` for an asyncio connection."""
    loop = asyncio.get_running_loop()
    dispatcher = _get_dispatcher(loop)
    call_id = next(dispatcher.call_ids)
    future: asyncio.Future[T] = loop.create_future()
    dispatcher.futures[call_id] = future
    try:
        if call.start(dispatcher.queue, call_id, _is_driving_loop(loop)):
            dispatcher.send_calls(loop)
        return (yield from future)
    finally:
        del dispatcher.futures[call_id]
