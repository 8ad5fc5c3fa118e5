"""A cache node pauses during `register`. The call is repeated on another node, a row is appended,
and the table is deregistered. The first node resumes and registers the state from before the
append, whose version number is then used again.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster, ThreadPoolExecutor(1) as executor:
    paused_node, other_node, _ = cluster.caches
    lance.write_dataset(
        pa.table({"id": [1]}),
        "s3://pennon/old/memories.lance",
        storage_options=cluster.api.get_store_options(),
    )

    def register_table(node):
        return attempt(
            lambda: cluster.api.post(
                "memories/register", {"location": "old/memories.lance"}, node.url
            )
        )

    if not IS_CONTROL:
        cluster.set_store_behavior(latency_ms=[500, 500])
        executor.submit(register_table, paused_node)
        time.sleep(0.9)  # It has listed the manifests, and has not written its fence.
    cluster.send_signal(signal.SIGSTOP, paused_node)
    cluster.set_store_behavior()
    register_table(other_node)
    acknowledged_version = cluster.api.post(
        "memories/insert", pa.table({"id": [2]}), other_node.url
    )["version"]
    cluster.api.post("memories/deregister", url=other_node.url)
    cluster.send_signal(signal.SIGCONT, paused_node)
    executor.shutdown()
    register_table(other_node)
    next_version = cluster.api.post("memories/insert", pa.table({"id": [3]}), other_node.url)[
        "version"
    ]
    ids = cluster.api.open_lance("memories").to_table()["id"].to_pylist()
    finish(
        ids == [1, 2, 3] and next_version > acknowledged_version,
        "ids [1, 2, 3], in ascending versions",
        f"ids {ids}; id 2 was acknowledged as version {acknowledged_version}, and id 3 as version {next_version}",
    )
