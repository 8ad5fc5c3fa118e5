"""Of five voters, the follower with the highest id is cut off from the other followers, and then the
leader from the cache nodes. The leader chooses that follower, which cannot collect a majority, and does
so again whenever it wins the next election. Commits stop for up to a minute or more.
With --control the follower is not cut off.
"""

import time

from support.harness import IS_CONTROL, attempt, finish
from support.network import require_condition, start_cluster

# Load can add an election to a round, so one round with a single election passes the case.
MAX_ROUND_COUNT = 3

with start_cluster(voter_count=5) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])

    def get_term() -> int:
        return require_condition(
            lambda: int(cluster.get_metrics(cluster.get_leader())["pennon_raft_term"]),
            "the leader reports its term",
        )

    election_counts = []
    for _ in range(MAX_ROUND_COUNT):
        leader = cluster.get_leader()
        followers = [voter for voter in cluster.voters if voter is not leader]
        if not IS_CONTROL:
            cluster.cut(followers[-1:], followers)
        table.append([{"id": 1}])
        first_term = get_term()
        cluster.cut([leader], cluster.caches)
        outcome, _ = attempt(lambda: table.append([{"id": 2}]))
        election_counts.append(get_term() - first_term)
        if election_counts[-1] == 1 or isinstance(outcome, Exception):
            break
        cluster.heal()
        time.sleep(2)
finish(
    election_counts[-1] == 1 and not isinstance(outcome, Exception),
    "the first successor wins its election, and the write lands",
    f"elections by round: {election_counts}; last write: {outcome!r}",
)
