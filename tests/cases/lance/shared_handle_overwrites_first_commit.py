"""Two `write_dataset(mode="append")` calls share the `storage_options` of a declared table.

Both find no version, so Lance commits each as an Overwrite, and the later one must not delete the
rows of the first. `--control` gives each call its own options.
"""

from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, call_route, finish
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    declaration, acknowledged_ids = call_route(cluster, "declare"), set()

    def append_rows(rows, row_id):
        reply = call_route(cluster, "describe") if IS_CONTROL else declaration
        options = reply["storage_options"]
        lance.write_dataset(rows, reply["location"], mode="append", storage_options=options)
        acknowledged_ids.add(row_id)

    def generate_batches():
        # Lance reads a few batches before it looks for the table.
        yield from [batch] * 1000
        ThreadPoolExecutor(1).submit(append_rows, pa.table({"id": [1]}), 1).result()

    batch = pa.record_batch({"id": [2]})
    reader = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
    error, _ = attempt(lambda: append_rows(reader, 2))
    assert 1 in acknowledged_ids, error
    stored_ids = set(open_dataset(cluster).to_table()["id"].to_pylist())
    finish(stored_ids == acknowledged_ids, f"ids {acknowledged_ids}", f"ids {stored_ids}")
