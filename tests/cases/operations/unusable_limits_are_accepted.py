"""A node accepts limits with which its requests fail, and panics on the largest `max_connection_count`.

Each value must stop the node at start-up, with an error that names its key.
`--control` uses `max_grant_age_s = 0`, which was always refused.
"""

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish

with Deployment(1, 1, latency_ms=(1, 3)) as cluster:
    cache, voter = cluster.caches[0], cluster.voters[0]
    store_config = {"store": cluster.store | {"retry_timeout_ms": 0}}
    trials = [
        (cache, "max_connection_count", {"max_connection_count": 0}),
        (cache, "max_connection_count", {"max_connection_count": 2**63 - 1}),
        (cache, "gateway_credential_lifetime_s", {"gateway_credential_lifetime_s": 0}),
        (cache, "store.retry_timeout_ms", store_config),
        (voter, "store.retry_timeout_ms", store_config),
    ]
    if IS_CONTROL:
        trials = [(cache, "max_grant_age_s", {"max_grant_age_s": 0})]
    accepted_keys = []
    for node, key, config in trials:
        cluster.stop(node)
        log_offset = len(cluster.read_log(node))
        cluster.start(node, **config)
        exit_status = poll_until(node.process.poll, 15)
        if exit_status != 1 or key not in cluster.read_log(node)[log_offset:]:
            accepted_keys.append((node.role, key, exit_status))
finish(not accepted_keys, "each value is refused", accepted_keys)
