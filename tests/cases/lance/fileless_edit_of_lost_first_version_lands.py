"""`pennon restore` loses the first commits of a table, which is then loaded with other rows. The
deletion of a whole fragment was prepared on a lost version. It lands, and deletes a later row.

Checks catalog.md (the gateway refuses a transaction of a lost version). The transaction names no file
whose time could refuse it, so the table must not repeat the version, or must fail a commit from it.
It runs for declared tables that lose version 1 or 2, and for a registered one. With --control the
first commit is archived.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster

LOCATION = "s3://pennon/imports/t"


def build_options():
    return build_table_options(cluster, url=cluster.caches[0].url)


def append_row(key):
    return lance.write_dataset(pa.table({"id": [key]}), mode="append", **build_options())


def prepare_deletion(dataset):
    fragment_id = dataset.get_fragments()[-1].fragment_id
    return lance.LanceOperation.Delete([], [fragment_id], "id < 10"), dataset.version


def register_table():
    return cluster.post("table/t/register", {"location": LOCATION})


def commit_lost_deletion(is_registered, commit_count):
    """Returns the new keys that remain, after the deletion has been tried on each later version."""
    if is_registered:
        options = cluster.get_storage_options()
        lance.write_dataset(pa.table({"id": [0]}), LOCATION, storage_options=options)
        register_table().raise_for_status()
    else:
        cluster.post("table/t/declare").raise_for_status()
        cluster.require_command("archive")
    for key in range(1, commit_count + 1):
        operation, read_version = prepare_deletion(append_row(key))
        if IS_CONTROL and key == 1:
            cluster.require_command("archive")
    restore_catalog(cluster)
    if is_registered:
        assert register_table().status_code in (200, 409)
    for key in [11, 12, 13]:
        dataset = append_row(key)
        for handle in [dataset, lance.dataset(**build_options())]:
            attempt(lambda it=handle: lance.LanceDataset.commit(it, operation, read_version))
    lance.dataset(**build_options()).delete("id = 13")
    return lance.dataset(**build_options()).to_table(filter="id > 10")["id"].to_pylist()


results = []
for is_registered, commit_count in [(False, 1), (False, 2), (True, 2)]:
    with start_cluster() as cluster:
        results.append(commit_lost_deletion(is_registered, commit_count))
finish(results == [[11, 12]] * 3, [[11, 12]] * 3, results)
