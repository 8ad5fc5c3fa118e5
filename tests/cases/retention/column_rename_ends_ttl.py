"""pylance renames the column of a time to live. The setting silently ends, and expired rows stay.
In the control, another column is renamed.
"""

import time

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


def change_table():
    return open_dataset(cluster).alter_columns(
        {"path": "text" if IS_CONTROL else "seen_at", "name": "renamed"}
    )


with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": [1], "seen_at": [int(time.time()) + 3600], "text": ["live"]})
    cluster.connect().create_table("t", rows, primary_key="id").set_ttl("seen_at", 5)
    result, _ = attempt(change_table)
    table = cluster.connect().open_table("t")
    table.append(
        [
            dict(
                zip(
                    table.snapshot().schema.names,
                    [2, int(time.time()) - 3600, "expired"],
                    strict=True,
                )
            )
        ]
    )
    has_expired = wait_until(lambda: table.get([2]).num_rows == 0, 60)
    description, status_output = table.describe(), cluster.cli("status").stdout
finish(
    has_expired,
    "the change is refused, or the row expires within 60 s",
    f"change: {format_result(result)}; has_expired={has_expired}; ttl_column={description.ttl_column!r}; "
    f"`pennon status` mentions the ttl: {'ttl' in status_output.lower()}",
)
