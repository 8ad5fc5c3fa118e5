"""`force-admit` loses an unarchived commit, and keeps the table's id because the archive is not ahead
of the log. A later append gets the lost version number, row id and fragment id. A native snapshot of
the lost version, which stays usable, then takes the later row in place of its own, and its delete of
its own row id removes that row, which was acknowledged after the recovery. A pylance handle's
`delete("id = 10")` does the same.
With --control the surviving voter has the commit.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

with Deployment(cache_count=1, latency_ms=(0, 0)) as cluster:
    database, names = cluster.connect(), ["native", "lance"]
    tables = {name: database.create_table(name, [{"id": 0}], primary_key="id") for name in names}
    cluster.require_command("archive")
    survivor = None if IS_CONTROL else cluster.stop_follower()
    row_ids = tables["native"].append([{"id": 10}]).row_ids
    tables["lance"].append([{"id": 10}])
    snapshot, dataset = tables["native"].snapshot(), tables["lance"].snapshot().to_lance()
    cluster.recover_from_lost_majority(survivor or cluster.stop_follower())

    tables = {name: cluster.connect().open_table(name) for name in names}
    for table in tables.values():
        table.append([{"id": 20}])
    taken_keys, _ = attempt(lambda: snapshot.take(row_ids)["id"].to_pylist())
    print(format_result(attempt(lambda: snapshot.delete(row_ids=row_ids))[0]))
    print(format_result(attempt(lambda: dataset.delete("id = 10"))[0]))
    live_keys = {name: table.get(keys=[0, 20])["id"].to_pylist() for name, table in tables.items()}
    finish(
        taken_keys != [20] and all(keys == [0, 20] for keys in live_keys.values()),
        "the snapshot takes key 10 or fails, and keys 0 and 20 stay live in both tables",
        f"the snapshot takes {format_result(taken_keys)}; live keys: {live_keys}",
    )
