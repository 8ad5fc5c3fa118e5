"""One of three cache nodes has a disk that stops completing writes. Every table whose primary it is
stops committing. No data is lost. `--control` makes the same writes fail with EIO.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow as pa
import requests
from support.harness import attempt, finish
from support.network import NetworkCluster

TIMEOUT_S, DIMENSION = 10, 768
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int descriptor, const void *data, size_t size, off64_t offset) {
    while (access(getenv("DISK_FAULT_FILE"), F_OK) == 0) {
        if (IS_CONTROL) { errno = EIO; return -1; }
        usleep(10000);
    }
    return syscall(SYS_pwrite64, descriptor, data, size, offset);
}
"""


class DiskFaultCluster(NetworkCluster):
    def start(self, *nodes, **extra_config):
        for node in nodes:
            variables = {
                "LD_PRELOAD": f"{self.directory}/disk.so",
                "DISK_FAULT_FILE": f"{self.directory}/fault-{node.id}",
            }
            with mock.patch.dict(os.environ, variables):
                super().start(node, **extra_config)


def build_rows(first_id, row_count):
    vectors = pa.FixedSizeListArray.from_arrays(
        np.random.random(row_count * DIMENSION).astype("f4"), DIMENSION
    )
    return pa.table({"id": np.arange(first_id, first_id + row_count), "vector": vectors})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="pennon-") as directory:
        command = [
            "cc",
            "-shared",
            "-fPIC",
            f"-DIS_CONTROL={int('--control' in sys.argv)}",
            "-x",
            "c",
            "-",
            "-o",
            f"{directory}/disk.so",
        ]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
        with DiskFaultCluster(
            Path(directory), voter_count=1, cache={"disk_bytes": 256 << 20}
        ) as cluster:
            table = cluster.api.connect(write_timeout_s=TIMEOUT_S).create_table(
                "t", build_rows(0, 100), primary_key="id"
            )
            primary = cluster.get_primary("t")
            Path(f"{directory}/fault-{primary.id}").touch()
            for first_id in range(100, 10_000, 50):  # 30 MB of small commits fill the write queue.
                table.append(build_rows(first_id, 50))
            time.sleep(1)
            calls = {
                "2,000-key append": lambda: table.append(
                    pa.table({"id": np.arange(20_000, 22_000)})
                ),
                "first 1-row upsert": lambda: table.upsert(build_rows(1, 1)),
                "second 1-row upsert": lambda: table.upsert(build_rows(2, 1)),
                "900 KB append": lambda: table.append(build_rows(30_000, 300)),
                "REST take on the primary": lambda: cluster.api.send(
                    "t/take", {"keys": [5]}, primary.url, timeout_s=TIMEOUT_S
                ),
            }
            failed_calls = [
                name for name, call in calls.items() if isinstance(attempt(call)[0], Exception)
            ]
            ready_status, status = (
                requests.get(f"{primary.url}/ready", timeout=5).status_code,
                cluster.run_command("status"),
            )
    finish(
        not failed_calls,
        "every request is answered, since two healthy nodes and the store remain",
        f"no answer in {TIMEOUT_S} s: {failed_calls}; /ready {ready_status}; {status.count('serving')} nodes serving; "
        f"failing job listed: {'FAILING' in status}",
    )
