"""Lance 10 starts the fragment ids again in an overwrite. If such a table's versions all get their
addresses as stable row ids, one id names two rows. After a rollback, a delete of a row id that was
read from the latest version then removes another row.

With --control the current Lance overwrites the table, and continues the fragment ids.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, call_route, finish
from support.lance_clients import Bucket, open_dataset

OVERWRITE = """
import pyarrow
lance.write_dataset(pyarrow.table({{"id": [10, 11]}}), dataset.uri, mode="overwrite", storage_options={})
"""

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": [0, 1]}), "imports/t", data_storage_version="2.0")
    version = lance.__version__ if IS_CONTROL else "10.0.0"
    result = bucket.run_with_pylance(version, "imports/t", OVERWRITE.format(bucket.options))
    assert result.returncode == 0, result.stderr
    call_route(cluster, "register", {"location": "imports/t"})
    table = cluster.connect().open_table("t")
    assert open_dataset(cluster).has_stable_row_ids
    (row_id,) = open_dataset(cluster).to_table(filter="id = 10", with_row_id=True)["_rowid"]
    rollback_error, _ = attempt(open_dataset(cluster, version=1).restore)
    assert rollback_error is None or "stable row ids" in str(rollback_error), rollback_error
    table.snapshot().delete(row_ids=[row_id.as_py()])
    keys = open_dataset(cluster).to_table()["id"].to_pylist()
    assert table.snapshot(1).take([0, 1])["id"].to_pylist() == [0, 1]
expected_keys = [11] if rollback_error else [0, 1]
finish(keys == expected_keys, expected_keys, keys)
