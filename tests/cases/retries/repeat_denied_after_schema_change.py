"""A Python write lands. A Lance client then renames its map column, or narrows the key of a delete,
and the handle reads the table. The repeat, with the same arguments and `transaction_id`, raises
`InvalidInputError`, which means that the write has not landed. For the append, the message advises a
new transaction id. The control changes no schema.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

SCHEMA = pa.schema([("id", pa.int64()), ("labels", pa.map_(pa.string(), pa.string()))])
WRITES = {
    "append": ([{"id": 1, "labels": {"team": "a"}}], {"path": "labels", "name": "tags"}),
    "delete": ([2**40], {"path": "id", "data_type": pa.int32()}),
}

denials = {}
with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    for name, (argument, alteration) in WRITES.items():
        table = database.create_table(name, [{"id": 0}], primary_key="id", schema=SCHEMA)
        table.append([{"id": 2**40}])
        write_rows, transaction_id = getattr(table, name), database.create_transaction_id()
        first_result = write_rows(argument, transaction_id=transaction_id)
        if not IS_CONTROL:
            open_dataset(cluster, name).alter_columns(alteration)
        table.get([0])
        result, _ = attempt(lambda: write_rows(argument, transaction_id=transaction_id))
        if result != first_result:
            denials[name] = format_result(result)
finish(not denials, "each repeat returns the first result", denials)
