"""A table's primary loses its link to the store. Every new `to_lance()` dataset is still opened there,
so its scans of uncached files and its commits hang or fail. With --control no link is cut.
"""

import os
import threading
import time

import pyarrow as pa
from support.harness import IS_CONTROL, finish
from support.network import require_condition, start_cluster

TIMEOUT_S = 60


def build_rows(first_id, row_count):
    ids = range(first_id, first_id + row_count)
    return pa.table({"id": ids, "payload": [os.urandom(100_000) for _ in ids]})


def record_outcome(name, operation):
    outcomes[name] = f"no answer within {TIMEOUT_S} s"
    try:
        operation()
        outcomes[name] = "ok"
    except Exception as error:
        outcomes[name] = str(error)[:200]


with start_cluster() as cluster:
    api, outcomes = cluster.api, {}
    os.environ.update(
        AWS_ENDPOINT_URL=api.store_url,
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="pennon",
        AWS_SECRET_ACCESS_KEY=api.store_secret,
    )
    table = api.connect().create_table("t", build_rows(0, 1), "id")
    time.sleep(3)
    primary = cluster.get_primary("t")
    other_url = next(url for url in api.urls if url != primary.url)
    if not IS_CONTROL:
        cluster.cut([primary], [cluster.store])
    table.append(build_rows(1, 15))
    # A node reports an outage from its fifth second on.
    time.sleep(7)
    snapshot = api.connect().open_table("t").snapshot()
    operations = {
        "to_lance scan": lambda: snapshot.to_lance().to_table(),
        "to_lance append": lambda: snapshot.to_lance().insert(build_rows(100, 1)),
    }
    threads = [
        threading.Thread(target=record_outcome, args=item, daemon=True)
        for item in operations.items()
    ]
    deadline = time.time() + TIMEOUT_S
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(max(0, deadline - time.time()))
    record_outcome("scan on another node", lambda: api.open_lance("t", url=other_url).to_table())
    record_outcome("native get", lambda: table.get([3]))
    final_outcomes = dict(outcomes)
    cluster.heal()
    require_condition(
        lambda: table.describe().url == cluster.get_primary("t").url, "the URL is the primary's"
    )
finish(set(final_outcomes.values()) == {"ok"}, "every operation succeeds", final_outcomes)
