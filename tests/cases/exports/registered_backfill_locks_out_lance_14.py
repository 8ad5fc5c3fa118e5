"""A plain table has a full-text index of two segments, and has got a computed column. No row was ever
edited. After its registration, pylance 14 cannot open it.

With --control the column is added before the index is built.
"""

import json
import subprocess
import sys

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish
from support.lance_clients import Bucket, install_pylance

SEARCH = """
import json, sys, lance
dataset = lance.dataset(sys.argv[1], storage_options=json.loads(sys.argv[2]))
print(sorted(dataset.to_table(columns=["id", "_score"], full_text_query="red")["id"].to_pylist()))
"""


def search_with_old_lance(uri, storage_options):
    command = [sys.executable, "-c", SEARCH, uri, json.dumps(storage_options)]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    return result.stdout.strip() or result.stderr.strip().splitlines()[-1][:300]


with install_pylance("14.0.3") as environment, Cluster(*SMALL_CLUSTER) as cluster:
    bucket, rows = Bucket(cluster), pa.table({"id": [1, 2], "text": ["red", "blue"]})
    dataset = bucket.write_dataset(rows, "old/t.lance")
    new_row = {"id": 3, "text": "red"}
    if IS_CONTROL:
        dataset.add_columns({"text_length": "length(text)"})
        new_row["text_length"] = 3
    dataset.create_scalar_index("text", "INVERTED")
    dataset.insert(pa.Table.from_pylist([new_row], dataset.schema))
    dataset.optimize.optimize_indices(num_indices_to_merge=0)
    if not IS_CONTROL:
        dataset.add_columns({"text_length": "length(text)"})
    assert search_with_old_lance(dataset.uri, bucket.options) == "[1, 3]"
    cluster.connect().register_table("t", "old/t.lance")
    description = call_route(cluster, "describe")
    keys = search_with_old_lance(description["location"], description["storage_options"])
finish(keys == "[1, 3]", "[1, 3]", keys)
