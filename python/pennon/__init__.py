"""The Python client of Pennon, a replicated catalog and shared cache for Lance tables."""

from ._asyncio import AsyncDatabase, AsyncSnapshot, AsyncTable, connect_async
from ._errors import (
    AlreadyExistsError,
    AuthenticationError,
    ConflictError,
    DuplicateKeyError,
    InvalidInputError,
    NotFoundError,
    OutcomeUnknownError,
    PennonError,
    PermissionDeniedError,
    UnavailableError,
)
from ._results import (
    CommitResult,
    IndexInfo,
    PrefetchReport,
    PurgeReport,
    TableDescription,
    VersionInfo,
)
from ._sync import Database, Snapshot, Table, connect

__all__ = [
    "AlreadyExistsError",
    "AsyncDatabase",
    "AsyncSnapshot",
    "AsyncTable",
    "AuthenticationError",
    "CommitResult",
    "ConflictError",
    "Database",
    "DuplicateKeyError",
    "IndexInfo",
    "InvalidInputError",
    "NotFoundError",
    "OutcomeUnknownError",
    "PennonError",
    "PermissionDeniedError",
    "PrefetchReport",
    "PurgeReport",
    "Snapshot",
    "Table",
    "TableDescription",
    "UnavailableError",
    "VersionInfo",
    "connect",
    "connect_async",
]
