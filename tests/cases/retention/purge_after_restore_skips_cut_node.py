# expected-failure: strict
"""A cache node is cut off from the other nodes when the catalog is restored. The restored catalog does
not list it, so a purge returns, while the node keeps the row on its disk and serves it at a pinned version.

With --control the catalog is not restored, and the purge fails and names the node.
"""

from support.harness import IS_CONTROL, MIB, attempt, finish, format_result
from support.network import require_condition, start_cluster
from support.purges import create_secret, find_files

import pennon

SECRET = create_secret()


def is_row_served():
    body = {"keys": [7], "version": description.version}
    reply, _ = attempt(
        lambda: cluster.api.send("t/take", body, node.url, 5, table_id=description.table_id)
    )
    return not isinstance(reply, Exception) and SECRET.encode() in reply.content


with start_cluster(voter_count=1, cache={"disk_bytes": 192 * MIB}) as cluster:
    rows = [{"id": 1, "text": "public"}, {"id": 7, "text": SECRET}]
    description = cluster.api.connect().create_table("t", rows, primary_key="id").describe()
    node = cluster.get_primary("t")
    others = [it for it in cluster.caches if it is not node]
    require_condition(is_row_served, "the node serves the row")
    require_condition(
        lambda: find_files(node.config["data_dir"], SECRET.encode()), "its disk has the row"
    )
    cluster.run_command("archive")
    cluster.cut([node], [*cluster.voters, *others])
    cluster.nodes.remove(node)
    cluster.api = type(cluster.api)(
        tuple(it.url for it in others), *list(vars(cluster.api).values())[1:]
    )
    try:
        if not IS_CONTROL:
            cluster.caches.remove(node)
            cluster.restore_from_archive()
        table = cluster.api.connect().open_table("t")
        table.delete(keys=[7])
        result, _ = attempt(table.purge)
        is_served, copies = is_row_served(), find_files(node.config["data_dir"], SECRET.encode())
    finally:
        cluster.kill(node)
finish(
    not isinstance(result, pennon.PurgeReport) or not (is_served or copies),
    "no node has or serves the row after a purge has returned",
    f"{format_result(result)}; served: {is_served}; copies: {copies}",
)
