# expected-failure: strict
"""`pennon restore` loses every version of a declared table, which is then loaded with other rows. The
deletion of a whole fragment was prepared on a lost version. It lands, and deletes a later row.

Broken: catalog.md (the gateway refuses a transaction of a lost version). Cause: the table reuses version
numbers and fragment ids, and the transaction names no file whose time could refuse it. The drop of
a column lands too. With --control version 1 is archived, so the table gets a gap.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster


def build_options():
    return build_table_options(cluster, url=cluster.caches[0].url)


def append_row(key):
    return lance.write_dataset(pa.table({"id": [key]}), mode="append", **build_options())


with start_cluster() as cluster:
    cluster.post("table/t/declare").raise_for_status()
    cluster.require_command("archive")
    append_row(1)
    if IS_CONTROL:
        cluster.require_command("archive")
    read_version = append_row(2).version
    operation = lance.LanceOperation.Delete([], [1], "id = 2")
    restore_catalog(cluster)
    append_row(11)
    dataset = append_row(12)
    attempt(lambda: lance.LanceDataset.commit(dataset, operation, read_version))
    keys = lance.dataset(**build_options()).to_table(filter="id > 10")["id"].to_pylist()
finish(keys == [11, 12], [11, 12], keys)
