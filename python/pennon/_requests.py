"""Builds the native calls that the synchronous and the asyncio API share."""

from __future__ import annotations

import json
import operator
import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from numbers import Integral
from pathlib import Path
from typing import Generic, Literal, TypedDict, TypeVar

import pyarrow as pa

from . import _native
from ._encoding import RowSource
from ._errors import InvalidInputError
from ._inputs import Rows, Values, convert_keys, convert_row_ids, convert_rows, find_key_field
from ._lance_session import SharedSession
from ._results import VersionInfo

DELIMITER = "$"
Consistency = Literal["linearizable", "session"]
WriteMode = Literal["append", "upsert", "update", "increment"]


class PrefetchPlan(TypedDict):
    columns: Sequence[str] | None
    fragment_ids: Sequence[int] | None
    row_ids: Values | None
    index: str | None


@dataclass(frozen=True)
class Credentials:
    api_key: str = field(repr=False)
    ca_file: str | None
    is_asyncio: bool
    lance_session: SharedSession = field(default_factory=SharedSession, repr=False, compare=False)


def prepare_connect(
    url: str | Sequence[str] | None,
    api_key: str | None,
    ca_file: str | os.PathLike[str] | None,
    consistency: Consistency,
    timeouts_s: tuple[float, float],
    zone: str | None,
    is_asyncio: bool,
) -> tuple[_native.Call[_native.Client], Credentials]:
    url = _get_setting(None, "url") if url is None else url
    urls = url.split(",") if isinstance(url, str) else list(url)
    ca_file = ca_file or os.environ.get("PENNON_CA_FILE")
    # Lance reads the file again later, possibly from another working directory.
    ca_path = str(Path(ca_file).absolute()) if ca_file else None
    credentials = Credentials(_get_setting(api_key, "api_key"), ca_path, is_asyncio)
    if consistency not in ("linearizable", "session"):
        raise InvalidInputError(f"consistency must be linearizable or session, not {consistency!r}")
    zone = os.environ.get("PENNON_ZONE") or None if zone is None else zone
    is_session = consistency == "session"
    call = _native.connect(
        urls, credentials.api_key, credentials.ca_file, is_session, timeouts_s, zone, is_asyncio
    )
    return call, credentials


def _get_setting(value: str | None, name: str) -> str:
    variable_name = f"PENNON_{name.upper()}"
    if value is None and variable_name not in os.environ:
        raise InvalidInputError(f"pass {name}, or set {variable_name}")
    return os.environ[variable_name] if value is None else value


def split_namespace(namespace: str) -> list[str]:
    return namespace.split(DELIMITER) if namespace else []


def parse_versions(text: str) -> list[VersionInfo]:
    return [VersionInfo(**version) for version in json.loads(text)]


def _check_unsigned(value: int | None, name: str) -> int | None:
    if value is None:
        return None
    if isinstance(value, bool) or not isinstance(value, Integral):
        raise InvalidInputError(f"{name} must be an integer, not {type(value).__name__}")
    if not 0 <= value < 2**64:
        raise InvalidInputError(f"{name} {value} is out of range")
    return value


class DatabaseBase:
    def __init__(self, client: _native.Client, credentials: Credentials) -> None:
        self._client = client
        self._credentials = credentials

    def create_transaction_id(self) -> str:
        """An id for one write. Repeating the write with it within 120 s commits only once."""
        return self._client.create_transaction_id()


class TableBase:
    def __init__(self, name: str, table: _native.Table, credentials: Credentials) -> None:
        self.name = name
        self._table = table
        self._credentials = credentials

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.name!r})"

    def _get_cached_schema(self) -> pa.Schema:
        return pa.schema(self._table.get_cached_schema() or [])

    def _prepare_get(
        self, schema: pa.Schema, keys: Values, columns: Sequence[str] | None, with_row_id: bool
    ) -> _native.Call[pa.Table]:
        return self._table.fetch(convert_keys(keys, find_key_field(schema)), columns, with_row_id)

    def _prepare_snapshot(self, version: int | None) -> _native.Call[_native.Snapshot]:
        return self._table.open_snapshot(_check_unsigned(version, "version"))

    def _open_rows(
        self, schema: pa.Schema, data: Rows, mode: WriteMode, transaction_id: str | None
    ) -> RowSource:
        rows = convert_rows(data, schema, keeps_omitted=mode != "append")
        return RowSource(data, rows, transaction_id=transaction_id)

    def _prepare_write(
        self,
        rows: _native.EncodedRows,
        mode: WriteMode,
        base_version: int | None,
        transaction_id: str | None,
    ) -> _native.Call[tuple[int, list[int]]]:
        base_version = _check_unsigned(base_version, "base_version")
        return self._table.write_rows(rows, mode, base_version, transaction_id)

    def _prepare_delete(
        self,
        schema: pa.Schema,
        keys: Values | None,
        row_ids: Values | None,
        where: str | None,
        base_version: int | None,
        transaction_id: str | None,
    ) -> _native.Call[tuple[int, list[int]]]:
        base_version = _check_unsigned(base_version, "base_version")
        if keys is not None and row_ids is None and where is None:
            native_keys = convert_keys(keys, find_key_field(schema))
            return self._table.delete(native_keys, base_version, transaction_id)
        if row_ids is not None and keys is None and where is None:
            return self._table.delete(convert_row_ids(row_ids), base_version, transaction_id)
        if where is not None and keys is None and row_ids is None:
            return self._table.delete_where(where, base_version, transaction_id)
        raise InvalidInputError("pass exactly one of keys, row_ids and where")

    def _prepare_ttl(self, column: str | None, ttl_s: int | None) -> _native.Call[str]:
        if isinstance(ttl_s, float) and ttl_s.is_integer():
            ttl_s = int(ttl_s)
        ttl_s = _check_unsigned(ttl_s, "ttl_s")
        if (column is None) != (ttl_s is None):
            raise InvalidInputError("pass both column and ttl_s, or None to end the expiry of rows")
        return self._table.set_ttl(None if column is None or ttl_s is None else (column, ttl_s))


TableType = TypeVar("TableType", bound=TableBase)


class SnapshotBase(Generic[TableType]):
    def __init__(self, table: TableType, snapshot: _native.Snapshot) -> None:
        self.version = snapshot.get_version()
        self._writer = table
        self._table = table._table
        self._credentials = table._credentials
        self._snapshot = snapshot
        self._schema_and_key: tuple[pa.Schema, pa.Field | None] | None = None

    def __repr__(self) -> str:
        return f"{type(self).__name__}(version={self.version})"

    @property
    def schema(self) -> pa.Schema:
        return self._import_schema()[0]

    @property
    def _key_field(self) -> pa.Field | None:
        return self._import_schema()[1]

    def _import_schema(self) -> tuple[pa.Schema, pa.Field | None]:
        # Up to Python 3.11, `cached_property` has a lock that a fork can copy while it is held.
        if self._schema_and_key is None:
            schema = pa.schema(self._snapshot.get_schema())
            self._schema_and_key = schema, find_key_field(schema)
        return self._schema_and_key

    def _prepare_prefetch(self, plan: PrefetchPlan, timeout_s: float) -> _native.Call[str]:
        row_ids = None if plan["row_ids"] is None else convert_row_ids(plan["row_ids"])
        return self._snapshot.prefetch(
            json.dumps({**plan, "row_ids": row_ids}, default=operator.index), timeout_s
        )
