# expected-failure: strict
"""A pylance 14 handle at the latest version prepares a `merge_insert` of a whole fragment, calls
`versions()` and commits. The commit fails on any table that has an expired version. With --control no
version expires.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2

with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    lance.write_dataset(pa.table({"id": [1, 2], "count": [0, 0]}), **build_table_options(cluster))
    open_dataset(cluster).insert(pa.table({"id": [3], "count": [0]}))
    assert IS_CONTROL or wait_until(lambda: len(open_dataset(cluster).versions()) == 1, 60), (
        "no expiry"
    )
    dataset = open_dataset(cluster)
    update = dataset.merge_insert("id").when_matched_update_all()
    transaction, _ = update.execute_uncommitted(pa.table({"id": [3], "count": [10]}))
    dataset.versions()
    attempt(lambda: lance.LanceDataset.commit(dataset, transaction))
    row_count = open_dataset(cluster).count_rows("count = 10")
finish(row_count == 1, "1 edited row", row_count)
