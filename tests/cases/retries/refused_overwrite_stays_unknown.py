"""A REST `create?mode=overwrite` that can never land gets the retryable 504 OutcomeUnknown on every repeat.

Trigger: two clients with one write key overwrite a free name at once, each with its own transaction id. With
--two-keys, one overwrite of an existing table is sent at once with an admin key and a write key, under one id.

Broken promises: W11, a repeat gets the first outcome; B5, the loser of a conflict gets a clear rejection.

Cause: the rows commit to the staged table, and `PublishTable` then records AlreadyExists, which `overwrite_table`
turns into PermissionDenied. `may_have_landed` (outcomes.rs) counts the staged commit although the publishing id has a
recorded rejection, so `confirm_refusal` never confirms. With --control the two requests are sent in turn.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, create_key, finish


def overwrite_table(name, key, transaction_id, delay_s=0):
    time.sleep(delay_s)
    query = {"mode": "overwrite", "transaction_id": transaction_id}
    return cluster.post(
        f"/v1/table/{name}/create", pa.table({"id": [1]}), key=key, **query
    ).status_code


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1) as cluster:
    database, write_key, statuses = cluster.connect(), create_key(cluster, "tenant", "write"), []
    for index in range(40):
        name, first_id = f"tenant$t{index}", database.create_transaction_id()
        requests = [
            (name, write_key, first_id),
            (name, write_key, database.create_transaction_id()),
        ]
        if "--two-keys" in sys.argv:
            database.create_table(name, [{"id": 0}])
            requests = [(name, cluster.key, first_id), (name, write_key, first_id, 0.01)]
        with ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
            list(pool.map(lambda request: overwrite_table(*request), requests))
        statuses += [overwrite_table(*request) for request in requests]
finish(
    504 not in statuses,
    "200 or 403 for each repeat",
    {it: statuses.count(it) for it in set(statuses)},
)
