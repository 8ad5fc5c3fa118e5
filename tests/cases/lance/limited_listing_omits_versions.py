"""A pylance handle writes a fragment, and lists the newest 5 versions before it commits. The table
has had 260 native appends since the handle was opened, and the listing has version 1 in second
position and omits one of the 5. With --control the handle writes no fragment.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": [0]}))
    with table.pause_compaction():
        dataset = open_dataset(cluster)
        for index in range(260):
            head_version = table.append([{"id": index}]).version
        if not IS_CONTROL:
            lance.fragment.write_fragments(pa.table({"id": [-1]}), dataset)
        actual = [entry["version"] for entry in dataset.versions(limit=5, descending=True)]
expected = list(range(head_version, head_version - 5, -1))
finish(actual == expected, f"the versions {expected}", actual)
