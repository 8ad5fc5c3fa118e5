"""`remove-cache-node` reports success for a running node, which rejoins at once and is no longer drained.

Broken promise: cli.md (it removes a stopped node, and a node stays drained until `--undo`).
`--control` omits the removal before the stop.
"""

import json
import time

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish

with Deployment(1, 2, latency_ms=(1, 3)) as cluster:
    node = cluster.caches[1]

    def list_drain_flags():
        nodes = json.loads(cluster.require_command("status", "--json"))["cache_nodes"]
        return [entry["is_draining"] for entry in nodes if entry["id"] == node.id]

    cluster.require_command("drain", node.id)
    arguments = ("membership", "remove-cache-node", node.id)
    is_refused = IS_CONTROL or "is running" in cluster.run_command(*arguments)[1]
    time.sleep(2)
    drain_flags = list_drain_flags()
    cluster.stop(node)
    cluster.require_command(*arguments)
    is_removed = bool(poll_until(lambda: not list_drain_flags()))
result, expected = (is_refused, drain_flags, is_removed), (True, [True], True)
finish(result == expected, expected, result)
