"""Of five voters, one misses a commit, and the leader is then killed. The remaining three each reach
only the lagging voter. It alone has a majority, but the others refuse to vote for its shorter log, so
commits stop until the partition ends. With --control two of the three also reach each other.
"""

from support.harness import IS_CONTROL, attempt, finish
from support.network import OPEN, RESET, start_cluster

with start_cluster(voter_count=5) as cluster:
    table = cluster.api.connect(write_timeout_s=30).create_table("t", [{"id": 0}], primary_key="id")
    leader = cluster.get_leader()
    lagging_voter, *current_voters = [voter for voter in cluster.voters if voter is not leader]
    cluster.cut([leader], [lagging_voter], state=RESET)
    cluster.cut(current_voters, current_voters)
    if IS_CONTROL:
        cluster.cut(current_voters[:2], current_voters[:2], state=OPEN)
    table.append([{"id": 1}])
    cluster.kill(leader)
    outcome, duration_s = attempt(lambda: table.append([{"id": 2}]))
    if not isinstance(outcome, Exception):
        outcome = table.get([0, 1, 2])["id"].to_pylist()
finish(outcome == [0, 1, 2], "all three rows", f"{outcome!r} after {duration_s:.1f} s")
