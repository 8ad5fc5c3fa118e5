"""A node that cannot reach its peers reports a table as warm with none of its pages. `drain` exits
0, and the warm copies are dropped. No data is lost. The partition between the cache nodes lasts
only for the drains. `--control` leaves it out.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import requests
from support.harness import IS_CONTROL, finish
from support.network import RESET, start_cluster
from support.vectors import create_vector_table

ROW_COUNT = 10_000


def get_store_read_bytes(cluster):
    headers = {"authorization": f"Bearer {cluster.api.store_secret}"}
    return requests.get(
        f"{cluster.api.store_url}/_control/counters", headers=headers, timeout=10
    ).json()["read_bytes"]


if __name__ == "__main__":
    with start_cluster(voter_count=1, cache={"export_requests_per_s": 0}) as cluster:
        table = create_vector_table(cluster.api.connect(), "t", ROW_COUNT)
        replica_ids = [
            entry["node_id"]
            for entry in json.loads(cluster.run_command("placement", "t", "--json"))
        ]
        replicas = [node for node in cluster.caches if node.id in replica_ids]
        if not IS_CONTROL:
            cluster.cut([node for node in cluster.caches if node not in replicas], replicas, RESET)
        with ThreadPoolExecutor(1) as pool:
            drains = [pool.submit(cluster.run_command, "drain", str(it)) for it in replica_ids]
            time.sleep(10)
            cluster.heal()
            for drain in drains:
                drain.result()
        time.sleep(8)
        initial_bytes = get_store_read_bytes(cluster)
        for row_id in range(0, ROW_COUNT, 100):
            table.take([row_id])
        read_mb = (get_store_read_bytes(cluster) - initial_bytes) / 1e6
    finish(
        read_mb < 1,
        "fetches after the drains read nothing from the store",
        f"they read {read_mb:.0f} MB of a 31 MB table",
    )
