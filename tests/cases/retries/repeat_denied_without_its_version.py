"""A Python write lands. A Lance client renames its map column, or narrows the key of a delete, and the
handle reads the table. The write's version then expires, or its table is dropped. The
repeat raises `InvalidInputError`, which means that the write has not landed. The control changes no schema.
"""

import itertools
import time

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    finish,
    format_result,
    wait_until,
)
from support.lance_clients import open_dataset

import pennon

SCHEMA = pa.schema([("id", pa.int64()), ("labels", pa.map_(pa.string(), pa.string()))])
WRITES = {
    "append": ([{"id": 1, "labels": {"team": "a"}}], {"path": "labels", "name": "tags"}),
    "delete": ([2**40], {"path": "id", "data_type": pa.int32()}),
}

new_keys = itertools.count(10)


def advance_past_version(table, version):
    """A node keeps a version that is being read, so this reads it only at the end."""
    for _ in range(15):
        time.sleep(1)
        table.append([{"id": next(new_keys)}])
    return isinstance(attempt(lambda: table.snapshot(version))[0], pennon.NotFoundError)


denials = {}
with Cluster(*SMALL_CLUSTER, "--cache-set", "history_s=1") as cluster:
    database = cluster.connect()
    for method, is_dropped in itertools.product(WRITES, [False, True]):
        name, (argument, alteration) = f"{method}_{is_dropped}", WRITES[method]
        options = {"schema": SCHEMA, "retention_s": None if is_dropped else 1}
        table = database.create_table(name, [{"id": 0}, {"id": 2**40}], "id", **options)
        write_rows, transaction_id = getattr(table, method), database.create_transaction_id()
        first_result = write_rows(argument, transaction_id=transaction_id)
        if not IS_CONTROL:
            open_dataset(cluster, name).alter_columns(alteration)
        table.get([0])
        if is_dropped:
            database.drop_table(name)
        else:
            assert wait_until(lambda: advance_past_version(table, first_result.version), 90)
        result, _ = attempt(lambda: write_rows(argument, transaction_id=transaction_id))
        if result != first_result:
            denials[name] = format_result(result)
finish(not denials, "each repeat returns the first result", denials)
