"""pylance creates a declared table through its URI and the issued `storage_options`.

The committed version has stable row ids, and the handle keeps its own manifest, which has none. So
every later commit of that handle is refused. In the control, the table opts out of the row ids.
"""

import lance
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
)
from support.lance_clients import keep_row_addresses, open_dataset

with Cluster(*SMALL_CLUSTER) as cluster:
    declaration, rows = call_route(cluster, "declare"), pa.table({"id": [1, 2]})
    dataset = lance.write_dataset(
        keep_row_addresses(rows) if IS_CONTROL else rows,
        declaration["location"],
        storage_options=declaration["storage_options"],
    )
    result, _ = attempt(lambda: dataset.delete("id = 1"))
    keys = open_dataset(cluster).to_table()["id"].to_pylist()
finish(keys == [2], [2], f"{keys} after {format_result(result)}")
