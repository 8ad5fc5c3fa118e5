"""pylance stores JSON numbers that are infinite or NaN, as `json.dumps` writes them. Pennon's
compaction, and a native update of another column, turn them into null, so filters and
`json_get_float` change their answers. With --control the numbers are finite.
"""

import json

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import KEY_METADATA, build_table_options, open_dataset

SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), False, KEY_METADATA),
        ("metrics", pa.json_()),
        ("label", pa.string()),
    ]
)
LOSSES = [1e300, 2.0] if IS_CONTROL else [float("inf"), float("nan")]


def read_losses(cluster):
    dataset = open_dataset(cluster)
    rows = dataset.to_table(
        columns={"id": "id", "loss": "json_get_float(metrics, 'loss')"}, filter="id < 4"
    ).sort_by("id")
    match_count = dataset.count_rows("json_get_float(metrics, 'loss') > 100")
    return f"losses {rows['loss'].to_pylist()}, {match_count} rows match loss > 100"


with Cluster(*SMALL_CLUSTER) as cluster:
    documents = pa.array([json.dumps({"loss": loss}) for loss in LOSSES * 2], pa.json_())
    lance.write_dataset(
        pa.table([pa.array(range(4)), documents, pa.array(["a"] * 4)], schema=SCHEMA),
        mode="create",
        enable_stable_row_ids=True,
        **build_table_options(cluster),
    )
    expected = read_losses(cluster)
    table = cluster.connect().open_table("t")
    table.update([{"id": 0, "label": "b"}, {"id": 1, "label": "b"}])
    after_update = read_losses(cluster)
    for key in range(100, 240):
        table.append([{"id": key}])
    wait_until(lambda: open_dataset(cluster).get_fragment(0) is None, 40)
    after_compaction = read_losses(cluster)
finish(
    after_update == after_compaction == expected,
    expected,
    f"after an update of `label` in rows 0 and 1: {after_update}; after compaction: {after_compaction}",
)
