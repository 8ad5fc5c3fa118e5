"""After all voters' disks are rolled back, a running cache node serves lost commits as `latest`.

Trigger: the voters' disks are copied, each table gets an upsert, and the cache node closes the idle
tables. The voters restart from the copies before the next archive. `max_idle_table_count=1` stands
for a node with over 4,096 tables. With --control the voters keep their disks.

Effect: `latest` has a version and a row that the catalog lacks, with no error. After a restart the
same node returns the older version.
"""

import time

import pyarrow as pa
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish

TABLE_NAMES = [f"t{index}" for index in range(6)]


def read_latest(name):
    """The version and the value, or None after a refusal."""
    response, _ = attempt(lambda: cluster.post(f"table/{name}/take", {"keys": [1]}))
    if not isinstance(response, Exception) and response.ok:
        rows = pa.ipc.open_stream(response.content).read_all()
        return int(response.headers["x-pennon-version"]), rows["text"][0].as_py()


with Deployment(
    3, 1, {"archive_interval_ms": 3_600_000}, {"max_idle_table_count": 1}, latency_ms=(1, 3)
) as cluster:
    database, [node] = cluster.connect(), cluster.caches
    tables = [database.create_table(it, [{"id": 1, "text": "old"}], "id") for it in TABLE_NAMES]
    cluster.require_command("archive")
    cluster.stop(*cluster.voters)
    for voter in cluster.voters:
        cluster.back_up_disk(voter)
    cluster.start(*cluster.voters)
    cluster.require_ready()
    for table in tables:
        table.upsert([{"id": 1, "text": "new"}])
    time.sleep(8)
    cluster.stop(*cluster.voters)
    for voter in [] if IS_CONTROL else cluster.voters:
        cluster.roll_back_disk(voter)
    cluster.start(*cluster.voters)
    poll_until(lambda: node.process.poll() or any(map(read_latest, TABLE_NAMES)), 40)
    time.sleep(5)
    running_results = list(map(read_latest, TABLE_NAMES))
    cluster.stop(node)
    cluster.start(node)
    cluster.require_ready(node)
    restarted_results = list(map(read_latest, TABLE_NAMES))
assert None not in restarted_results + (running_results if IS_CONTROL else [])
finish(
    all(it[0] in (None, it[1]) for it in zip(running_results, restarted_results, strict=True)),
    "each read is refused, or equals the catalog's head",
    f"the running node: {running_results}; after its restart: {restarted_results}",
)
