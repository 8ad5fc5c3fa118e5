"""A dead voter is replaced at a new address, and its old machine later boots again. The admitted
voter exits, and the old process, to which no peer sends, runs on. With --control the old machine
stays down.
"""

import time

from support.deployment import Deployment, Node
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1) as cluster:
    cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    voter = cluster.voters[2]
    old_machine = Node(
        "old", "catalog", voter.config | {"metrics_address": cluster.reserve_address()}
    )
    cluster.nodes.append(old_machine)
    voter.config |= {
        "rpc_address": cluster.reserve_address(),
        "data_dir": f"{cluster.directory}/new-machine",
    }
    cluster.update_peers()
    cluster.stop(*cluster.voters)
    cluster.start(*cluster.voters)
    cluster.require_ready()
    if not IS_CONTROL:
        cluster.start(old_machine)
    time.sleep(8)
    status = voter.process.poll()
    finish(
        status is None,
        "the voter at the address in `peers` keeps running",
        f"exit status {status}: {cluster.read_log(voter).splitlines()[-1]}",
    )
