"""A replica loses its links to the other nodes, but clients still reach it. A purge reports success, and
the replica goes on answering pinned fetches with the erased row.

The purge must fail and name the node, and its repeat after the partition must end those answers.
With --control there is no partition.
"""

from support.deployment import poll_until
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.network import require_condition, start_cluster
from support.purges import create_secret, is_incomplete

import pennon

SECRET = create_secret()


def is_row_served():
    body, table_id = {"keys": [7], "version": description.version}, description.table_id
    reply, _ = attempt(lambda: cluster.api.send("t/take", body, replica.url, table_id=table_id))
    return not isinstance(reply, Exception) and SECRET.encode() in reply.content


with start_cluster(voter_count=1) as cluster:
    rows = [{"id": 1, "text": "public"}, {"id": 7, "text": SECRET}]
    description = cluster.api.connect().create_table("t", rows, primary_key="id").describe()
    replica = cluster.get_primary("t")
    other_caches = [node for node in cluster.caches if node is not replica]
    require_condition(is_row_served, "the replica serves the row")
    if not IS_CONTROL:
        cluster.cut([replica], [*cluster.voters, *other_caches])
    table = pennon.connect([node.url for node in other_caches], cluster.api.api_key).open_table("t")
    table.delete(where="id = 7")
    result, _ = attempt(table.purge)
    if is_incomplete(result, replica.id):
        cluster.heal()
        result = poll_until(table.purge, 120)
    is_served = is_row_served()
finish(
    isinstance(result, pennon.PurgeReport) and not is_served,
    "no fetch returns the row after a purge has succeeded",
    f"{format_result(result)}; the row is served: {is_served}",
)
