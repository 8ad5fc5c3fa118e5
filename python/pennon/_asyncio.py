"""The asyncio API, whose methods also implement the synchronous one.

On a synchronous connection, awaiting a native call blocks the thread, so no coroutine is suspended.
Only under `is_asyncio` may a method await anything else.

Cancelling a write does not cancel its commit, once its rows have been copied.
"""

from __future__ import annotations

import asyncio
import json
import os
import pickle
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager, suppress
from typing import TYPE_CHECKING, TypeVar

import pyarrow as pa

from . import _lance, _native
from ._dispatcher import start_detached_call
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
    encode_schema,
    has_python_values,
)
from ._requests import (
    Consistency,
    Credentials,
    DatabaseBase,
    PrefetchPlan,
    SnapshotBase,
    TableBase,
    WriteMode,
    parse_versions,
    prepare_connect,
    split_namespace,
)
from ._results import (
    CommitResult,
    IndexInfo,
    PrefetchReport,
    PurgeReport,
    TableDescription,
    VersionInfo,
)
from ._search import build_search_query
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
    """As `connect`, for asyncio."""
    call, credentials = prepare_connect(
        url, api_key, ca_file, consistency, (read_timeout_s, write_timeout_s), zone, is_asyncio=True
    )
    return AsyncDatabase(await call, credentials)


@convert_method_errors
class AsyncDatabase(DatabaseBase):
    """A cluster. A table in a namespace is named `namespace$table`."""

    async def create_table(
        self,
        name: str,
        data: Rows | pa.Schema = (),
        primary_key: str | None = None,
        *,
        schema: pa.Schema | None = None,
        retention_s: int | None = None,
    ) -> AsyncTable:
        """Commits `data`, which may be only a schema, as version 1.

        Without `schema`, the types of dicts and pandas columns are inferred, and float lists named
        `vector` become fixed-size lists of float32.
        """
        with convert_initial_rows(data, schema) as source:
            rows = await source.copy_rows(self._credentials.is_asyncio)
            call = self._client.create_table(name, rows, primary_key, retention_s)
            return AsyncTable(name, await call, self._credentials)

    async def open_table(self, name: str) -> AsyncTable:
        return AsyncTable(name, await self._client.open_table(name), self._credentials)

    async def register_table(
        self, name: str, location: str, primary_key: str | None = None
    ) -> AsyncTable:
        """Adopts the Lance table at `location`, a key prefix or URI in the cluster's bucket.

        It rewrites no data file. `primary_key` declares a column whose values are distinct.
        """
        table = await self._client.register_table(name, location, primary_key)
        return AsyncTable(name, table, self._credentials)

    async def drop_table(self, name: str) -> None:
        await self._client.drop_table(name)

    async def undrop_table(self, name: str, *, table_id: int | None = None) -> None:
        """Brings back the last table that was dropped as `name`, or the one with `table_id`."""
        await self._client.undrop_table(name, table_id)

    async def list_tables(self, namespace: str = "") -> list[str]:
        """The names of the readable tables in and below `namespace`."""
        return await self._client.list_tables(split_namespace(namespace))

    async def create_namespace(self, namespace: str) -> None:
        await self._client.create_namespace(split_namespace(namespace))


