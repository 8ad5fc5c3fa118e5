# load: heavy
"""`merge_insert` updates 1 million of 6 million rows in random order, on an idle node with the default `memory_bytes`.
Three `add_columns` on the same handle then land. The fourth waits for 40 s and fails, because past versions hold
part of the pool in which its reservation must grow. With --control the dataset is opened again before each call.
"""

import time

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import build_table_options, open_dataset

ROW_COUNT, UPDATED_COUNT = 6_000_000, 1_000_000

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = pa.table({"id": np.arange(ROW_COUNT), "value": np.zeros(ROW_COUNT, "int8")})
    dataset = lance.write_dataset(rows, enable_stable_row_ids=True, **build_table_options(cluster))
    updated_rows = rows.take(np.random.default_rng(0).permutation(ROW_COUNT)[:UPDATED_COUNT])
    dataset.merge_insert("id").when_matched_update_all().execute(updated_rows)
    for index in range(6):
        time.sleep(1)
        if IS_CONTROL:
            dataset = open_dataset(cluster)
        columns = {f"column_{index}": "value + 1"}
        error, duration_s = attempt(lambda it=columns: dataset.add_columns(it))
        if error is not None:
            break
finish(error is None, "6 commits", f"call {index + 1}, {duration_s:.0f} s: {str(error)[-350:]}")
