"""A write is in flight during a forced admission, after which the catalog has forgotten its transaction
id. The native client repeats it for all of `write_timeout`, although no repeat can learn the outcome.
With --control the write has a new id.
"""

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, attempt, finish, format_result

import pennon

WRITE_TIMEOUT_S = 60

with Deployment(3, 1, latency_ms=(0, 0)) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}])
    transaction_id = cluster.post("transaction-id").json()["transaction_id"]
    cluster.recover_from_lost_majority(cluster.stop_follower())
    assert poll_until(lambda: cluster.connect().open_table("t") is not None)
    if IS_CONTROL:
        transaction_id = None
    error, duration_s = attempt(lambda: table.append([{"id": 1}], transaction_id=transaction_id))
expected_type = pennon.NotFoundError if IS_CONTROL else pennon.OutcomeUnknownError
finish(
    isinstance(error, expected_type) and duration_s < WRITE_TIMEOUT_S - 1,
    f"{expected_type.__name__} before the default timeout of {WRITE_TIMEOUT_S} s",
    f"{format_result(error)} after {duration_s:.0f} s",
)
