"""`pennon drain` of a healthy, idle cluster never returns, although the table has a warm second
copy and a third node is empty. No data is lost. The table takes 86% of a node's disk tier.
`--control` makes it 64%.
"""

import os
import subprocess
import time

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster
from support.vectors import create_vector_table

ROW_COUNT, TIMEOUT_S = 50_000 if IS_CONTROL else 65_000, 30

if __name__ == "__main__":
    for _ in range(
        6
    ):  # The empty node must outrank the replica, which depends on the hash of the table id.
        with start_cluster(
            voter_count=1, cache={"disk_bytes": 248 << 20}, store_latency_ms=(0, 0)
        ) as cluster:
            create_vector_table(cluster.api.connect(), "t", ROW_COUNT)
            time.sleep(10)
            environment = os.environ | {
                "PENNON_URL": ",".join(cluster.api.urls),
                "PENNON_API_KEY": cluster.api.api_key,
            }
            command = [cluster.binary, "drain", str(cluster.get_primary("t").id)]
            result, duration_s = attempt(
                lambda: subprocess.run(
                    command, env=environment, capture_output=True, timeout=TIMEOUT_S, check=True
                )
            )
            print(cluster.run_command("placement", "t"))
        if isinstance(result, Exception):
            break
    finish(
        not isinstance(result, Exception),
        "`drain` returns",
        f"{type(result).__name__} after {duration_s:.0f} s",
    )
