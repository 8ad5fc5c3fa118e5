"""The synchronous API. Every object may be shared between threads."""

from __future__ import annotations

import json
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from typing import TYPE_CHECKING, TypeVar

import pyarrow as pa

from . import _lance, _native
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

if TYPE_CHECKING:
    import lance

T = TypeVar("T")


@convert_input_errors
def connect(
    url: str | Sequence[str] | None = None,
    api_key: str | None = None,
    *,
    ca_file: str | os.PathLike[str] | None = None,
    consistency: Consistency = "linearizable",
    read_timeout_s: float = 30,
    write_timeout_s: float = 60,
    zone: str | None = None,
) -> Database:
    """Connects through the URL of any cache node, or through any one of several.

    `url`, `api_key` and `ca_file` default to `PENNON_URL`, `PENNON_API_KEY` and `PENNON_CA_FILE`.
    With `consistency="session"`, a read of the latest version saves a round trip to the catalog,
    and may miss other clients' commits of about the last 50 ms. Fetches prefer the cache nodes in
    `zone`, which defaults to `PENNON_ZONE`.
    """
    call, credentials = prepare_connect(
        url,
        api_key,
        ca_file,
        consistency,
        (read_timeout_s, write_timeout_s),
        zone,
        is_asyncio=False,
    )
    return Database(call.wait(), credentials)


@convert_method_errors
class Database(DatabaseBase):
    """A cluster. A table in a namespace is named `namespace$table`."""

    def create_table(
        self,
        name: str,
        data: Rows | pa.Schema = (),
        primary_key: str | None = None,
        *,
        schema: pa.Schema | None = None,
        retention_s: int | None = None,
    ) -> Table:
        """Commits `data`, which may be only a schema, as version 1.

        Without `schema`, the types of dicts and pandas columns are inferred, and float lists named
        `vector` become fixed-size lists of float32.
        """
        with convert_initial_rows(data, schema) as source:
            call = self._client.create_table(name, source.encode_rows(), primary_key, retention_s)
            return Table(name, call.wait(), self._credentials)

    def open_table(self, name: str) -> Table:
        return Table(name, self._client.open_table(name).wait(), self._credentials)

    def drop_table(self, name: str) -> None:
        self._client.drop_table(name).wait()

    def undrop_table(self, name: str, *, table_id: int | None = None) -> None:
        """Brings back the last table that was dropped as `name`, or the one with `table_id`."""
        self._client.undrop_table(name, table_id).wait()

    def list_tables(self, namespace: str = "") -> list[str]:
        """The names of the readable tables in and below `namespace`."""
        return self._client.list_tables(split_namespace(namespace)).wait()

    def create_namespace(self, namespace: str) -> None:
        self._client.create_namespace(split_namespace(namespace)).wait()


