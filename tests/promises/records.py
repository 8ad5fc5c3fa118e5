"""The tables of the load, and the records of what clients sent and received."""

import hashlib
import math
import os
import pickle
import re
import threading
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import pyarrow as pa

DIMENSION = 8
ROWS_PER_REGISTERED_FRAGMENT = 100
USER_COUNT = 40
# The value of `text` in a record if the bytes are not those of any write.
CORRUPT_TEXT = -1
SCHEMA = pa.schema(
    [
        ("id", pa.int64()),
        ("user_id", pa.int64()),
        ("hit_count", pa.int64()),
        ("accessed_at", pa.int64()),
        ("text", pa.string()),
        ("vector", pa.list_(pa.float32(), DIMENSION)),
    ]
)


@dataclass(frozen=True)
class TableSpec:
    name: str
    initial_row_count: int
    edited_key_count: int
    # One of indexed, sharded, registered, expiring, purged and idle.
    kind: str

    @cached_property
    def initial_row_ids(self):
        """The row id of each initial key. The keys are scattered, so they are no sequence."""
        fragment_size = ROWS_PER_REGISTERED_FRAGMENT if self.kind == "registered" else 1 << 32
        return {
            index * 2_654_435_761 % (1 << 32): (index // fragment_size << 32)
            + index % fragment_size
            for index in range(self.initial_row_count)
        }

    @cached_property
    def keys_by_initial_row_id(self):
        return {row_id: key for key, row_id in self.initial_row_ids.items()}

    @cached_property
    def initial_keys(self):
        return list(self.initial_row_ids)

    @cached_property
    def edited_keys(self):
        """Half are spread over the initial rows, and half are new. No other key is written."""
        count = self.edited_key_count // 2
        spread_keys = self.initial_keys[:: self.initial_row_count // count][:count]
        return spread_keys + [(1 << 32) + index for index in range(count)]

    def build_initial_row(self, key):
        row = {"id": key, "user_id": -1, "hit_count": 0, "text": 0}
        return row | {"vector": build_vector(key, 0)}


TABLES = {
    spec.name: spec
    for spec in [
        TableSpec("indexed", 600, 200, "indexed"),
        TableSpec("sharded", 800_000, 400, "sharded"),
        TableSpec("registered", 300, 40, "registered"),
        TableSpec("expiring", 50, 100, "expiring"),
        TableSpec("purged_0", 100, 60, "purged"),
        TableSpec("purged_1", 600, 60, "purged"),
        *(TableSpec(f"idle_{index}", 10, 10, "idle") for index in range(60)),
    ]
}


def build_vector(key, write_id):
    """The components are small integers, so every distance is exact in float32."""
    return tuple(hashlib.shake_128(f"{key} {write_id}".encode()).digest(DIMENSION))


def build_text(table_name, key, write_id):
    marker = f"<{table_name} {key} {write_id}>"
    return marker + hashlib.shake_128(marker.encode()).hexdigest(40)


def encode_row(table_name, row):
    """In a record, `text` is the id of the write that stored it."""
    if "text" in row:
        row = row | {"text": build_text(table_name, row["id"], row["text"])}
    return row | ({"vector": list(row["vector"])} if "vector" in row else {})


def decode_row(table_name, row):
    """The inverse of `encode_row`. It leaves out the null values."""
    row = {name: value for name, value in row.items() if value is not None}
    if text := row.get("text"):
        row["text"] = CORRUPT_TEXT
        with suppress(ValueError, IndexError):
            write_id = int(text.split(">")[0].split()[2])
            if text == build_text(table_name, row["id"], write_id):
                row["text"] = write_id
    return row | ({"vector": tuple(row["vector"])} if "vector" in row else {})


@dataclass(kw_only=True)
class Request:
    table_name: str
    client_name: str
    started_at: float
    ended_at: float = math.inf
    # The node that a REST request went to. `None` for a native one.
    node_id: int | None = None
    version: int | None = None
    error_kind: str | None = None
    message: str = ""


@dataclass(kw_only=True)
class Write(Request):
    """Recorded before it is sent, and again with the outcome of each attempt."""

    transaction_id: str
    # One of append, upsert, update, increment, delete, delete_row_ids, delete_where, add_columns.
    operation: str
    rows: list[dict] = field(default_factory=list)
    # The `user_id` of a filter, the name of a new column, or the version of the row ids.
    argument: int | str | None = None
    base_version: int | None = None
    row_ids: list[int] | None = None
    winning_version: int | None = None
    is_retryable: bool = False


@dataclass(kw_only=True)
class Read(Request):
    """`version` is `None` if the reply names none."""

    # One of get, take, scan, search and snapshot.
    method: str
    # One of latest, session and pinned.
    consistency: str
    # Keys, row ids, or the vector of a search.
    selectors: list = field(default_factory=list)
    # The `user_id` of a filter.
    user_id: int | None = None
    column_names: tuple[str, ...] = ()
    rows: list[dict] = field(default_factory=list)


@dataclass(kw_only=True)
class TtlChange(Request):
    ttl_s: int | None


@dataclass(kw_only=True)
class Purge(Request):
    """`version` is the first that it has retained."""

    down_node_ids: list[int] = field(default_factory=list)

    def get_first_retained_version(self):
        """Also that of a purge which has failed because it missed a node. Otherwise `None`."""
        match = re.match(r"the purge is incomplete: .* the versions before (\d+),", self.message)
        return int(match[1]) if match else self.version


@dataclass
class TextSearch:
    """The texts in the bucket or on the disks. It covers the purges that had ended before it."""

    table_name: str
    started_at: float
    is_of_bucket: bool
    # The object or file of each key and write id.
    source_names: dict[tuple[int, int], str]


@dataclass
class Listing:
    table_name: str
    versions: list
    is_after_restore: bool


@dataclass
class Fault:
    name: str
    started_at: float
    ended_at: float
    # These reached no majority for the whole interval.
    isolated_node_ids: tuple[int, ...] = ()


@dataclass
class Violation:
    kind: str
    message: str


class Recorder:
    """Appends to one file for each process."""

    def __init__(self, directory: Path):
        self.file, self.lock = (directory / f"{os.getpid()}.pickle").open("ab"), threading.Lock()

    def append_record(self, record):
        with self.lock:
            pickle.dump(record, self.file)
            self.file.flush()


def load_records(directory: Path):
    records = []
    for path in sorted(directory.glob("*.pickle")):
        with path.open("rb") as file, suppress(EOFError, pickle.UnpicklingError):
            while True:
                records.append(pickle.load(file))
    return records
