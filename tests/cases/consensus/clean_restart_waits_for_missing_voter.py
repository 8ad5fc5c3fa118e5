"""One of three voters is down, and another is stopped with SIGTERM and started again. It waits for the
missing one, so commits stop. With --control no voter is missing.
"""

import signal

from support.harness import IS_CONTROL, attempt, finish
from support.network import start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect(write_timeout_s=20).create_table("t", [{"id": 0}])
    *running_voters, missing_voter = cluster.voters
    if not IS_CONTROL:
        cluster.kill(missing_voter)
    versions = []
    for voter in running_voters * 2:
        cluster.kill(voter, number=signal.SIGTERM)
        cluster.start(voter)
        versions.append(attempt(lambda: table.append([{"id": 1}]).version)[0])
finish(versions == [2, 3, 4, 5], "a commit lands after each restart", repr(versions))
