"""The synchronous API. Every object may be shared between threads.

Each method runs its namesake of the asyncio API, which a synchronous connection never suspends.
"""

from __future__ import annotations

import functools
import inspect
import os
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import AbstractAsyncContextManager, AbstractContextManager, contextmanager
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

import pyarrow as pa

from ._asyncio import AsyncDatabase, AsyncSnapshot, AsyncTable
from ._errors import convert_input_errors, raise_if_input_error
from ._requests import Consistency, prepare_connect

Delegate = TypeVar("Delegate")
Function = TypeVar("Function", bound=Callable[..., Any])
Parameters = ParamSpec("Parameters")
T = TypeVar("T")
U = TypeVar("U")

_SUSPENSION_MESSAGE = "a coroutine of a synchronous connection was suspended"


def _run_coroutine(coroutine: Awaitable[T]) -> T:
    try:
        next(coroutine.__await__())
    except StopIteration as stop:
        return stop.value  # type: ignore[no-any-return]
    raise AssertionError(_SUSPENSION_MESSAGE)


def _copy_metadata(function: Function, method: Callable[..., Any]) -> Function:
    functools.update_wrapper(function, method)
    function.__module__, function.__qualname__ = __name__, method.__qualname__.removeprefix("Async")
    return function


def _derive_method(
    method: Callable[Concatenate[Any, Parameters], T], convert_result: Callable[[T], U]
) -> Callable[Concatenate[Any, Parameters], U]:
    def call(self: Any, /, *arguments: Parameters.args, **options: Parameters.kwargs) -> U:
        return convert_result(method(self._delegate, *arguments, **options))

    return _copy_metadata(call, method)


def _derive_blocking_method(
    method: Callable[Concatenate[Any, Parameters], Awaitable[T]],
) -> Callable[Concatenate[Any, Parameters], T]:
    """Does the work of `convert_input_errors` itself, which saves a fetch three calls."""
    function = inspect.unwrap(method)

    def call(self: Any, /, *arguments: Parameters.args, **options: Parameters.kwargs) -> T:
        try:
            function(self._delegate, *arguments, **options).send(None)
        except StopIteration as stop:
            return stop.value  # type: ignore[no-any-return]
        except Exception as error:
            raise_if_input_error(function, error)
            raise
        raise AssertionError(_SUSPENSION_MESSAGE)

    return _copy_metadata(call, method)


def _derive_opening_method(
    method: Callable[Concatenate[Any, Parameters], Awaitable[T]], result_class: Callable[[T], U]
) -> Callable[Concatenate[Any, Parameters], U]:
    return _derive_method(method, lambda coroutine: result_class(_run_coroutine(coroutine)))


def _hold_lease(holder: AbstractAsyncContextManager[None]) -> AbstractContextManager[None]:
    @contextmanager
    def hold_lease() -> Iterator[None]:
        _run_coroutine(holder.__aenter__())
        try:
            yield
        finally:
            _run_coroutine(holder.__aexit__(None, None, None))

    return hold_lease()


class _Wrapper(Generic[Delegate]):
    def __init__(self, delegate: Delegate) -> None:
        self._delegate = delegate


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
    return Database(AsyncDatabase(call.wait(), credentials))


class Snapshot(_Wrapper[AsyncSnapshot]):
    __doc__ = AsyncSnapshot.__doc__

    def __init__(self, delegate: AsyncSnapshot) -> None:
        super().__init__(delegate)
        self.version = delegate.version

    def __repr__(self) -> str:
        return f"Snapshot(version={self.version})"

    @property
    def schema(self) -> pa.Schema:
        return self._delegate.schema

    search = _derive_blocking_method(AsyncSnapshot.search)
    take = _derive_blocking_method(AsyncSnapshot.take)
    get = _derive_blocking_method(AsyncSnapshot.get)
    upsert = _derive_blocking_method(AsyncSnapshot.upsert)
    update = _derive_blocking_method(AsyncSnapshot.update)
    delete = _derive_blocking_method(AsyncSnapshot.delete)
    prefetch = _derive_blocking_method(AsyncSnapshot.prefetch)
    describe = _derive_blocking_method(AsyncSnapshot.describe)
    to_lance = _derive_blocking_method(AsyncSnapshot.to_lance)
    retain_version = _derive_method(AsyncSnapshot.retain_version, _hold_lease)


class Table(_Wrapper[AsyncTable]):
    __doc__ = AsyncTable.__doc__

    def __init__(self, delegate: AsyncTable) -> None:
        super().__init__(delegate)
        self.name = delegate.name

    def __repr__(self) -> str:
        return f"Table({self.name!r})"

    append = _derive_blocking_method(AsyncTable.append)
    upsert = _derive_blocking_method(AsyncTable.upsert)
    update = _derive_blocking_method(AsyncTable.update)
    increment = _derive_blocking_method(AsyncTable.increment)
    delete = _derive_blocking_method(AsyncTable.delete)
    purge = _derive_blocking_method(AsyncTable.purge)
    set_ttl = _derive_blocking_method(AsyncTable.set_ttl)
    add_columns = _derive_blocking_method(AsyncTable.add_columns)
    commit = _derive_blocking_method(AsyncTable.commit)
    search = _derive_blocking_method(AsyncTable.search)
    take = _derive_blocking_method(AsyncTable.take)
    get = _derive_blocking_method(AsyncTable.get)
    describe = _derive_blocking_method(AsyncTable.describe)
    list_versions = _derive_blocking_method(AsyncTable.list_versions)
    create_index = _derive_blocking_method(AsyncTable.create_index)
    list_indexes = _derive_blocking_method(AsyncTable.list_indexes)
    drop_index = _derive_blocking_method(AsyncTable.drop_index)
    snapshot = _derive_opening_method(AsyncTable.snapshot, Snapshot)
    pause_compaction = _derive_method(AsyncTable.pause_compaction, _hold_lease)


class Database(_Wrapper[AsyncDatabase]):
    __doc__ = AsyncDatabase.__doc__

    create_table = _derive_opening_method(AsyncDatabase.create_table, Table)
    open_table = _derive_opening_method(AsyncDatabase.open_table, Table)
    register_table = _derive_opening_method(AsyncDatabase.register_table, Table)
    drop_table = _derive_blocking_method(AsyncDatabase.drop_table)
    undrop_table = _derive_blocking_method(AsyncDatabase.undrop_table)
    list_tables = _derive_blocking_method(AsyncDatabase.list_tables)
    create_namespace = _derive_blocking_method(AsyncDatabase.create_namespace)
    create_transaction_id = _derive_method(AsyncDatabase.create_transaction_id, str)
