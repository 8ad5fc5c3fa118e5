"""Copies the rows of a write before it is sent, so that later changes to them do not reach it."""

from __future__ import annotations

import asyncio
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TypeAlias

import pyarrow as pa

from . import _native
from ._errors import InvalidInputError, find_transaction_id
from ._threads import ENCODING_POOL, ThreadPool

ArrowRows: TypeAlias = "pa.Table | Callable[[], pa.RecordBatchReader]"
"""A stream is opened only if it must be read, because opening one may consume its rows."""

_MAX_INLINE_BYTES = 16 << 20
"""Copying a larger table would stall an event loop for more than a few milliseconds."""


@dataclass
class _StreamState:
    """What the calls since the last successful write have taken from a caller's stream."""

    reference: object
    """The stream, or a weak reference to it, so that no other object inherits the state."""
    read_lock: threading.Lock = field(default_factory=threading.Lock)
    """Held for good once a call may have consumed rows."""
    rows: _native.EncodedRows | None = None
    table_schema: pa.Schema | None = None
    transaction_id: str | None = None
    """Of the last call that sent `rows`."""


# Both by the `id` of the stream.
_weak_states: dict[int, _StreamState] = {}
_strong_states: dict[int, _StreamState] = {}


def _get_stream_state(stream: object) -> _StreamState:
    key, states = id(stream), _weak_states
    try:
        reference = weakref.ref(stream, lambda _: states.pop(key, None))
    except TypeError:
        return _strong_states.setdefault(key, _StreamState(stream))
    return states.setdefault(key, _StreamState(reference))


def _remove_unreferenced_states() -> None:
    """Frees each stream that allows no weak reference, once only its state refers to it."""
    for key, state in _strong_states.copy().items():
        # The count includes the argument.
        if sys.getrefcount(state.reference) <= 2:
            _strong_states.pop(key, None)


def _has_struct(data_type: pa.DataType) -> bool:
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return pa.types.is_struct(data_type) or any(map(_has_struct, children))


class RowSource:
    """The rows of one call. Its `with` block must last until the write has succeeded.

    A retry of a failed call with the same stream writes the same rows, or is refused. It never
    reads the stream again: one that continues cannot be told from one that restarts.
    """

    def __init__(
        self,
        argument: object,
        data: ArrowRows,
        table_schema: pa.Schema | None = None,
        transaction_id: str | None = None,
    ) -> None:
        """`data` was converted from the caller's `argument`."""
        self._argument = argument
        self._data = data
        self._table_schema = table_schema
        self._transaction_id = transaction_id
        self._is_single_use = isinstance(argument, (Iterator, pa.RecordBatchReader))
        self._rows: _native.EncodedRows | None = None
        self._is_retry = False
        self._has_started_reading = False
        self._is_closed = False

    def __enter__(self) -> RowSource:
        return self

    def __exit__(self, error_type: object, error: BaseException | None, traceback: object) -> None:
        self._is_closed = True
        if isinstance(self._data, pa.Table):
            return
        _remove_unreferenced_states()
        state = _get_stream_state(self._argument)
        if error is None:
            # The failure of a concurrent call stays recorded.
            if self._is_single_use or self._is_retry or not state.read_lock.locked():
                _weak_states.pop(id(self._argument), None)
                _strong_states.pop(id(self._argument), None)
            return
        if not self._is_single_use:
            state.read_lock.acquire(blocking=False)
        if self._rows is not None:
            state.rows, state.table_schema = self._rows, self._table_schema
            state.transaction_id = self._transaction_id or find_transaction_id(error)

    def depends_on_schema(self, schema: pa.Schema) -> bool:
        """Whether Python values that were converted with `schema` may differ with another."""
        has_struct_column = any(_has_struct(it.type) for it in self._list_fields())
        return has_struct_column or self.has_unknown_column(schema)

    def has_unknown_column(self, schema: pa.Schema) -> bool:
        return not {it.name for it in self._list_fields()} <= set(schema.names)

    def has_unknown_struct(self, schema: pa.Schema) -> bool:
        """Whether dicts became structs because `schema` lacks their column, which may be a map."""
        fields = self._list_fields()
        return any(_has_struct(it.type) and it.name not in schema.names for it in fields)

    def _list_fields(self) -> list[pa.Field]:
        return list(self._data.schema) if isinstance(self._data, pa.Table) else []

    def encode_rows(self) -> _native.EncodedRows:
        data = self._data
        if isinstance(data, pa.Table):
            return _native.encode_rows(
                data.schema, data.to_batches(), self._table_schema, is_stream=False
            )
        state = _get_stream_state(self._argument)
        lock = state.read_lock
        # Any other stream may be a query, whose earlier result is stale for a new write.
        is_repeat = self._transaction_id and self._transaction_id == state.transaction_id
        is_readable = lock.acquire(blocking=False) if self._is_single_use else not lock.locked()
        if is_readable:
            try:
                self._rows = self._encode_stream(data())
            finally:
                if self._is_single_use and not self._has_started_reading:
                    lock.release()
        elif (
            (self._is_single_use or is_repeat)
            and state.rows is not None
            and state.table_schema == self._table_schema
        ):
            self._rows, self._is_retry = state.rows, True
        else:
            raise InvalidInputError(
                "an earlier call has consumed rows of this stream, so this call sent nothing; pass "
                "a new reader, such as pyarrow.RecordBatchReader.from_stream(data) if data restarts"
            )
        return self._rows

    async def copy_rows(self, is_asyncio: bool) -> _native.EncodedRows:
        """As `encode_rows`, on another thread if it could stall an event loop."""
        data = self._data
        if not is_asyncio:
            return self.encode_rows()
        if not isinstance(data, pa.Table):
            # A reader may wait for another one, so they share no threads.
            return await ThreadPool(1, idle_timeout_s=0).run_function(self.encode_rows)
        if data.get_total_buffer_size() <= _MAX_INLINE_BYTES:
            return self.encode_rows()
        return await ENCODING_POOL.run_function(self.encode_rows)

    def _encode_stream(self, reader: pa.RecordBatchReader) -> _native.EncodedRows:
        def read_batches() -> Iterator[pa.RecordBatch]:
            self._has_started_reading = True
            # Arrow's C stream interface would not give the schema of each batch.
            for batch in reader:
                if self._is_closed:
                    raise asyncio.CancelledError
                yield batch

        return _native.encode_rows(
            reader.schema, read_batches(), self._table_schema, is_stream=True
        )
