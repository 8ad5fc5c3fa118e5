"""A table without stable row ids is registered. Every row reports 1 as its creation version, so a
filter for later rows finds none.

With --control the table has stable row ids from the start.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset


def read_creation_versions(dataset):
    return (
        dataset.to_table(columns=["id", "_row_created_at_version"])
        .sort_by("id")["_row_created_at_version"]
        .to_pylist()
    )


with Cluster(*SMALL_CLUSTER) as cluster:
    for key in [1, 2, 3]:
        mode = "create" if key == 1 else "append"
        dataset = Bucket(cluster).write_dataset(
            pa.table({"id": [key]}), "old/t.lance", mode=mode, enable_stable_row_ids=IS_CONTROL
        )
    plain_versions, _ = attempt(lambda: read_creation_versions(dataset))
    cluster.connect().register_table("t", "old/t.lance")
    versions, _ = attempt(lambda: read_creation_versions(open_dataset(cluster)))
# A version that is too high only makes an incremental reader repeat a row.
is_right = isinstance(versions, Exception) or all(
    version is None or version >= key for key, version in enumerate(versions, 1)
)
finish(
    is_right,
    "[1, 2, 3], later versions, nulls or a refusal",
    f"{format_result(versions)}; plain Lance before the registration: {format_result(plain_versions)}",
)
