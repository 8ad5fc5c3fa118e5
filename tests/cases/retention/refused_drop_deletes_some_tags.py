"""`LanceDataset.drop` is called on a table with 985 deletion files and 30 tags. It fails, but
deletes 15 of the tags. With --control the table has 10 deletion files.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", pa.table({"id": range(2000)}), primary_key="id")
    dataset = open_dataset(cluster)
    for index in range(30):
        dataset.tags.create(f"tag{index}", 1)
    with table.pause_compaction():
        for key in range(10 if IS_CONTROL else 985):
            table.delete([key])
        attempt(lambda: lance.LanceDataset.drop(dataset.uri, dataset.latest_storage_options()))
    tag_count = len(open_dataset(cluster).tags.list())
finish(tag_count == 30, "30 tags", f"{tag_count} tags")
