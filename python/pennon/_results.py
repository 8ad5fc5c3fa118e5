"""The values that requests return."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class CommitResult:
    version: int
    row_ids: list[int]
    """The `_rowid` of each appended, upserted or updated row, in input order."""


@dataclass(frozen=True)
class TableDescription:
    name: str
    version: int
    primary_key: str | None
    row_count: int
    fragment_count: int
    location: str
    """The key prefix of the table's Lance directory in the bucket."""
    url: str
    """The cache node that is best placed for the table's REST and S3 requests."""
    table_id: int
    """Identifies the table in a REST request, since a name can pass to another table."""
    has_stable_row_ids: bool
    ttl_column: str | None
    ttl_s: int | None


@dataclass(frozen=True)
class VersionInfo:
    version: int
    timestamp_ms: int
    operation: str
    transaction_id: str


@dataclass(frozen=True)
class IndexInfo:
    name: str
    columns: list[str]
    index_type: str
    """`VECTOR` for every vector index that has been built."""
    is_pending: bool
    """Whether the indexer has yet to build what `create_index` asked for."""
    segment_count: int
    indexed_row_count: int
    unindexed_row_count: int
    """The rows that a search must read from the data files."""
    error: str | None
    """Why the last build failed. The indexer repeats it."""


@dataclass(frozen=True)
class PurgeReport:
    first_retained_version: int
    expired_versions: range
    """The versions that were readable before the call and no longer are."""
    down_node_ids: list[int]
    """The nodes whose disks may still hold the rows. Each erases them when it returns. Repeat the
    purge then, since a node that was only paused may also finish an upload."""


@dataclass(frozen=True)
class PrefetchReport:
    version: int
    files: list[dict[str, Any]]
    """The `path` and the byte `ranges` of each file that the plan reads."""
    total_bytes: int
    cached_bytes: int
    is_complete: bool
