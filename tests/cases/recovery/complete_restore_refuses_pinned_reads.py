"""A restore that loses nothing makes every table refuse REST reads with `version` and no `table_id`.

Trigger: the archive holds a table that is declared and has no commit yet, as while a Lance client
uploads its first version, or after that client has failed. With --deregister the newest table was
deregistered instead. --control has neither.

Effect: the directory counts as evidence of a lost creation. Reads of a restored table's versions, and
of the first million versions of every table that is created later, get `InvalidInput`.
"""

import sys

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

ROWS = [{"id": 1}]


def take_first_version(name):
    reply = cluster.post(f"table/{name}/take", {"keys": [1], "version": 1})
    return reply.status_code if reply.ok else reply.json()["error"]


with Deployment(1, 1, {"ownership_lease_ms": 2000}, latency_ms=(0, 0)) as cluster:
    cluster.connect().create_table("restored", ROWS, "id")
    if "--deregister" in sys.argv and not IS_CONTROL:
        cluster.connect().create_table("other", ROWS, "id")
        cluster.post("table/other/deregister").raise_for_status()
    elif not IS_CONTROL:
        cluster.post("table/other/declare").raise_for_status()
    cluster.require_command("archive")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    cluster.connect().create_table("later", ROWS, "id")
    actual = [take_first_version(name) for name in ["restored", "later"]]
finish(actual == [200, 200], [200, 200], actual)
