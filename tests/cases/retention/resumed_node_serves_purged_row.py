"""A replica is paused during a purge, which reports success. Once it resumes, it answers the fetches that
were sent after the purge with the erased row, until it hears of the purge.

The purge must fail and name the node, also over REST. With --control the node is not paused.
"""

import signal

from support.harness import IS_CONTROL, attempt, finish, format_result
from support.network import RestError, start_cluster
from support.purges import is_incomplete

import pennon


def purge_with_http():
    reply = cluster.api.post("t/purge", url=urls[0])
    while "purge_id" in reply:
        reply = cluster.api.post("t/purge", reply, url=urls[0])
    return reply


with start_cluster(voter_count=1) as cluster:
    cluster.api.connect().create_table("t", [{"id": 1}, {"id": 7}], primary_key="id")
    replica = cluster.get_primary("t")
    urls = [node.url for node in cluster.caches if node is not replica]
    if not IS_CONTROL:
        cluster.send_signal(signal.SIGSTOP, replica)
    table = pennon.connect(urls, cluster.api.api_key).open_table("t")
    table.delete(keys=[7])
    (result, _), (reply, _) = attempt(table.purge), attempt(purge_with_http)
is_refused = is_incomplete(result, replica.id) and isinstance(reply, RestError) and reply.retryable
finish(
    is_refused != IS_CONTROL,
    "both purges fail if a node is paused",
    f"{format_result(result)}; {format_result(reply)}",
)
