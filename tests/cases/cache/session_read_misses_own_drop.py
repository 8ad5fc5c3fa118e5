"""With consistency="session", a client reads rows of a table after its own acknowledged drop of it,
and after a read that has already answered `TableNotFound`.

Promise: R2, "a session read never regresses and misses at most about 50 ms of others' commits".
Trigger: the replica that is not the primary is 15 ms behind the catalog. The client calls
`drop_table`, and then `get` several times on its handle.
`--control` uses linearizable reads.
"""

import re

from support.harness import IS_CONTROL, finish
from support.network import start_cluster

import pennon

ROUND_COUNT, READ_COUNT = 60, 5


def read_row(table):
    """`R` if the row is returned, and `N` for `TableNotFound`."""
    try:
        return "R" if table.get([1]).num_rows else "?"
    except pennon.NotFoundError:
        return "N"


if __name__ == "__main__":
    with start_cluster(store_latency_ms=(0, 0)) as cluster:
        db = cluster.api.connect(consistency="linearizable" if IS_CONTROL else "session")
        histories = []
        for index in range(ROUND_COUNT):
            cluster.heal()
            name = f"t{index}"
            table = db.create_table(name, [{"id": 1}], primary_key="id")
            primary = cluster.get_primary(name)
            for _ in range(20):
                table.get([1])
            others = [node for node in cluster.caches if node is not primary]
            cluster.cut(cluster.voters, others, 15, is_one_way=True)
            for _ in range(10):
                table.get([1])
            db.drop_table(name)
            histories.append("".join(read_row(table) for _ in range(READ_COUNT)))
    stale_count = sum("R" in history for history in histories)
    regression_count = sum(bool(re.search("N.*R", history)) for history in histories)
    finish(
        stale_count == 0,
        "every get after the client's own drop raises NotFoundError",
        f"{stale_count} of {ROUND_COUNT} rounds returned the row, {regression_count} of them after a NotFoundError",
    )
