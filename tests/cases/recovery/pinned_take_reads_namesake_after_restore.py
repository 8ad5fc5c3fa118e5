"""After a recovery, a REST take with `version` and no `table_id` returns another table's rows.

Trigger: a client reads version 1 of table `t`. A restore or a forced admission loses the creation,
the overwrite or the rename that gave the table this name. Afterwards the name means another table.
With --control the catalog is archived before the recovery.

Effect: the take answers 200 with the rows of the other table, under the pinned version number.
"""

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

SETTINGS = {"ownership_lease_ms": 2000, "archive_interval_ms": 600_000}


def create_table(cluster, name, owner):
    rows = pa.table({"id": [1], "owner": [owner]})
    cluster.post(f"table/{name}/create", rows, mode="overwrite").raise_for_status()


def read_after_recovery(change, is_forced):
    with Deployment(3 if is_forced else 1, 1, SETTINGS, latency_ms=(0, 0)) as cluster:
        if change in ("overwrite", "rename"):
            create_table(cluster, "t", "earlier")
        if change != "first creation":
            create_table(cluster, "other", "read")
        cluster.require_command("archive")
        survivor = is_forced and cluster.stop_follower()
        if change == "rename":
            for name, new_name in [("t", "backup"), ("other", "t")]:
                body = {"new_table_name": new_name}
                cluster.post(f"table/{name}/rename", body).raise_for_status()
        else:
            create_table(cluster, "t", "read")
        if IS_CONTROL:
            cluster.require_command("archive")
        if survivor:
            cluster.recover_from_lost_majority(survivor)
        else:
            cluster.recreate_cluster()
            cluster.require_command("restore")
        if change.endswith("creation"):
            create_table(cluster, "t", "later")
        reply = cluster.post("table/t/take", {"row_ids": [0], "version": 1})
        if not reply.ok:
            return reply.json()["kind"]
        return pa.ipc.open_stream(reply.content).read_all()["owner"][0].as_py()


trials = [(change, False) for change in ["creation", "overwrite", "rename"]]
trials += [(change, True) for change in ["creation", "first creation"]]
actual = {trial: read_after_recovery(*trial) for trial in trials}
finish(set(actual.values()) == {"InvalidInput"}, "InvalidInput in each trial", actual)
