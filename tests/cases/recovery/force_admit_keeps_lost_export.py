"""After `force-admit` has lost exported versions, new commits use their numbers again. Pennon
reports the new head as exported, but plain Lance reads the lost rows and none of the new ones. With
--control the surviving voter is not behind.
"""

import json

import lance
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish


def find_exported_table():
    [entry] = json.loads(cluster.require_command("tables", "--json"))
    return entry if entry["version"] == entry["exported_version"] else None


with Deployment(cache_count=1) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0, "text": "first"}], primary_key="id")
    survivor = cluster.get_leader() if IS_CONTROL else cluster.stop_follower()
    table.upsert([{"id": 0, "text": "before the recovery"}])
    assert poll_until(find_exported_table)
    cluster.recover_from_lost_majority(survivor)

    table = cluster.connect().open_table("t")
    table.upsert([{"id": 0, "text": "after the recovery"}])
    entry = poll_until(find_exported_table)
    dataset = lance.dataset(
        f"s3://pennon/{table.describe().location}", storage_options=cluster.get_storage_options()
    )
    failures = json.loads(cluster.require_command("status", "--json"))["job_failures"]
    rows, exported_rows = table.get(keys=[0]).to_pylist(), dataset.to_table().to_pylist()
    finish(
        rows == exported_rows or (not entry and failures),
        f"plain Lance reads {rows}, or `pennon status` reports a failed export",
        f"exported_version is {entry and entry['exported_version']}, job failures are {failures}, and plain Lance reads {exported_rows} at version {dataset.version}",
    )
