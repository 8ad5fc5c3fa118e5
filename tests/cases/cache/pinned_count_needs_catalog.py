"""A REST `count_rows` with `version` and `table_id` gets 503 without the catalog, unlike a `take`."""

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(1, 1, latency_ms=(1, 3)) as cluster:
    cluster.connect().create_table("t", [{"id": 1}, {"id": 2}])
    table_id = cluster.post("table/t/describe").headers["x-pennon-table-id"]
    assert cluster.post("table/t/count_rows", {"version": 1}, table_id=table_id).text == "2"
    if not IS_CONTROL:
        cluster.stop(*cluster.voters)
    response = cluster.post("table/t/count_rows", {"version": 1}, table_id=table_id)
finish(response.text == "2", "2 rows", response.text)