@convert_method_errors
class AsyncTable(TableBase):
    """One table, even if its name is later dropped and created again."""

    async def append(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        """An omitted column is null. Raises `DuplicateKeyError` if one of the keys is live."""
        return await self._write_rows(data, "append", None, transaction_id)

    async def upsert(
        self, data: Rows, base_version: int | None = None, *, transaction_id: str | None = None
    ) -> CommitResult:
        """A column that a row omits keeps its value, and is null in a new row.

        The last writer wins. To write values that derive from a read, use `Snapshot.upsert`.
        Raises `ConflictError` if a commit after `base_version` wrote one of the keys.
        """
        return await self._write_rows(data, "upsert", base_version, transaction_id)

    async def update(
        self, data: Rows, base_version: int | None = None, *, transaction_id: str | None = None
    ) -> CommitResult:
        """Sets the given columns of the rows with these keys. An absent key is skipped."""
        return await self._write_rows(data, "update", base_version, transaction_id)

    async def increment(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        """Adds the given numbers to the columns of the rows with these keys, with no conflict.

        A stored null counts as 0. An absent key is skipped, and so is an amount of `None`.
        """
        return await self._write_rows(data, "increment", None, transaction_id)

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
            # A refusal would be the outcome of the id, so the schema must be right at once. Without
            # an id, a refusal is followed by another attempt, but not once it is cancelled.
            needs_lookup = source.depends_on_schema if transaction_id else source.has_unknown_struct
            is_final = transaction_id or self._credentials.is_asyncio
            if is_final and has_python_values(data) and needs_lookup(schema):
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
                rows = await source.copy_rows(self._credentials.is_asyncio)
                call = self._prepare_write(rows, mode, base_version, transaction_id)
                return CommitResult(*await call)

        if has_python_values(data):
            return await self._run_with_current_schema(write_rows, transaction_id)
        return await write_rows(self._get_cached_schema())

    async def _run_with_current_schema(
        self, operation: Callable[[pa.Schema], Awaitable[T]], transaction_id: str | None = None
    ) -> T:
        """Repeats an operation whose input was refused after a conversion with a stale schema."""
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
        """The schema with which `transaction_id` has landed, or else the latest."""
        return pa.schema(await self._table.find_write_schema(transaction_id) or default)

    async def delete(
        self,
        keys: Values | None = None,
        *,
        row_ids: Values | None = None,
        where: str | None = None,
        base_version: int | None = None,
        transaction_id: str | None = None,
    ) -> CommitResult:
        """Deletes rows by key, by row id, or by a SQL condition as in `search`, in one version.

        Raises `ConflictError` if a commit after `base_version` wrote one of the rows.
        """
        keys, row_ids = collect_iterator(keys), collect_iterator(row_ids)
        result = await self._run_with_current_schema(
            lambda schema: self._prepare_delete(
                schema, keys, row_ids, where, base_version, transaction_id
            ),
            transaction_id,
        )
        return CommitResult(*result)

    async def set_ttl(self, column: str | None, ttl_s: int | None = None) -> None:
        """Has each row deleted `ttl_s` after the time in `column`. `set_ttl(None)` ends that.

        `column` holds timestamps, dates or Unix seconds. A timestamp without a zone is in UTC. A
        row whose time is null stays.
        """
        await self._prepare_ttl(column, ttl_s)

    async def purge(self) -> PurgeReport:
        """Erases the rows that were deleted or overwritten before the call from the store and from
        every running node, and gives up all earlier versions. It needs the admin permission.

        It fails while the table has a tag or a lease. After an error, call it again.
        """
        report = json.loads(await self._table.purge())
        first_version, last_version = report["expired_versions"] or (1, 0)
        return PurgeReport(
            report["first_retained_version"],
            range(first_version, last_version + 1),
            report["down_node_ids"],
        )

    async def add_columns(
        self, schema: pa.Schema | pa.Field, *, transaction_id: str | None = None
    ) -> CommitResult:
        """Adds nullable columns, whose values are null. Other writers need not know them."""
        result = await self._table.add_columns(encode_schema(schema), transaction_id)
        with suppress(PennonError):
            await self._prepare_snapshot(result[0])  # Caches the new schema.
        return CommitResult(*result)

    async def commit(
        self, transaction: lance.Transaction, *, transaction_id: str | None = None
    ) -> int:
        """Commits uncommitted pylance work, which the server rebases. Returns the new version."""
        if call := _lance.prepare_rebased_commit(self._table, transaction, transaction_id):
            return (await call)[0]
        description = await self.describe()
        return await _run_lance_function(
            self._credentials,
            lambda: _lance.commit_transaction(
                self._table, description, self._credentials, transaction
            ),
        )

    async def snapshot(self, version: int | None = None) -> AsyncSnapshot:
        """Pins `version`, or the latest version."""
        return AsyncSnapshot(self, await self._prepare_snapshot(version))

    async def search(
        self,
        vector: Values,
        k: int = 10,
        column: str | None = None,
        columns: Sequence[str] | None = None,
        where: str | None = None,
        metric: str | None = None,
        nprobes: int | None = None,
        *,
        exact: bool = False,
    ) -> pa.Table:
        """As `Snapshot.search` at the latest version, in one request."""
        query = build_search_query(vector, k, column, columns, where, metric, nprobes, exact)
        return await _native.search_table(self._table, query)

    async def take(
        self, row_ids: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """As `Snapshot.take` at the latest version, in one request."""
        return await self._table.fetch(convert_row_ids(row_ids), columns, with_row_id)

    async def get(
        self, keys: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """As `Snapshot.get` at the latest version, in one request."""
        if call := self._table.fetch_plain_keys(keys, columns, with_row_id):
            try:
                return await call
            except InvalidInputError:
                pass  # The cached key type may be stale.
        keys = collect_iterator(keys)
        return await self._run_with_current_schema(
            lambda schema: self._prepare_get(schema, keys, columns, with_row_id)
        )

    async def describe(self) -> TableDescription:
        return TableDescription(**json.loads(await self._table.describe(None)))

    async def list_versions(self, limit: int = 100, before: int | None = None) -> list[VersionInfo]:
        """The retained versions below `before`, the newest first."""
        return parse_versions(await self._table.list_versions(before, limit))

    async def create_index(
        self, /, column: str, index_type: str, *, name: str | None = None, **options: IndexOption
    ) -> str:
        """Has the indexer build an index, and returns its name without waiting for the build.

        It replaces an index of that name. `options`, such as `metric`, have pylance's names.
        """
        request = encode_index_request(column, index_type, options)
        return str(json.loads(await self._table.create_index(name, request)))

    async def list_indexes(self) -> list[IndexInfo]:
        return parse_indexes(await self._table.list_indexes())

    async def drop_index(self, name: str) -> None:
        await self._table.drop_index(name)

    def pause_compaction(self) -> AbstractAsyncContextManager[None]:
        """Suspends compaction and indexing, which would conflict with a long pylance operation."""
        return _LeaseHolder(self._table.pause_compaction())


@convert_method_errors
class AsyncSnapshot(SnapshotBase[AsyncTable]):
    """A table at one `version`, with its `schema`.

    Its writes commit to the table, and leave the snapshot unchanged. They raise `ConflictError` if
    a commit after `version` wrote one of their rows or keys.
    """

    async def search(
        self,
        vector: Values,
        k: int = 10,
        column: str | None = None,
        columns: Sequence[str] | None = None,
        where: str | None = None,
        metric: str | None = None,
        nprobes: int | None = None,
        *,
        exact: bool = False,
    ) -> pa.Table:
        """The `k` rows nearest to `vector`, nearest first, with `_rowid` and `_distance`.

        `where` is a SQL condition, which is applied before the top k. `metric` is "l2", "cosine"
        or "dot", by default that of the column's index, or else "l2". With an IVF_FLAT or IVF_SQ
        index, `nprobes` partitions are scanned. With none, or with `exact`, all rows are compared.
        """
        query = build_search_query(vector, k, column, columns, where, metric, nprobes, exact)
        return await _native.search_snapshot(self._snapshot, query)

    async def take(
        self, row_ids: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """The rows with these Lance `_rowid`s, in request order. Absent ones are left out."""
        return await self._snapshot.fetch(convert_row_ids(row_ids), columns, with_row_id)

    async def get(
        self, keys: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """The rows with these primary keys, in request order. Absent ones are left out."""
        if call := self._snapshot.fetch_plain_keys(keys, columns, with_row_id):
            return await call
        return await self._snapshot.fetch(convert_keys(keys, self._key_field), columns, with_row_id)

    async def upsert(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        """As `Table.upsert`, with this version as the base version."""
        return await self._writer.upsert(data, self.version, transaction_id=transaction_id)

    async def update(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        """As `Table.update`, with this version as the base version."""
        return await self._writer.update(data, self.version, transaction_id=transaction_id)

    async def delete(
        self,
        keys: Values | None = None,
        *,
        row_ids: Values | None = None,
        where: str | None = None,
        transaction_id: str | None = None,
    ) -> CommitResult:
        """As `Table.delete`, with this version as the base version."""
        call = self._writer._prepare_delete(
            self.schema, keys, row_ids, where, self.version, transaction_id
        )
        return CommitResult(*await call)

    async def prefetch(
        self,
        columns: Sequence[str] | None = None,
        *,
        fragment_ids: Sequence[int] | None = None,
        row_ids: Values | None = None,
        index: str | None = None,
        timeout_s: float = 600,
    ) -> PrefetchReport:
        """Loads what a query will read into the cache. After `timeout_s`, reports the progress."""
        plan = PrefetchPlan(
            columns=columns, fragment_ids=fragment_ids, row_ids=row_ids, index=index
        )
        return PrefetchReport(**json.loads(await self._prepare_prefetch(plan, timeout_s)))

    async def describe(self) -> TableDescription:
        return TableDescription(**json.loads(await self._table.describe(self.version)))

    async def to_lance(self) -> lance.LanceDataset:
        """This version as a pylance dataset that reads and commits through Pennon."""
        description = await self.describe()
        return await _run_lance_function(
            self._credentials,
            lambda: _lance.open_dataset(self._table, description, self._credentials),
        )

    def retain_version(self) -> AbstractAsyncContextManager[None]:
        """Keeps this version readable beyond the table's retention."""
        return _LeaseHolder(self._snapshot.retain_version())


async def _run_lance_function(credentials: Credentials, function: Callable[[], T]) -> T:
    return await LANCE_POOL.run_function(function) if credentials.is_asyncio else function()


class _LeaseHolder(AbstractAsyncContextManager[None]):
    def __init__(self, acquisition: _native.Call[_native.Lease]) -> None:
        self._acquisition = acquisition

    async def __aenter__(self) -> None:
        self._lease = await self._acquisition

    async def __aexit__(self, *_: object) -> None:
        # The lease expires by itself, so a failure must not hide the outcome of the block.
        with suppress(PennonError):
            await self._lease.release()
