# load: timed
"""One leader whose write to standard error blocks stops all commits and `latest` reads.

Trigger: the reader of the leader's log pipe stalls until the pipe is full, as a log collector or
Docker's blocking log driver does. A follower then misses a heartbeat, in a pause of 1 s.
With `--five-voters`, one follower of five crashes instead.
Broken promise: A1 (commits and `latest` resume within 2 s of a leader's crash, pause or partition).
Cause: `initialize_logging` in crates/pennon/src/node/mod.rs writes on the calling thread. openraft's
"heartbeat failed" warning blocks the `raft` thread. Another voter is elected, but the
old leader's other threads still answer as the leader, also 200 on `/ready`, and the cache nodes
never leave their sessions with it, although their calls time out.
`--control` keeps the reader running. `--pause-leader` also stops the whole leader, which passes.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

VOTER_COUNT = 5 if "--five-voters" in sys.argv else 3


def fill_pipe(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n" * 4096)
    os.close(descriptor)


with Deployment(VOTER_COUNT, 2, latency_ms=(1, 3)) as cluster, contextlib.ExitStack() as stack:
    table = cluster.connect(write_timeout_s=30).create_table("t", [{"id": 1}], primary_key="id")
    cluster.stop(*cluster.voters)
    log_readers = {}
    for voter in cluster.voters:
        os.mkfifo(pipe_path := f"{cluster.directory}/log-{voter.id}.fifo")
        log_readers[voter.id] = subprocess.Popen(["cat", pipe_path], stdout=subprocess.DEVNULL)
        stack.callback(log_readers[voter.id].kill)
        cluster.start(voter, prefix=["sh", "-c", 'exec "$@" 2>"$0"', pipe_path])
    cluster.require_ready()
    time.sleep(2)
    leader = cluster.get_leader()
    follower = next(voter for voter in cluster.voters if voter is not leader)
    if not IS_CONTROL:
        log_readers[leader.id].send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        fill_pipe(f"{cluster.directory}/log-{leader.id}.fifo")
    follower.process.send_signal(signal.SIGSTOP if VOTER_COUNT == 3 else signal.SIGKILL)
    time.sleep(1)
    follower.process.send_signal(signal.SIGCONT)
    if "--pause-leader" in sys.argv:
        leader.process.send_signal(signal.SIGSTOP)
    result, duration_s = attempt(lambda: table.append([{"id": 2}]).version)
finish(result == 2, "the append lands", f"{format_result(result)} after {duration_s:.1f} s")
