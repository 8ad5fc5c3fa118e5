"""A column is dropped, Pennon compacts, and a new column gets the dropped field id. An append from
an older pylance handle then lands with the dropped column's values in the new one, or makes the
head unreadable if the types differ. With --control a lease suspends compaction.
"""

import contextlib

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    finish,
    format_result,
    wait_until,
)
from support.lance_clients import open_dataset


def append_from_stale_handle(cluster, name, new_type):
    """Returns the non-null values of the new column, or the scan's error."""
    table = cluster.connect().create_table(
        name, pa.table({"id": range(10), "email": ["a@example.com"] * 10})
    )
    stale_dataset = open_dataset(cluster, name)
    with table.pause_compaction() if IS_CONTROL else contextlib.nullcontext():
        open_dataset(cluster, name).drop_columns(["email"])
        for key in range(100, 235):
            table.append([{"id": key}])
        assert IS_CONTROL or wait_until(
            lambda: open_dataset(cluster, name).get_fragment(0) is None, 60
        ), "no compaction"
        with table.pause_compaction():
            open_dataset(cluster, name).add_columns(pa.field("nickname", new_type))
            attempt(
                lambda: stale_dataset.insert(pa.table({"id": [-1], "email": ["b@example.com"]}))
            )
    return attempt(
        lambda: open_dataset(cluster, name).to_table()["nickname"].drop_null().to_pylist()
    )[0]


with Cluster(*SMALL_CLUSTER) as cluster:
    results = [
        append_from_stale_handle(cluster, str(new_type), new_type)
        for new_type in [pa.string(), pa.int64()]
    ]
finish(
    results == [[], []],
    "column nickname holds only nulls, whether or not the stale append lands",
    f"as string: {format_result(results[0])}; as int64: {format_result(results[1])}",
)
