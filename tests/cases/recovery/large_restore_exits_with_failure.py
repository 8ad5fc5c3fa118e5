"""`pennon restore` exits with "no answer within 60s" while the leader goes on with the restore.

Trigger: the archive takes over 60 s to read, as that of tens of thousands of tables does. Here a proxy
slows its reads for 65 s. With --control it does not.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish
from support.tcp_proxies import TcpProxy

SETTINGS = {"ownership_lease_ms": 2000, "archive_interval_ms": 600_000}


def delay_archive_read(data):
    if b"_pennon/archive/" in data.partition(b"\r\n")[0] and time.time() < slow_until:
        time.sleep(1)


cluster = Deployment(1, 1, SETTINGS, latency_ms=(0, 0))
proxy = TcpProxy(cluster.store["endpoint"])
cluster.voters[0].config["store"] = cluster.store | {"endpoint": f"http://{proxy.address}"}
with cluster:
    table = cluster.connect().create_table("t", [{"id": 0}])
    # A restore reads the trailers of these objects one after the other, with three requests each.
    for index in range(1, 30):
        table.append([{"id": index}])
        cluster.require_command("archive")
    cluster.recreate_cluster()
    slow_until, proxy.before_request = time.time() + (0 if IS_CONTROL else 65), delay_archive_read
    status, output = cluster.run_command("restore", timeout_s=300)
finish(status == 0 and "restored_version" in output.lower(), "the restored versions", output)
