"""A Lance client widens the key column, or adds a map column, while a Python table handle stays
open. The handle refuses to get or delete keys that it has just written, and refuses dicts for the
map, on every retry.
"""

import datetime

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

is_control = IS_CONTROL
failures = []


def record_failure(label, call):
    results = [attempt(call)[0] for _ in range(3)]
    if isinstance(results[0], Exception):
        failures.append(
            f"{label} ({sum(isinstance(it, Exception) for it in results)} of 3 calls): {results[0]}"
        )


with Cluster(*FAST_STORE) as cluster:
    service, migration = cluster.connect(), cluster.connect()
    cases = [
        (
            "times",
            pa.timestamp("s"),
            pa.timestamp("ms"),
            datetime.datetime(2020, 1, 1, 0, 0, 0, 500_000),
        ),
        ("integers", pa.int32(), pa.int64(), 2**40),
    ]
    for name, old_type, new_type, key in cases:
        table = service.create_table(
            name, pa.table({"id": pa.array([1], old_type), "count": [1]}), primary_key="id"
        )
        migration.open_table(name).snapshot().to_lance().alter_columns(
            {"path": "id", "data_type": new_type}
        )
        table = service.open_table(name) if is_control else table
        table.append([{"id": key, "count": 2}])
        record_failure(f"get of {key}", lambda: table.get([key])["count"][0])
        record_failure(f"delete of {key}", lambda: table.delete([key]))

    table = service.create_table("maps", [{"id": 1}], primary_key="id")
    migration.open_table("maps").snapshot().to_lance().add_columns(
        pa.field("tags", pa.map_(pa.string(), pa.int64()))
    )
    table = service.open_table("maps") if is_control else table
    record_failure("upsert of a dict", lambda: table.upsert([{"id": 1, "tags": {"a": 1}}]))
    finish(not failures, "every call succeeds", "\n  ".join(failures) or "every call succeeds")
