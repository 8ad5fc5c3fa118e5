# needs: released-binary
"""A voter whose peers run another release says that they "do not answer", and advises a forced admission.

Trigger: an operator restarts one voter of a 16d2364 cluster with the new release. Its peers are up and
refuse the handshake. Both binaries print `pennon 0.1.0` for `--version`.
Broken promise: O10, O12 and deployment.md ("A node refuses an unknown one, and its error names both
versions"). No node's log and no line of `pennon status` names a version.
Cause: pennon-raft/src/peers.rs reports only a wrong `cluster_secret`, and discards other errors of a probe.
`--control` restarts the voter with 16d2364. `PENNON_RELEASED_BINARY` is the binary of 16d2364.
"""

import os

from support.deployment import Deployment
from support.harness import BINARY, IS_CONTROL, finish

with Deployment(3, 1, binary=os.environ["PENNON_RELEASED_BINARY"]) as cluster:
    voter = cluster.stop_follower()
    if not IS_CONTROL:
        cluster.binary = BINARY
    cluster.start(voter)
    is_ready = cluster.is_ready(voter, 30)
    outputs = [cluster.run_command("status")[1], *map(cluster.read_log, cluster.nodes)]
    print("status:", outputs[0])
    lines = [line for output in outputs for line in output.splitlines() if "version" in line]
    last_line = cluster.read_log(voter).splitlines()[-1]
finish(
    is_ready or bool(lines), "a ready voter, or a line with both versions", lines[:3] or last_line
)
