"""A pylance 14 handle is older than another client's update of a column in place, whose version has
expired. Its index of that column commits with the old values, so a filter misses the updated row.
With --control no version expires.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2

with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    rows = pa.table({"id": [1, 2], "count": [0, 0], "text": ["a", "b"]})
    lance.write_dataset(rows, **build_table_options(cluster))
    stale_dataset = open_dataset(cluster)
    stale_dataset.tags.create("first", 1)
    update = open_dataset(cluster).merge_insert("id").when_matched_update_all()
    update.write_mode("rewrite_columns").execute(pa.table({"id": [1], "count": [10]}))
    open_dataset(cluster).insert(pa.table({"id": [3], "count": [0], "text": ["c"]}))
    assert IS_CONTROL or wait_until(
        lambda: all(entry["version"] != 2 for entry in open_dataset(cluster).versions()), 60
    ), "no expiry"
    attempt(lambda: stale_dataset.create_scalar_index("count", "BTREE"))
    keys = open_dataset(cluster).to_table(filter="count = 10")["id"].to_pylist()
    open_dataset(cluster).create_scalar_index("count", "BTREE")
finish(keys == [1], "the filter finds [1]", keys)
