"""Delivers the results of native calls to an asyncio event loop."""

from __future__ import annotations

import asyncio
import itertools
import threading
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from . import _native

T = TypeVar("T")


class _Dispatcher:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.queue = _native.CompletionQueue()
        self.futures: dict[int, asyncio.Future[Any]] = {}
        self.call_ids = itertools.count()
        loop.add_reader(self.queue.fileno(), self._deliver_results)

    def _deliver_results(self) -> None:
        for call_id, result in self.queue.take_results():
            future = self.futures.get(call_id)
            if future is None or future.cancelled():
                continue
            if isinstance(result, BaseException):
                future.set_exception(result)
            else:
                future.set_result(result)


_dispatchers: WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher] = WeakKeyDictionary()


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
    call.start(dispatcher.queue, next(dispatcher.call_ids))


async def run_call(call: _native.Call[T]) -> T:
    loop = asyncio.get_running_loop()
    dispatcher = _get_dispatcher(loop)
    call_id = next(dispatcher.call_ids)
    future: asyncio.Future[T] = loop.create_future()
    dispatcher.futures[call_id] = future
    try:
        call.start(dispatcher.queue, call_id)
        return await future
    finally:
        del dispatcher.futures[call_id]
