"""Two intact voters restart without the third, and are admitted with `force-admit --trust-disks`,
which loses nothing. From then on a REST write with `base_version` and no `table_id` gets 400
on every table that is created later, even under a new name. With --control all three voters restart.
"""

import time

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1, latency_ms=(1, 2)) as cluster:
    cluster.connect().create_table("earlier", [{"id": 0}], primary_key="id")
    voters = cluster.voters if IS_CONTROL else cluster.voters[:2]
    cluster.stop(*cluster.voters)
    cluster.start(*voters)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.force_admission(*voters, trust_disks=True)
    cluster.require_ready(*voters)
    cluster.connect().create_table("later", [{"id": 0}], primary_key="id")
    responses = [
        cluster.post(f"table/{name}/insert", pa.table({"id": [1]}), base_version=1)
        for name in ["earlier", "later"]
    ]
finish(
    all(response.ok for response in responses),
    "both inserts with base_version=1 land",
    [(response.status_code, response.text[:90]) for response in responses],
)
