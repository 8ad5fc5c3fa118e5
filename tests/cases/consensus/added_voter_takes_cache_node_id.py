"""A voter is added with the node_id of a running cache node, such as 4 beside `pennon dev`.
`add-voter` succeeds, and the cache node, which had the id first, exits at the next change of
leader. With --control the id is unused.
"""

import signal
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=2) as cluster:
    cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    cache_node = cluster.caches[1]
    voter = cluster.add_voter_node(4 if IS_CONTROL else cache_node.id)
    cluster.update_peers(voter)
    cluster.start(voter)
    time.sleep(4)
    status, output = cluster.run_command(
        "membership", "add-voter", voter.id, voter.config["rpc_address"]
    )
    cluster.stop(cluster.get_leader(), signal_number=signal.SIGTERM)
    time.sleep(5)
    cache_status = cache_node.process.poll()
    finish(
        cache_status is None,
        "the cache node keeps running",
        f"add-voter exited with {status} {output!r}; the cache node's exit status is {cache_status}: {cluster.read_log(cache_node).splitlines()[-1]}",
    )
