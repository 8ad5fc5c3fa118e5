"""`table.commit` acknowledges an append whose fragment has a null in a non-nullable column. Every full
Lance scan then fails, as does each native fetch that includes the row. It is the scenario of
`rebased_append_omits_required_column` (913862a) with a null value instead of an absent column. Plain
Lance accepts this commit too, and its table is unreadable in the same way.

Promise: V1, W4 (a null is refused if the field is not nullable); R3 (an acknowledged row is readable).
Trigger: a worker writes fragments while the column is nullable, another client makes it non-nullable,
and the coordinator commits with the latest version as `read_version`. With --control the fragment has
no null.
Cause: `check_file_fields` in pennon-lance/src/translate/file_fields.rs compares a file's fields by id,
name and type, but not by `nullable`, which the file's own schema records.
"""

import lance
import pyarrow as pa
from lance.fragment import write_fragments
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 1, "text": "a"}], primary_key="id")
    dataset = open_dataset(cluster)
    rows = pa.table({"id": [2, 3], "text": ["b", "c" if IS_CONTROL else None]}, dataset.schema)
    fragments = write_fragments(rows, dataset)
    dataset.alter_columns({"path": "text", "nullable": False})
    operation = lance.LanceOperation.Append(fragments)
    transaction = lance.Transaction(open_dataset(cluster).version, operation)
    print("table.commit:", format_result(attempt(lambda: table.commit(transaction))[0]))
    results = {
        "scan": attempt(lambda: open_dataset(cluster).to_table().to_pylist())[0],
        "get": attempt(lambda: table.get(keys=[1, 2, 3]).to_pylist())[0],
    }
finish(
    not any(isinstance(result, BaseException) for result in results.values()),
    "the table stays readable, whether or not the append lands",
    "\n".join(f"{name}: {format_result(result)}" for name, result in results.items()),
)
