"""A column is a dictionary whose values are run-end encoded, and one of its keys is null. The write
is acknowledged, and stores another row's value in place of the null. In the control the
dictionary's values are a plain array.
"""

import pyarrow as pa
import pyarrow.compute
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

import pennon

values = pa.array(["alice", "bob"])
owners = pa.DictionaryArray.from_arrays(
    [1, None, 0], values if IS_CONTROL else pyarrow.compute.run_end_encode(values)
)
owners.validate(full=True)
with Cluster(*SMALL_CLUSTER) as cluster:
    schema = pa.schema([("id", pa.int64()), ("owner", pa.string())])
    table = cluster.connect().create_table("t", schema, primary_key="id")
    result, _ = attempt(lambda: table.append(pa.table({"id": [0, 1, 2], "owner": owners})))
    stored_owners = table.get([0, 1, 2])["owner"].to_pylist()
finish(
    isinstance(result, pennon.InvalidInputError) or stored_owners == owners.to_pylist(),
    f"a refusal, or {owners.to_pylist()}",
    stored_owners,
)
