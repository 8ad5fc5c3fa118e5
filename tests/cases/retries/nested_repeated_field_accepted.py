"""commit_transaction gets `removed_fragment_ids` twice inside `transaction`. A repeated JSON field
must get InvalidInput, but the first is dropped and the commit is acknowledged with half of its
deletes. `--control` sends one list.
"""

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

fields = (
    '"removed_fragment_ids": [0, 1]'
    if IS_CONTROL
    else '"removed_fragment_ids": [0], "removed_fragment_ids": [1]'
)

with Cluster(*FAST_STORE, "--cache-nodes", 1) as cluster:
    cluster.connect().create_table("t", [{"id": 0}]).append([{"id": 1}])
    status = cluster.post(
        "/v1/table/t/commit_transaction", f'{{"transaction": {{"read_version": 2, {fields}}}}}'
    ).status_code
    row_count = cluster.post("/v1/table/t/count_rows", {}).json()
finish(
    (status, row_count) in [(400, 2), (200, 0)],
    "status 400 with 2 rows, or status 200 with 0 rows",
    f"status {status} with {row_count} rows",
)
