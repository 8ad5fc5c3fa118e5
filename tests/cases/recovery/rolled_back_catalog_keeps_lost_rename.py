# expected-failure: race
"""After all voters' disks are rolled back, a running cache node keeps a lost rename, and does not exit.

Trigger: the voters' disks are copied, and two renames give the name `t` to another table. The voters
restart from the copies while one cache node is paused for 4 s, so the metadata version passes that of
the renames. With --control the voters keep their disks.

Effect: the node gets only the later changes. The two nodes return different tables as `t`.
"""

import signal
import time

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish


def read_owner(node):
    """None after a refusal."""
    reply, _ = attempt(lambda: cluster.post("table/t/take", {"row_ids": [0]}, node=node))
    if not isinstance(reply, Exception) and reply.ok:
        return pa.ipc.open_stream(reply.content).read_all()["owner"][0].as_py()


with Deployment(3, 2, {"archive_interval_ms": 3_600_000}, latency_ms=(1, 3)) as cluster:
    for name in ["t", "other"]:
        cluster.connect().create_table(name, [{"owner": name}])
    time.sleep(3)
    cluster.require_command("archive")
    cluster.stop(*cluster.voters)
    for voter in cluster.voters:
        cluster.back_up_disk(voter)
    cluster.start(*cluster.voters)
    cluster.require_ready()
    for name, new_name in [("t", "backup"), ("other", "t")]:
        cluster.post(f"table/{name}/rename", {"new_table_name": new_name}).raise_for_status()
    first_node, paused_node = cluster.caches
    assert read_owner(paused_node) == "other"
    cluster.stop(*cluster.voters)
    paused_node.process.send_signal(signal.SIGSTOP)
    for voter in [] if IS_CONTROL else cluster.voters:
        cluster.roll_back_disk(voter)
    cluster.start(*cluster.voters)
    cluster.stop(first_node)
    cluster.start(first_node)
    cluster.require_ready(first_node)
    for index in range(10):
        cluster.post(f"namespace/n{index}/create").raise_for_status()
    time.sleep(4)
    paused_node.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    owners = [read_owner(node) for node in cluster.caches]
assert owners[0]
finish(owners[1] in (None, owners[0]), "a refusal, or one table on both nodes", owners)
