"""A table with a retention of 0 takes commits without a pause. Its exports fail with "past its
retention", so plain Lance reads only its first version. A retention of a few seconds fails most
attempts. With --control the retention is 60 s.
"""

import json
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(
    voter_count=1, cache_count=1, cache={"export_interval_s": 3}, latency_ms=(0, 0)
) as cluster:
    table = cluster.connect().create_table(
        "t", [{"id": 0}], primary_key="id", retention_s=60 if IS_CONTROL else 0
    )
    deadline = time.time() + 35
    while time.time() < deadline:
        table.upsert([{"id": 1}])
        time.sleep(0.02)
    (status,) = json.loads(cluster.require_command("tables", "--json"))
    messages = [
        failure["message"]
        for failure in json.loads(cluster.require_command("status", "--json"))["job_failures"]
    ]
    finish(
        status["exported_version"] > status["version"] / 2,
        "a recent export after 35 s with export_interval_s=3",
        f"version {status['version']}, exported version {status['exported_version']}; {messages}",
    )
