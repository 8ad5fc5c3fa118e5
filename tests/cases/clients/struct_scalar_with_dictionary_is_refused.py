"""A dict holds a pyarrow struct scalar with a dictionary-encoded timestamp or decimal field. The write
is refused with "DictionaryArray converter ... not implemented". e69c5f1 stored it, so 10f5f58 broke it.

Promise: V1 (a needless refusal). Cause: python/pennon/_values.py. `_build_struct_scalars` now builds each
field, and a dictionary type has no fields, so it goes to `pa.array` and not to `pa.repeat`.
--control leaves out the dictionary encoding.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

times = pa.array([1], pa.timestamp("ms"))
structs = pa.StructArray.from_arrays([times if IS_CONTROL else times.dictionary_encode()], ["time"])
with Cluster(*SMALL_CLUSTER) as cluster:
    schema = pa.schema([("value", pa.struct([("time", times.type)]))])
    table = cluster.connect().create_table("t", schema)
    result, _ = attempt(lambda: table.append([{"value": structs[0]}]))
finish(not isinstance(result, BaseException), "the row is stored", format_result(result))