@convert_method_errors
class Table(TableBase):
    """One table, even if its name is later dropped and created again."""

    def append(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        """An omitted column is null. Raises `DuplicateKeyError` if one of the keys is live."""
        return self._write_rows(data, "append", None, transaction_id)

    def upsert(
        self, data: Rows, base_version: int | None = None, *, transaction_id: str | None = None
    ) -> CommitResult:
        """A column that a row omits keeps its value, and is null in a new row.

        The last writer wins. To write values that derive from a read, use `Snapshot.upsert`.
        Raises `ConflictError` if a commit after `base_version` wrote one of the keys.
        """
        return self._write_rows(data, "upsert", base_version, transaction_id)

    def update(
        self, data: Rows, base_version: int | None = None, *, transaction_id: str | None = None
    ) -> CommitResult:
        """Sets the given columns of the rows with these keys. An absent key is skipped."""
        return self._write_rows(data, "update", base_version, transaction_id)

    def _write_rows(
        self, data: Rows, mode: WriteMode, base_version: int | None, transaction_id: str | None
    ) -> CommitResult:
        def write_rows(schema: pa.Schema) -> CommitResult:
            source = self._open_rows(schema, data, mode, transaction_id)
            # A refusal would be the outcome of the id, so the schema must be right at once.
            if transaction_id and has_python_values(data) and source.depends_on_schema(schema):
                new_schema = self._find_schema(transaction_id, schema)
                if not new_schema.equals(schema, check_metadata=True):
                    source = self._open_rows(new_schema, data, mode, transaction_id)
            with source:
                rows = source.encode_rows()
                call = self._prepare_write(rows, mode, base_version, transaction_id)
                return CommitResult(*call.wait())

        if has_python_values(data):
            return self._run_with_current_schema(write_rows, transaction_id)
        return write_rows(self._get_cached_schema())

    def _run_with_current_schema(
        self, operation: Callable[[pa.Schema], T], transaction_id: str | None = None
    ) -> T:
        """Repeats an operation whose input was refused after a conversion with a stale schema."""
        schema = self._get_cached_schema()
        try:
            return operation(schema)
        except InvalidInputError as error:
            if error.kind != "InvalidInput":
                raise
            new_schema = self._find_schema(transaction_id, schema)
            if new_schema.equals(schema, check_metadata=True):
                raise
            with keep_first_refusal(error):
                return operation(new_schema)

    def _find_schema(self, transaction_id: str | None, default: pa.Schema) -> pa.Schema:
        """The schema with which `transaction_id` has landed, or else the latest."""
        return pa.schema(self._table.find_write_schema(transaction_id).wait() or default)

    def delete(
        self,
        keys: Values | None = None,
        *,
        row_ids: Values | None = None,
        base_version: int | None = None,
        transaction_id: str | None = None,
    ) -> CommitResult:
        """Raises `ConflictError` if a commit after `base_version` wrote one of the rows."""
        keys, row_ids = collect_iterator(keys), collect_iterator(row_ids)
        result = self._run_with_current_schema(
            lambda schema: self._prepare_delete(
                schema, keys, row_ids, base_version, transaction_id
            ).wait(),
            transaction_id,
        )
        return CommitResult(*result)

    def commit(self, transaction: lance.Transaction, *, transaction_id: str | None = None) -> int:
        """Commits uncommitted pylance work, which the server rebases. Returns the new version."""
        if call := _lance.prepare_rebased_commit(self._table, transaction, transaction_id):
            return call.wait()[0]
        return _lance.commit_transaction(
            self._table, self.describe(), self._credentials, transaction
        )

    def snapshot(self, version: int | None = None) -> Snapshot:
        """Pins `version`, or the latest version."""
        return Snapshot(self, self._prepare_snapshot(version).wait())

    def take(
        self, row_ids: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """As `Snapshot.take` at the latest version, in one request."""
        return import_rows(self._table.fetch(convert_row_ids(row_ids), columns, with_row_id).wait())

    def get(
        self, keys: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """As `Snapshot.get` at the latest version, in one request."""
        keys = collect_iterator(keys)
        rows = self._run_with_current_schema(
            lambda schema: self._prepare_get(schema, keys, columns, with_row_id).wait()
        )
        return import_rows(rows)

    def describe(self) -> TableDescription:
        return TableDescription(**json.loads(self._table.describe(None).wait()))

    def list_versions(self, limit: int = 100, before: int | None = None) -> list[VersionInfo]:
        """The retained versions below `before`, the newest first."""
        return parse_versions(self._table.list_versions(before, limit).wait())

    def create_index(
        self, column: str, index_type: str, *, name: str | None = None, **options: IndexOption
    ) -> str:
        """Has the indexer build an index, and returns its name without waiting for the build.

        It replaces an index of that name. `options`, such as `metric`, have pylance's names.
        """
        request = encode_index_request(column, index_type, options)
        return str(json.loads(self._table.create_index(name, request).wait()))

    def list_indexes(self) -> list[IndexInfo]:
        return parse_indexes(self._table.list_indexes().wait())

    def drop_index(self, name: str) -> None:
        self._table.drop_index(name).wait()

    def pause_compaction(self) -> AbstractContextManager[None]:
        """Suspends compaction and indexing, which would conflict with a long pylance operation."""
        return _hold_lease(self._table.pause_compaction())


@convert_method_errors
class Snapshot(SnapshotBase[Table]):
    """A table at one `version`, with its `schema`.

    Its writes commit to the table, and leave the snapshot unchanged. They raise `ConflictError` if
    a commit after `version` wrote one of their rows or keys.
    """

    def take(
        self, row_ids: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """The rows with these Lance `_rowid`s, in request order. Absent ones are left out."""
        return import_rows(
            self._snapshot.fetch(convert_row_ids(row_ids), columns, with_row_id).wait()
        )

    def get(
        self, keys: Values, columns: Sequence[str] | None = None, *, with_row_id: bool = False
    ) -> pa.Table:
        """The rows with these primary keys, in request order. Absent ones are left out."""
        return import_rows(
            self._snapshot.fetch(convert_keys(keys, self._key_field), columns, with_row_id).wait()
        )

    def upsert(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        """As `Table.upsert`, with this version as the base version."""
        return self._writer.upsert(data, self.version, transaction_id=transaction_id)

    def update(self, data: Rows, *, transaction_id: str | None = None) -> CommitResult:
        """As `Table.update`, with this version as the base version."""
        return self._writer.update(data, self.version, transaction_id=transaction_id)

    def delete(
        self,
        keys: Values | None = None,
        *,
        row_ids: Values | None = None,
        transaction_id: str | None = None,
    ) -> CommitResult:
        """As `Table.delete`, with this version as the base version."""
        call = self._writer._prepare_delete(
            self.schema, keys, row_ids, self.version, transaction_id
        )
        return CommitResult(*call.wait())

    def prefetch(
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
        return PrefetchReport(**json.loads(self._prepare_prefetch(plan, timeout_s).wait()))

    def describe(self) -> TableDescription:
        return TableDescription(**json.loads(self._table.describe(self.version).wait()))

    def to_lance(self) -> lance.LanceDataset:
        """This version as a pylance dataset that reads and commits through Pennon."""
        return _lance.open_dataset(self._table, self.describe(), self._credentials)

    def retain_version(self) -> AbstractContextManager[None]:
        """Keeps this version readable beyond the table's retention."""
        return _hold_lease(self._snapshot.retain_version())


@contextmanager
def _hold_lease(acquisition: _native.Call[_native.Lease]) -> Iterator[None]:
    lease = acquisition.wait()
    try:
        yield
    finally:
        # The lease expires by itself, so a failure must not hide the outcome of the block.
        with suppress(PennonError):
            lease.release().wait()
