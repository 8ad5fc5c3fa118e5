"""A table with a JSON index that pylance 15 cannot describe, because pylance 10 has added a segment."""

import json

import pyarrow as pa
from support.harness import IS_CONTROL, call_route
from support.lance_clients import Bucket

JSON_STATEMENTS = """
from lance.indices import IndexConfig
rows = dataset.to_table()
config = IndexConfig("json", {"target_index_type": "btree", "path": "n"})
dataset.create_scalar_index("document", config)
dataset.insert(rows)
dataset.optimize.optimize_indices(num_indices_to_merge=0)
"""


def register_json_table(cluster, rows, statements=""):
    """Returns the table, and `rows` with its JSON column. The control has no JSON index."""
    documents = pa.array([json.dumps({"n": key}) for key in range(len(rows))]).cast(pa.json_())
    rows, bucket = rows.append_column("document", documents), Bucket(cluster)
    bucket.write_dataset(rows, "t.lance", data_storage_version="2.0")
    statements = statements if IS_CONTROL else JSON_STATEMENTS + statements
    result = bucket.run_with_pylance("10.0.0", "t.lance", statements)
    assert result.returncode == 0, result.stderr
    call_route(cluster, "register", {"location": "t.lance"})
    return cluster.connect().open_table("t"), rows
