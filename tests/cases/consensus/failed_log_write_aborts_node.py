# load: heavy
"""A node aborts at its first log line once a write to standard error fails.

Trigger: the process that reads the nodes' logs from a pipe exits (EPIPE). Nothing happens until the
next event that is logged. Then the leader crashes, which is a minority fault: each voter that wins the
election and each cache node logs a line, and dies with SIGABRT and no message. With `--full-disk`,
the log of one restarted cache node is on a full disk (ENOSPC, /dev/full), and that node aborts.
Broken promise: A1 (commits resume after a leader's crash), D5 (a full disk does not stop a cache
node, if the log is on it), O14 (a failure exits with 1).
Cause: `initialize_logging` in crates/pennon/src/node/mod.rs leaves tracing-subscriber's
`log_internal_errors` on. It reports the failed write with `eprintln!`, which panics. The panic hook
logs through `tracing::error!` and panics again, which aborts a cache node too.
`--control` keeps the log writable.
"""

import os
import subprocess
import sys
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result


def build_log_prefix(path):
    return ["sh", "-c", 'exec "$@" 2>"$0"', path]


with Deployment(3, 2, latency_ms=(1, 3)) as cluster:
    table = cluster.connect(write_timeout_s=30).create_table("t", [{"id": 1}], primary_key="id")
    nodes = cluster.voters + cluster.caches
    if "--full-disk" in sys.argv:
        cluster.stop(nodes[-1])
        cluster.start(
            nodes[-1], prefix=build_log_prefix("/dev/null" if IS_CONTROL else "/dev/full")
        )
    else:
        cluster.stop(*nodes)
        os.mkfifo(pipe_path := f"{cluster.directory}/log.fifo")
        log_reader = subprocess.Popen(["cat", pipe_path], stdout=subprocess.DEVNULL)
        cluster.start(*nodes, prefix=build_log_prefix(pipe_path))
        cluster.require_ready()
        time.sleep(2)
        leader = cluster.get_leader()
        if not IS_CONTROL:
            log_reader.kill()
            log_reader.wait()
        table.append([{"id": 2}])
        cluster.stop(leader)
        nodes.remove(leader)
    time.sleep(6)
    result, _ = attempt(lambda: table.append([{"id": 3}]))
    exit_statuses = {node.id: node.process.poll() for node in nodes if node.process.poll()}
finish(
    not exit_statuses and not isinstance(result, Exception),
    "no other node exits, and the append lands",
    f"exit statuses {exit_statuses}; append: {format_result(result)}",
)
