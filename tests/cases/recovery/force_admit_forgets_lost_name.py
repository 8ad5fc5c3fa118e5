"""`force-admit` loses the entry that gave a table its name, and a new table takes the name. A REST
write with the lost table's version and no `table_id` lands in the new one. The entry is a rename
whose disks are emptied, or a create whose disk is rolled back. Both must be detected despite `--trust-disks`.
"""

import time

import pyarrow as pa
from support.deployment import Deployment
from support.harness import finish


def lose_rename(cluster):
    survivor = cluster.stop_follower()
    cluster.post("table/first/rename", {"new_table_name": "lost"}).raise_for_status()
    cluster.recover_from_lost_majority(survivor, "--trust-disks")


def lose_create(cluster):
    survivor = cluster.stop_follower()
    rolled_back = cluster.get_leader()
    cluster.back_up_disk(rolled_back)
    cluster.connect().create_table("lost", [{"id": 0}], primary_key="id")
    cluster.stop(*cluster.voters)
    cluster.roll_back_disk(rolled_back)
    cluster.start(survivor, rolled_back)
    time.sleep(3)
    cluster.force_admission(survivor, rolled_back, trust_disks=True)
    cluster.require_ready(survivor, rolled_back, *cluster.caches)


responses = []
for lose_entry in [lose_rename, lose_create]:
    with Deployment(cache_count=1, catalog={"archive_interval_ms": 600_000}) as cluster:
        cluster.connect().create_table("first", [{"id": 0}], primary_key="id")
        lose_entry(cluster)
        cluster.connect().create_table("lost", [{"id": 0}], primary_key="id")
        responses.append(cluster.post("table/lost/insert", pa.table({"id": [1]}), base_version=1))
finish(
    all(response.status_code == 400 and "table_id" in response.text for response in responses),
    "both inserts are refused for lack of table_id",
    [(response.status_code, response.text[:90]) for response in responses],
)
