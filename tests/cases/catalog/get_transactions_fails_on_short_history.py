# expected-failure: strict
"""docs/engines.md lists "transactions" under what works. `LanceDataset.get_transactions()`
raises "Not found: .../_versions/0.manifest" on a table with fewer than 10 versions. On a plain
table it returns the transactions that exist. With --control the same table is written and read
straight on the bucket.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": [1]})
    cluster.connect().create_table("t", rows)
    dataset = (
        Bucket(cluster).write_dataset(rows, "plain/t.lance")
        if IS_CONTROL
        else open_dataset(cluster)
    )
    result, _ = attempt(lambda: len(dataset.get_transactions()))
finish(result == 1, "1 transaction", format_result(result))
