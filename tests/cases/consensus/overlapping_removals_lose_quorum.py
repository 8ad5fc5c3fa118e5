"""Of four voters one is unreachable. Two `remove-voter` commands for running voters start 150 ms
apart. Both pass the check that enough voters remain, and commits stop until the unreachable voter
returns. With --control the second command starts after the first has ended.
"""

import signal
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(voter_count=4, cache_count=1) as cluster:
    table = cluster.connect(write_timeout_s=10).create_table("t", [{"id": 0}], primary_key="id")
    leader = cluster.get_leader()
    unreachable_voter, *removed_voters = [node for node in cluster.voters if node is not leader]
    unreachable_voter.process.send_signal(signal.SIGSTOP)
    commands = []
    for node in removed_voters:
        commands.append(cluster.start_command("membership", "remove-voter", node.id))
        time.sleep(3 if IS_CONTROL else 0.15)
    time.sleep(10)
    result, _ = attempt(lambda: table.append([{"id": 1}]))
    statuses = [command.poll() for command in commands]
    for command in commands:
        command.kill()
    finish(
        not isinstance(result, Exception),
        "the second removal is refused, and commits continue",
        f"exit statuses {statuses}; the append: {result!r}"[:300],
    )
