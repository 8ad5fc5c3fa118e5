"""A restore under format 5 reused version numbers, and left `_pennon/last-restore`. In such a bucket,
an edit with a file from before that object is refused, and so is a repack of an earlier fragment.
A later edit, a rewrite, and a repack of the rewritten fragment land.
"""

import time

import lance
import pyarrow as pa
import pytest
from lance.optimize import Compaction
from support.deployment import create_s3_client
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster


def open_dataset():
    return lance.dataset(**build_table_options(cluster, url=cluster.caches[0].url))


def prepare_update():
    rows = pa.table({"id": [0], "value": [1]})
    fragment, field_ids = open_dataset().get_fragments()[0].update_columns(rows, "id")
    return lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids)


def commit_operation(operation):
    dataset = open_dataset()
    lance.LanceDataset.commit(dataset, operation, dataset.version)


def repack_columns():
    dataset = open_dataset()
    plan = Compaction.plan(dataset, {"scope": "repack_columns", "max_data_files_per_fragment": 1})
    return Compaction.commit(dataset, [task.execute(dataset) for task in plan.tasks])


with start_cluster() as cluster:
    options = build_table_options(cluster, url=cluster.caches[0].url)
    dataset = lance.write_dataset(pa.table({"id": range(4)}), max_rows_per_file=2, **options)
    dataset.add_columns({"value": "id * 0"})
    cluster.require_command("archive")
    old_update = prepare_update()
    restore_catalog(cluster)
    create_s3_client(cluster.store).put_object(
        Bucket=cluster.store["bucket"], Key="_pennon/last-restore", Body=b"1"
    )
    # The store's times have a resolution of one second.
    time.sleep(1)
    with pytest.raises(OSError, match="from before the catalog was restored"):
        commit_operation(old_update)
    with pytest.raises(OSError, match="cannot be repacked"):
        repack_columns()
    commit_operation(prepare_update())
    assert open_dataset().optimize.compact_files().fragments_added == 1
    open_dataset().add_columns({"other": "id * 0"})
    assert repack_columns().files_added == 1
    assert open_dataset().to_table()["value"].to_pylist() == [1, 0, 0, 0]
