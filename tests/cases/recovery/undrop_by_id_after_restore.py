"""Three tables are dropped under one name, and a restore replaces their ids. An undrop with the
earlier id of the first gets `TableNotFound`, and nothing shows the new id. A forced admission does the same.

Promise: C4. With --control the catalog is not restored.
"""

import re

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

with Deployment(1, 1, {"ownership_lease_ms": 2000}, latency_ms=(0, 0)) as cluster:
    database, table_ids = cluster.connect(), []
    for value in range(3):
        database.create_table("t", [{"id": 0, "value": value}], primary_key="id")
        table_ids.append(cluster.post("table/t/describe").headers["x-pennon-table-id"])
        database.drop_table("t")
    if not IS_CONTROL:
        cluster.require_command("archive")
        cluster.recreate_cluster()
        cluster.require_command("restore")
    _, output = cluster.run_command("undrop", "t", "--table-id", table_ids[0])
    print(output)
    if match := re.search(rf"table_id (\d+) at tables/{table_ids[0]}\.lance", output):
        cluster.require_command("undrop", "t", "--table-id", match[1])
    rows, _ = attempt(lambda: cluster.connect().open_table("t").get(keys=[0])["value"].to_pylist())
finish(rows == [0], [0], format_result(rows))
