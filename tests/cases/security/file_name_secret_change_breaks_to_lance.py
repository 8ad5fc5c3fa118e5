"""`file_name_secret` changes in a rolling restart. On a connection that has opened a version before,
every new `to_lance()` dataset of it fails, since the session caches the old file names.

With --control the secret stays.
"""

import signal

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, wait_until

import pennon


def count_rows(db):
    return db.open_table("t").snapshot().to_lance().to_table().num_rows


with Deployment(
    voter_count=1, cache_count=2, latency_ms=(0, 0), cache={"file_name_secret": "a" * 32}
) as cluster:
    db = cluster.connect()
    table = db.create_table("t", [{"id": 0}], primary_key="id")
    table.append([{"id": 1}])
    assert count_rows(db) == 2
    for node in cluster.caches:
        if not IS_CONTROL:
            node.config["file_name_secret"] = "b" * 32
        cluster.stop(node, signal_number=signal.SIGTERM)
        cluster.start(node)
        cluster.require_ready(node)
    assert count_rows(cluster.connect()) == 2
    assert wait_until(lambda: isinstance(attempt(lambda: db.open_table("t"))[0], pennon.Table), 30)
    results = [attempt(lambda: count_rows(db))[0] for _ in range(3)]
finish(
    results == [2] * 3,
    "2 rows in each of 3 reopened datasets",
    [str(result)[:110] for result in results],
)
