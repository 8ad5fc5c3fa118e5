"""A sole voter with an intact log takes another cluster's archive for its own, and exits at each create.

Trigger: two clusters are created on one bucket, and the younger one claims it. It is stopped and `_pennon/owner` is
deleted, as the refusal of the older one's create advises. The older one then creates a table. No disk or clock fault.
Broken promise: catalog.md, Cleanup ("To reuse a bucket without its tables, stop the old cluster and delete
`_pennon/owner`"). The voter demands an empty `data_dir`, which loses its namespaces and API keys.
`--control` creates the other cluster first.
"""

import os
import time

from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, attempt, finish

CONFIG = {"ownership_lease_ms": 3000}
with Deployment(1, 1, CONFIG, latency_ms=(1, 3)) as older:
    os.environ["AWS_ENDPOINT_URL"] = older.store["endpoint"]
    time.sleep(2)
    with Deployment(1, 1, CONFIG, store=older.store) as younger:
        cluster, other = (younger, older) if IS_CONTROL else (older, younger)
        [voter] = cluster.voters
        other.connect().create_table("other", [{"id": 1}])
        other.require_command("archive")
        other.stop(*other.voters, *other.caches)
        create_s3_client(cluster.store).delete_object(Bucket="pennon", Key="_pennon/owner")
        database = cluster.connect(write_timeout_s=5)
        for _ in range(2):
            result, _ = attempt(lambda: database.create_table("t", [{"id": 2}]))
            if not poll_until(voter.process.poll, 2):
                finish(not isinstance(result, Exception), "the create lands", repr(result))
            line = cluster.read_log(voter).splitlines()[-1]
            cluster.start(voter)
            cluster.is_ready(voter, 3)
finish(False, "the create lands", f"the voter exits, also after a restart: {line}")
