"""The asyncio API. Each method behaves as its namesake in the synchronous API.

Cancelling a write does not cancel its commit, once its rows have been copied.
"""

from __future__ import annotations

import asyncio
import json
import os
import pickle
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from typing import TYPE_CHECKING, TypeVar

import pyarrow as pa

from . import _lance, _native
from ._dispatcher import run_call, start_detached_call
from ._encoding import RowSource
from ._errors import (
    InvalidInputError,
    PennonError,
    convert_input_errors,
    convert_method_errors,
    keep_first_refusal,
)
from ._indexes import IndexOption, encode_index_request, parse_indexes
from ._inputs import (
    Rows,
    Values,
    collect_iterator,
    convert_initial_rows,
    convert_keys,
    convert_row_ids,
    has_python_values,
)
from ._requests import (
    Consistency,
    DatabaseBase,
    PrefetchPlan,
    SnapshotBase,
    TableBase,
    WriteMode,
    import_rows,
    parse_versions,
    prepare_connect,
    split_namespace,
)
from ._results import CommitResult, IndexInfo, PrefetchReport, TableDescription, VersionInfo
from ._threads import LANCE_POOL, compute_deferred_job_deadline, is_process_exiting

if TYPE_CHECKING:
    import lance

T = TypeVar("T")


@convert_input_errors
async def connect_async(
    url: str | Sequence[str] | None = None,
    api_key: str | None = None,
    *,
    ca_file: str | os.PathLike[str] | None = None,
    consistency: Consistency = "linearizable",
    read_timeout_s: float = 30,
    write_timeout_s: float = 60,
    zone: str | None = None,
) -> AsyncDatabase:
    call, credentials = prepare_connect(
        url, api_key, ca_file, consistency, (read_timeout_s, write_timeout_s), zone, is_asyncio=True
    )
    return AsyncDatabase(await run_call(call), credentials)


@convert_method_errors
class AsyncDatabase(DatabaseBase):
    async def create_table(
        self,
        name: str,
        data: Rows | pa.Schema = (),
        primary_key: str | None = None,
        *,
        schema: pa.Schema | None = None,
        retention_s: int | None = None,
    ) -> AsyncTable:
        with convert_initial_rows(data, schema) as source:
            rows = await source.encode_rows_async()
            call = self._client.create_table(name, rows, primary_key, retention_s)
            return AsyncTable(name, await run_call(call), self._credentials)

    async def open_table(self, name: str) -> AsyncTable:
        return AsyncTable(name, await run_call(self._client.open_table(name)), self._credentials)

    async def drop_table(self, name: str) -> None:
        await run_call(self._client.drop_table(name))

    async def undrop_table(self, name: str, *, table_id: int | None = None) -> None:
        await run_call(self._client.undrop_table(name, table_id))

    async def list_tables(self, namespace: str = "") -> list[str]:
        return await run_call(self._client.list_tables(split_namespace(namespace)))

    async def create_namespace(self, namespace: str) -> None:
        await run_call(self._client.create_namespace(split_namespace(namespace)))


