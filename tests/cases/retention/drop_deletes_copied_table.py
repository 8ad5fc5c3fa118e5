"""A registered table is dropped. Its owner empties the directory, moves a deregistered table there,
and waits for the final deletion, as no table can be registered at that location before it. The final deletion deletes
the moved table's manifest and data files. With --control plain Lance wrote the moved table.
"""

import time

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    wait_until,
)
from support.lance_clients import Bucket

LOCATION = "lake/events.lance"
SETTINGS = [
    "default_retention_s=12",
    "transaction_lifetime_s=3",
    "archive_interval_ms=200",
    "cleanup_interval_ms=200",
]

with Cluster(*SMALL_CLUSTER, *(f"--catalog-set={setting}" for setting in SETTINGS)) as cluster:
    bucket, rows = Bucket(cluster), pa.table({"id": [1, 2, 3]})
    if IS_CONTROL:
        bucket.write_dataset(rows, source_location := "staging/events.lance")
    else:
        cluster.connect().create_table("rebuilt", rows)
        source_location = call_route(cluster, "deregister", name="rebuilt")["location"].split(
            "/", 3
        )[3]
    bucket.write_dataset(pa.table({"id": [0]}), LOCATION)
    call_route(cluster, "register", {"location": LOCATION})
    call_route(cluster, "drop")
    time.sleep(9)  # Longer than the cleanup delay, after which new files count as the user's.
    for key in bucket.list_keys(f"{LOCATION}/"):
        bucket.client.delete_object(Bucket=bucket.name, Key=key)
    for key in bucket.list_keys(f"{source_location}/"):
        contents = bucket.client.get_object(Bucket=bucket.name, Key=key)["Body"].read()
        bucket.client.put_object(
            Bucket=bucket.name, Key=key.replace(source_location, LOCATION), Body=contents
        )
        bucket.client.delete_object(Bucket=bucket.name, Key=key)

    def read_ids():
        return bucket.open_dataset(LOCATION).to_table()["id"].to_pylist()

    assert read_ids() == [1, 2, 3]
    assert wait_until(
        lambda: cluster.metric(cluster.catalogs[0], "pennon_cleanup_backlog_tables") == 0, 40
    ), "no final deletion within 40 s"
    ids, _ = attempt(read_ids)
    finish(
        ids == [1, 2, 3],
        "the moved table has the ids [1, 2, 3]",
        f"objects {bucket.list_keys(LOCATION)}; {format_result(ids)}",
    )
