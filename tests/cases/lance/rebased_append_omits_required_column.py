"""`table.commit` acknowledges an append whose fragment lacks a non-nullable column. Every full Lance
scan of the table then fails, as does each fetch that includes the new row. pylance's own commit
refuses the same transaction, on a plain table and through the gateway.

Promise: an omitted column of a new row is refused if it is not nullable.
Trigger: a worker writes fragments, another client adds a computed column, which is non-nullable
because it derives from the key, and the coordinator then commits with the latest version as
`read_version`. With --control the added column is nullable.
Cause: `translate_new_fragment` in pennon-lance/src/translate/rebase.rs does not check that the files
of a new fragment cover every non-nullable field. Lance checks that in the client's commit.
"""

import lance
import pyarrow as pa
from lance.fragment import write_fragments
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": 1, "text": "a"}], primary_key="id")
    dataset = open_dataset(cluster, "t")
    fragments = write_fragments(pa.table({"id": [2], "text": ["b"]}, dataset.schema), dataset)
    dataset.add_columns(pa.field("shard", pa.int64()) if IS_CONTROL else {"shard": "id * 2"})
    dataset = open_dataset(cluster, "t")
    transaction = lance.Transaction(dataset.version, lance.LanceOperation.Append(fragments))
    if not IS_CONTROL:
        refusal = attempt(lambda: lance.LanceDataset.commit(dataset, transaction))[0]
        assert isinstance(refusal, Exception)
        print("pylance commit:", format_result(refusal))
    print("table.commit:", format_result(attempt(lambda: table.commit(transaction))[0]))
    results = {
        "scan": attempt(lambda: open_dataset(cluster, "t").to_table().to_pylist())[0],
        "get": attempt(lambda: table.get(keys=[1, 2]).to_pylist())[0],
        "later pylance delete": attempt(lambda: open_dataset(cluster, "t").delete("id = 1"))[0],
    }
finish(
    not any(isinstance(result, BaseException) for result in results.values()),
    "the table stays readable and writable, whether or not the append lands",
    "\n".join(f"{name}: {format_result(result)}" for name, result in results.items()),
)
