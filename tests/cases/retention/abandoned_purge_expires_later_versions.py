"""The node that runs a purge is paused, so the same call starts it on the next primary and ends.
The first node resumes, finishes its own run, and gives up the versions that have followed the call.

With --control that node is killed instead.
"""

import re
import signal
from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, finish, wait_until
from support.network import require_condition, start_cluster

import pennon


def has_logged(action):
    return f'action="{action}"' in (cluster.directory / f"cache-{primary.id}.log").read_text()


with start_cluster() as cluster, ThreadPoolExecutor() as executor:
    cluster.api.connect().create_table("t", [{"id": 1}, {"id": 2}], primary_key="id").delete([1])
    primary = cluster.get_primary("t")
    urls = [node.url for node in cluster.caches if node is not primary]
    table = pennon.connect(urls, cluster.api.api_key).open_table("t")
    purge = executor.submit(table.purge)
    require_condition(lambda: has_logged("start_purge"), "the primary runs the purge")
    cluster.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP, primary)
    # The call fails in the end, since it has missed that node.
    expected_version = int(re.search(r"the versions before (\d+)", str(purge.exception()))[1])
    table.append([{"id": 3}])
    cluster.send_signal(signal.SIGCONT, primary)
    wait_until(lambda: has_logged("purge_table"), 20)
    oldest_version = table.list_versions()[-1].version
finish(oldest_version == expected_version, f"versions from {expected_version}", oldest_version)
