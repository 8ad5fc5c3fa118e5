"""LanceDB's `db://` client checks out a missing version. It raises `ValueError`, as a local table does,
only if `describe` answers 404. The control checks out a local table.
"""

import tempfile

import lancedb
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.searches import connect_remote_client

rows = pa.table({"id": [1]})
with Cluster(*SMALL_CLUSTER) as cluster, tempfile.TemporaryDirectory() as directory:
    cluster.connect().create_table("t", rows)
    lancedb.connect(directory).create_table("t", rows)
    database = lancedb.connect(directory) if IS_CONTROL else connect_remote_client(cluster)
    result, _ = attempt(lambda: database.open_table("t").checkout(99))
finish(isinstance(result, ValueError), "ValueError", format_result(result))
