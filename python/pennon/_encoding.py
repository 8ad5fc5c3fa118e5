"""Copies the rows of a write before it is sent, so that later changes to them do not reach it."""

from __future__ import annotations

import asyncio
import hashlib
from collections import OrderedDict
from collections.abc import Iterator, Sized
from dataclasses import dataclass
from weakref import WeakKeyDictionary

import pyarrow as pa

from . import _native
from ._errors import InvalidInputError
from ._sqlite import has_thread_bound_connection

_MAX_INLINE_BYTES = 16 << 20
"""Copying a larger table would stall an event loop for more than a few milliseconds."""

_MAX_STRONG_REFERENCE_COUNT = 256


@dataclass
class _StreamState:
    """What the calls since the last successful write have taken from a caller's stream."""

    can_keep_rows: bool
    has_given_rows: bool = False
    is_read_in_part: bool = False
    first_batch_digest: bytes | None = None
    rows: _native.EncodedRows | None = None
    table_schema: pa.Schema | None = None


_weak_states: WeakKeyDictionary[object, _StreamState] = WeakKeyDictionary()
_strong_states: OrderedDict[int, tuple[object, _StreamState]] = OrderedDict()
"""By `id`, for streams that cannot be hashed or weakly referenced."""


def _is_single_use(stream: object) -> bool:
    """Any other stream may restart when it is opened again, and give new rows, as a query does."""
    return isinstance(stream, (Iterator, pa.RecordBatchReader))


def _has_more_rows(stream: object) -> bool:
    with pa.RecordBatchReader.from_stream(stream) as reader:
        return any(batch.num_rows > 0 for batch in reader)


def _get_stream_state(stream: object) -> _StreamState:
    try:
        return _weak_states.setdefault(stream, _StreamState(can_keep_rows=_is_single_use(stream)))
    except TypeError:
        if len(_strong_states) > _MAX_STRONG_REFERENCE_COUNT:
            _strong_states.popitem(last=False)
        return _strong_states.setdefault(id(stream), (stream, _StreamState(can_keep_rows=False)))[1]


def _remove_stream_state(stream: object) -> None:
    try:
        _weak_states.pop(stream, None)
    except TypeError:
        _strong_states.pop(id(stream), None)


class RowSource:
    """The rows of one call. Its `with` block must last until the write has succeeded.

    A retry of a failed call with the same stream writes the same rows, or is refused.
    """

    def __init__(
        self,
        argument: object,
        data: pa.Table | pa.RecordBatchReader,
        table_schema: pa.Schema | None = None,
    ) -> None:
        """`data` was converted from the caller's `argument`."""
        # Reading does not consume an object that has a length.
        is_collection = isinstance(argument, Sized) and not isinstance(argument, Iterator)
        self._stream = data if is_collection else argument
        self._data = data
        self._table_schema = table_schema
        self._is_closed = False

    def __enter__(self) -> RowSource:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._is_closed = True
        if error_type is None and not isinstance(self._data, pa.Table):
            _remove_stream_state(self._stream)

    def depends_on_schema(self, schema: pa.Schema) -> bool:
        """Whether Python values that were converted with `schema` may differ with another."""

        def has_struct(data_type: pa.DataType) -> bool:
            children = (data_type.field(index).type for index in range(data_type.num_fields))
            return pa.types.is_struct(data_type) or any(map(has_struct, children))

        names = set(schema.names)
        return any(it.name not in names or has_struct(it.type) for it in self._data.schema)

    def encode_rows(self) -> _native.EncodedRows:
        data, table_schema = self._data, self._table_schema
        if isinstance(data, pa.Table):
            return _native.encode_rows(
                data.schema, data.to_batches(), table_schema, is_stream=False
            )
        state = _get_stream_state(self._stream)
        if state.rows is not None and state.table_schema == table_schema:
            return state.rows
        rows = _native.encode_rows(
            data.schema, self._read_batches(state), table_schema, is_stream=True
        )
        if state.can_keep_rows:
            state.rows, state.table_schema = rows, table_schema
        return rows

    async def encode_rows_async(self) -> _native.EncodedRows:
        data = self._data
        if isinstance(data, pa.Table) and data.get_total_buffer_size() <= _MAX_INLINE_BYTES:
            return self.encode_rows()
        if not isinstance(data, pa.Table) and await has_thread_bound_connection():
            return self.encode_rows()
        return await asyncio.to_thread(self.encode_rows)

    def _read_batches(self, state: _StreamState) -> Iterator[pa.RecordBatch]:
        message = "an earlier call has consumed rows of this stream; pass a new reader"
        is_single_use, was_read_in_part = _is_single_use(self._stream), state.is_read_in_part
        if was_read_in_part and is_single_use:
            raise InvalidInputError(message)
        if not was_read_in_part:
            state.first_batch_digest = None
        expected_digest = state.first_batch_digest
        state.is_read_in_part, row_count = True, 0
        # Arrow's C stream interface would not give the schema of each batch.
        for batch in self._data:
            if not is_single_use and row_count == 0 and batch.num_rows > 0:
                digest = hashlib.sha256(batch.serialize()).digest()
                if expected_digest not in (None, digest):
                    raise InvalidInputError(message)
                state.first_batch_digest = digest
            if self._is_closed:
                raise asyncio.CancelledError
            row_count += batch.num_rows
            yield batch
        if was_read_in_part and row_count == 0:
            raise InvalidInputError(message)
        # The remainder of one iterator may start with an equal batch, but does not restart.
        if expected_digest is not None and not _has_more_rows(self._stream):
            raise InvalidInputError(message)
        state.is_read_in_part = False
        if state.has_given_rows and row_count == 0:
            raise InvalidInputError(message)
        state.has_given_rows = row_count > 0
