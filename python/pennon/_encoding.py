"""Copies the rows of a write before it is sent, so that later changes to them do not reach it."""

from __future__ import annotations

import asyncio
from collections.abc import Iterator
from weakref import WeakKeyDictionary

import pyarrow as pa

from . import _native
from ._errors import InvalidInputError

_MAX_INLINE_BYTES = 16 << 20
"""Copying a larger table would stall an event loop for more than a few milliseconds."""

_consumed_readers: WeakKeyDictionary[
    pa.RecordBatchReader, tuple[pa.Schema | None, _native.EncodedRows] | None
] = WeakKeyDictionary()
"""The table schema and the rows of each reader whose write has not succeeded, for its retry.

The value is None unless the reader was read to its end.
"""


class RowSource:
    """The rows of one call. Its `with` block must last until the write has succeeded."""

    def __init__(
        self, data: pa.Table | pa.RecordBatchReader, table_schema: pa.Schema | None = None
    ) -> None:
        self._data = data
        self._table_schema = table_schema
        self._is_closed = False

    def __enter__(self) -> RowSource:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._is_closed = True
        if error_type is None and not isinstance(self._data, pa.Table):
            _consumed_readers.pop(self._data, None)

    def encode_rows(self) -> _native.EncodedRows:
        data, table_schema = self._data, self._table_schema
        if isinstance(data, pa.Table):
            return _native.encode_rows(
                data.schema, data.to_batches(), table_schema, is_spooling=False
            )
        if data in _consumed_readers:
            entry = _consumed_readers.get(data)
            if entry is None or entry[0] != table_schema:
                raise InvalidInputError(
                    "an earlier call has consumed rows of this RecordBatchReader; pass a new reader"
                )
            return entry[1]
        _consumed_readers[data] = None
        rows = _native.encode_rows(
            data.schema, self._read_batches(), table_schema, is_spooling=True
        )
        _consumed_readers[data] = (table_schema, rows)
        return rows

    async def encode_rows_async(self) -> _native.EncodedRows:
        data = self._data
        if isinstance(data, pa.Table) and data.get_total_buffer_size() <= _MAX_INLINE_BYTES:
            return self.encode_rows()
        return await asyncio.to_thread(self.encode_rows)

    def _read_batches(self) -> Iterator[pa.RecordBatch]:
        # Arrow's C stream interface would not give the schema of each batch.
        for batch in self._data:
            if self._is_closed:
                raise asyncio.CancelledError
            yield batch
