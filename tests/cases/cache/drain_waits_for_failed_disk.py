# load: heavy
"""A drain does not end while another cache node's disk fails every write with EIO. That node reports
the disk's capacity as free, so it stays the target of the copies, and never covers them.
With --control its disk works.
"""

import os
import subprocess
import time
from pathlib import Path

from support.harness import BINARY, FAST_STORE, IS_CONTROL, Cluster, attempt, finish
from support.placement import connect_all, create_tables, list_replicas

TIMEOUT_S = 45
SIZES = ["--disk-bytes", "1GiB", "--memory-bytes", "192MiB"]
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    if (access(getenv("DISK_FAULT_FILE"), F_OK) == 0) { errno = EIO; return -1; }
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
}
"""

with Cluster("--catalog-nodes", 1, "--cache-nodes", 3, *SIZES, *FAST_STORE) as cluster:
    library_path, fault_path = Path(cluster.dir, "disk.so"), Path(cluster.dir, "fault")
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    _, source, target = cluster.caches
    cluster.kill(target)
    cluster.start(
        target, prefix=["env", f"LD_PRELOAD={library_path}", f"DISK_FAULT_FILE={fault_path}"]
    )
    create_tables(connect_all(cluster), 24, 5000)
    time.sleep(5)
    if not IS_CONTROL:
        fault_path.touch()
    environment = {**os.environ, "PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.key}
    command = [BINARY, "drain", str(source["id"])]
    result, duration_s = attempt(
        lambda: subprocess.run(
            command, env=environment, capture_output=True, check=True, timeout=TIMEOUT_S
        )
    )
    table_count = sum(source["id"] in node_ids for node_ids in list_replicas(cluster).values())
    copied_mib = cluster.metric(target, "pennon_warmed_bytes_total") / 2**20

finish(
    not isinstance(result, Exception),
    f"`pennon drain` ends within {TIMEOUT_S} s",
    f"after {duration_s:.0f} s the node holds {table_count} tables, and the target has copied "
    f"{copied_mib:.0f} MiB",
)
