"""After a fragment renumbering, a recursive gateway listing omits the deletion files of the moved
fragments, so a copy of every listed key cannot be read, at the head or at a tag. With --control the
last fragment id is below the renumbering threshold.
"""

import dataclasses
import pathlib

import lance
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    get_location,
    wait_until,
)
from support.lance_clients import connect_gateway, open_dataset

# The second value is the fragment id of a table that has taken 4 billion commits.
LAST_FRAGMENT_ID = 1000 if IS_CONTROL else 2**32 - 2**28

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": range(100)}), primary_key="id")
    with table.pause_compaction():
        dataset = open_dataset(cluster)
        (fragment,) = lance.fragment.write_fragments(
            pa.table({"id": range(100, 200)}, dataset.schema),
            dataset,
            storage_options=dataset.latest_storage_options(),
        )
        lance.LanceDataset.commit(
            dataset,
            lance.LanceOperation.Append([dataclasses.replace(fragment, id=LAST_FRAGMENT_ID)]),
            1,
        )
        table.delete(keys=[150])
    assert IS_CONTROL or wait_until(
        lambda: open_dataset(cluster).get_fragment(LAST_FRAGMENT_ID) is None, 60
    ), "no renumbering"
    call_route(
        cluster, "tags/create", {"tag": "backup", "version": table.append([{"id": 200}]).version}
    )

    gateway, location, output_directory = (
        connect_gateway(cluster),
        get_location(cluster),
        pathlib.Path(cluster.dir, "copy.lance"),
    )
    for page in gateway.get_paginator("list_objects_v2").paginate(
        Bucket="pennon", Prefix=f"{location}/"
    ):
        for entry in page.get("Contents", []):
            path = output_directory / entry["Key"].removeprefix(f"{location}/")
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(gateway.get_object(Bucket="pennon", Key=entry["Key"])["Body"].read())
    row_count, _ = attempt(
        lambda: lance.dataset(output_directory, version="backup").to_table().num_rows
    )
finish(row_count == 200, "200 rows at tag backup of the copy", format_result(row_count))