@convert_method_errors
class AsyncTable(TableBase):
    async def append(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        return await self._write_rows(data, "append", None, transaction_id)

    async def upsert(
        self, data: Rows, base_version: int | None = None, *, transaction_id: str | None = None
    ) -> CommitResult:
        return await self._write_rows(data, "upsert", base_version, transaction_id)

    async def update(
        self, data: Rows, base_version: int | None = None, *, transaction_id: str | None = None
    ) -> CommitResult:
        return await self._write_rows(data, "update", base_version, transaction_id)

    async def _write_rows(
        self, data: Rows, mode: WriteMode, base_version: int | None, transaction_id: str | None
    ) -> CommitResult:
        def start_write(values: Rows, schema: pa.Schema) -> None:
            with suppress(PennonError):
                rows = self._open_rows(schema, values, mode, transaction_id).encode_rows()
                start_detached_call(self._prepare_write(rows, mode, base_version, transaction_id))

        def defer_write(source: RowSource, cached_schema: pa.Schema) -> bool:
            """Looks up the schema and starts the write on another thread, since this loop may stop.

            Returns false if the caller should send the rows as converted with `cached_schema`.
            """
            deadline = compute_deferred_job_deadline()
            if deadline is None:
                # The refusal of a map that was sent as a struct would be the outcome of each retry.
                return source.has_unknown_struct(cached_schema)
            try:
                # `deepcopy` does not copy the objects in a pandas frame.
                values = pickle.loads(pickle.dumps(data))
            except Exception:
                return False

            async def resume_write() -> None:
                schema = cached_schema
                lookup = asyncio.create_task(self._find_schema(transaction_id, cached_schema))
                while not lookup.done():
                    if time.monotonic() > deadline and is_process_exiting():
                        return
                    await asyncio.wait([lookup], timeout=1)
                with suppress(PennonError):
                    schema = lookup.result()
                start_write(values, schema)

            try:
                LANCE_POOL.submit_job(lambda: asyncio.run(resume_write()))
            except RuntimeError:
                return False
            return True

        async def write_rows(schema: pa.Schema) -> CommitResult:
            source = self._open_rows(schema, data, mode, transaction_id)
            # Without an id, a refusal is followed by another attempt, but not once it is cancelled.
            needs_lookup = source.depends_on_schema if transaction_id else source.has_unknown_struct
            if has_python_values(data) and needs_lookup(schema):
                try:
                    new_schema = await self._find_schema(transaction_id, schema)
                except asyncio.CancelledError:
                    # The commit is not cancelled.
                    if not (source.has_unknown_column(schema) and defer_write(source, schema)):
                        start_write(data, schema)
                    raise
                if not new_schema.equals(schema, check_metadata=True):
                    source = self._open_rows(new_schema, data, mode, transaction_id)
            with source:
                rows = await source.encode_rows_async()
                call = self._prepare_write(rows, mode, base_version, transaction_id)
                return CommitResult(*await run_call(call))

        if has_python_values(data):
            return await self._run_with_current_schema(write_rows, transaction_id)
        return await write_rows(self._get_cached_schema())

    async def _run_with_current_schema(
        self, operation: Callable[[pa.Schema], Awaitable[T]], transaction_id: str | None = None
    ) -> T:
        schema = self._get_cached_schema()
        try:
            return await operation(schema)
        except InvalidInputError as error:
            if error.kind != "InvalidInput":
                raise
            new_schema = await self._find_schema(transaction_id, schema)
            if new_schema.equals(schema, check_metadata=True):
                raise
            with keep_first_refusal(error):
                return await operation(new_schema)

    async def _find_schema(self, transaction_id: str | None, default: pa.Schema) -> pa.Schema:
        return pa.schema(await run_call(self._table.find_write_schema(transaction_id)) or default)

    async def delete(
        self,
        keys: Values | None = None,
        *,
        row_ids: Values | None = None,
        base_version: int | None = None,
        transaction_id: str | None = None,
    ) -> CommitResult:
        keys, row_ids = collect_iterator(keys), collect_iterator(row_ids)
        result = await self._run_with_current_schema(
            lambda schema: run_call(
                self._prepare_delete(schema, keys, row_ids, base_version, transaction_id)
            ),
            transaction_id,
        )
        return CommitResult(*result)

    async def commit(
        self, transaction: lance.Transaction, *, transaction_id: str | None = None
    ) -> int:
        if call := _lance.prepare_rebased_commit(self._table, transaction, transaction_id):
            return (await run_call(call))[0]
        description = await self.describe()
        return await LANCE_POOL.run_function(
            lambda: _lance.commit_transaction(
                self._table, description, self._credentials, transaction
            )
        )

    async def snapshot(self, version: int | None = None) -> AsyncSnapshot:
        return AsyncSnapshot(self, await run_call(self._prepare_snapshot(version)))

    async def take(
        self, row_ids: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        return import_rows(
            await run_call(self._table.fetch(convert_row_ids(row_ids), columns, with_row_id))
        )

    async def get(
        self, keys: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        keys = collect_iterator(keys)
        rows = await self._run_with_current_schema(
            lambda schema: run_call(self._prepare_get(schema, keys, columns, with_row_id))
        )
        return import_rows(rows)

    async def describe(self) -> TableDescription:
        return TableDescription(**json.loads(await run_call(self._table.describe(None))))

    async def list_versions(self, limit: int = 100, before: int | None = None) -> list[VersionInfo]:
        return parse_versions(await run_call(self._table.list_versions(before, limit)))

    async def create_index(
        self, column: str, index_type: str, *, name: str | None = None, **options: IndexOption
    ) -> str:
        request = encode_index_request(column, index_type, options)
        return str(json.loads(await run_call(self._table.create_index(name, request))))

    async def list_indexes(self) -> list[IndexInfo]:
        return parse_indexes(await run_call(self._table.list_indexes()))

    async def drop_index(self, name: str) -> None:
        await run_call(self._table.drop_index(name))

    def pause_compaction(self) -> AbstractAsyncContextManager[None]:
        return _hold_lease(self._table.pause_compaction())


@convert_method_errors
class AsyncSnapshot(SnapshotBase[AsyncTable]):
    async def take(
        self, row_ids: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        return import_rows(
            await run_call(self._snapshot.fetch(convert_row_ids(row_ids), columns, with_row_id))
        )

    async def get(
        self, keys: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        return import_rows(
            await run_call(
                self._snapshot.fetch(convert_keys(keys, self._key_field), columns, with_row_id)
            )
        )

    async def upsert(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        return await self._writer.upsert(data, self.version, transaction_id=transaction_id)

    async def update(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        return await self._writer.update(data, self.version, transaction_id=transaction_id)

    async def delete(
        self,
        keys: Values | None = None,
        *,
        row_ids: Values | None = None,
        transaction_id: str | None = None,
    ) -> CommitResult:
        call = self._writer._prepare_delete(
            self.schema, keys, row_ids, self.version, transaction_id
        )
        return CommitResult(*await run_call(call))

    async def prefetch(
        self,
        columns: Sequence[str] | None = None,
        *,
        fragment_ids: Sequence[int] | None = None,
        row_ids: Values | None = None,
        index: str | None = None,
        timeout_s: float = 600,
    ) -> PrefetchReport:
        plan = PrefetchPlan(
            columns=columns, fragment_ids=fragment_ids, row_ids=row_ids, index=index
        )
        return PrefetchReport(**json.loads(await run_call(self._prepare_prefetch(plan, timeout_s))))

    async def describe(self) -> TableDescription:
        return TableDescription(**json.loads(await run_call(self._table.describe(self.version))))

    async def to_lance(self) -> lance.LanceDataset:
        description = await self.describe()
        return await LANCE_POOL.run_function(
            lambda: _lance.open_dataset(self._table, description, self._credentials)
        )

    def retain_version(self) -> AbstractAsyncContextManager[None]:
        return _hold_lease(self._snapshot.retain_version())


@asynccontextmanager
async def _hold_lease(acquisition: _native.Call[_native.Lease]) -> AsyncIterator[None]:
    lease = await run_call(acquisition)
    try:
        yield
    finally:
        # The lease expires by itself, so a failure must not hide the outcome of the block.
        with suppress(PennonError):
            await run_call(lease.release())
