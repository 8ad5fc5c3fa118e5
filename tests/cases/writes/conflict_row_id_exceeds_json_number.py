"""A table without stable row ids has fragment ids above 2^21, as after most restores. The `row_id` of a
REST conflict then exceeds 53 bits, so JavaScript reads that of another row, and no field has the exact one.
With --control the catalog is not restored.
"""

import json

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish
from support.lance_clients import keep_row_addresses

with Deployment(1, 1, {"ownership_lease_ms": 2000}, latency_ms=(0, 0)) as cluster:
    options = cluster.get_storage_options()
    lance.write_dataset(
        keep_row_addresses(pa.table({"id": [0]})), "s3://pennon/t.lance", storage_options=options
    )
    cluster.post("table/t/register", {"location": "t.lance"}).raise_for_status()
    # Each restore skips at least 2^20 fragment ids.
    for _ in range(0 if IS_CONTROL else 2):
        cluster.require_command("archive")
        cluster.recreate_cluster()
        cluster.require_command("restore")
    table = cluster.connect().open_table("t")
    result = table.append([{"id": 1}, {"id": 2}])
    row_id = (
        table.snapshot().to_lance().to_table(filter="id = 2", with_row_id=True)["_rowid"][0].as_py()
    )
    table_id = cluster.post("table/t/describe").headers["x-pennon-table-id"]
    query = {"table_id": table_id, "base_version": result.version}
    for expected_status in [200, 409]:
        response = cluster.post("table/t/delete_rows", {"row_ids": [str(row_id)]}, **query)
        assert response.status_code == expected_status, response.text
conflict = json.loads(response.text, parse_int=float)["conflict"]
parsed_row_id = int(conflict.get("row_id_string", conflict["row_id"]))
finish(parsed_row_id == row_id, row_id, parsed_row_id)
