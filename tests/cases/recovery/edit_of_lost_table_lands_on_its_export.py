"""`pennon restore` loses a table's creation. Its export is registered, and gets other rows. The deletion
of a whole fragment was prepared on a lost version, whose number the table uses again. It lands, and deletes
a later row.

With --control the creation is archived, so the restore adds its gap.
"""

from functools import partial

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster


def open_dataset():
    return lance.dataset(**build_table_options(cluster, url=cluster.caches[0].url))


def append_row(key):
    cluster.connect().open_table("t").append([{"id": key}])
    return open_dataset()


with start_cluster() as cluster:
    cluster.connect().create_table("archived", pa.table({"id": [0]}))
    cluster.require_command("archive")
    location = cluster.connect().create_table("t", pa.table({"id": [0]})).describe().location
    if IS_CONTROL:
        cluster.require_command("archive")
    for key in [1, 2, 3]:
        dataset = append_row(key)
    operation = lance.LanceOperation.Delete([], [1], "id = 1")
    restore_catalog(cluster)
    if not IS_CONTROL:
        cluster.post("table/t/register", {"location": location}).raise_for_status()
    for key in [11, 12, 13]:
        attempt(partial(lance.LanceDataset.commit, append_row(key), operation, dataset.version))
    open_dataset().delete("id = 13")
    keys = open_dataset().to_table()["id"].to_pylist()
finish(keys == [0, 11, 12], [0, 11, 12], keys)
