"""Two voters lose their disks while the third is behind, and the operator runs `force-admit`. The
next table gets the id and the directory of a table that was lost, so a handle of the lost table
reads and deletes the rows of the new one. With --control the surviving voter is not behind.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=1) as cluster:
    cluster.connect().create_table("first", [{"id": 0}], primary_key="id")
    survivor = cluster.get_leader() if IS_CONTROL else cluster.stop_follower()
    scratch = cluster.connect().create_table(
        "scratch", [{"id": 1, "text": "scratch"}], primary_key="id"
    )
    scratch_id = scratch.describe().table_id
    cluster.recover_from_lost_majority(survivor)

    payroll = cluster.connect().create_table(
        "payroll", [{"id": 1, "text": "payroll"}], primary_key="id"
    )
    scratch_rows, _ = attempt(lambda: scratch.get(keys=[1]).to_pylist())
    deletion, _ = attempt(lambda: scratch.delete(keys=[1]))
    payroll_rows, payroll_id = payroll.get(keys=[1]).to_pylist(), payroll.describe().table_id
    finish(
        payroll_id != scratch_id and len(payroll_rows) == 1,
        "payroll has a new id and keeps its row",
        f"the ids are {scratch_id} and {payroll_id}; scratch.get: {scratch_rows!r}; scratch.delete: {deletion!r}; payroll then has {payroll_rows}",
    )
