"""Runs rolling-restart.toml while its cluster is upgraded, rolled back, upgraded and finalized.

Usage: python tests/upgrade_benchmark.py NEXT_BINARY DIRECTORY [ARGUMENT of `pennon bench run`]...

NEXT_BINARY is what next_release.py prints. The exit status is the workload's.
"""

import subprocess
import sys
import time
from pathlib import Path

from cluster import BINARY, REPOSITORY_ROOT, run_command, start_cluster, wait_until
from rolling import NodeRestarter

CLUSTER_OPTIONS = ["--zones=3", "--cache-nodes=6", "--memory-bytes=512MiB", "--disk-bytes=1GiB"]
# The bench restarts no node of a running cluster, but applies the limit of the event.
EVENT_SETTING = 'event=[{at_s=0,action="restart_nodes",degraded_s=0}]'
WORKLOAD_SETTINGS = [EVENT_SETTING, "data.rows=300000", "data.tables=600", "warmup_s=5"]
WARMUP_S = 10
RESTART_INTERVAL_S = 2


def run_benchmark(next_binary: str, directory: Path, arguments: list[str]) -> int:
    with start_cluster(directory, *CLUSTER_OPTIONS) as cluster, NodeRestarter(cluster) as restarter:
        command = [BINARY, "bench", "run", REPOSITORY_ROOT / "workloads/rolling-restart.toml"]
        command += [f"--set={setting}" for setting in WORKLOAD_SETTINGS]
        command += [f"--url={node['url']}" for node in cluster.get_nodes("cache")]
        with subprocess.Popen([*command, f"--api-key={cluster.api_key}", *arguments]) as workload:
            wait_until(lambda: cluster.sum_metric("pennon_commit_seconds_count") > 2000, "it runs")
            time.sleep(WARMUP_S)
            for binary in [next_binary, BINARY, next_binary]:
                for node in restarter.nodes:
                    print(f"{time.time():.1f}: restarting {node['role']} {node['id']}", flush=True)
                    restarter.restart_node(node, binary)
                    time.sleep(RESTART_INTERVAL_S)
            run_command(cluster, "upgrade", "finalize")
            if workload.poll() is not None:
                raise RuntimeError("the workload ended before the upgrade; raise duration_s")
        return workload.returncode


if __name__ == "__main__":
    sys.exit(run_benchmark(sys.argv[1], Path(sys.argv[2]), sys.argv[3:]))
