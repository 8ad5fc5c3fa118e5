"""Every voter stops, and two of three start again, so they wait for the third.
docs/catalog-operations.md: `pennon status` says why a voter waits. Neither its table nor its JSON
has the reason, or tells a waiting voter from a dead one. With --control the voter's log is searched
instead.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(cache_count=1) as cluster:
    cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    cluster.stop(*cluster.voters)
    cluster.start(*cluster.voters[:2])
    time.sleep(5)
    if IS_CONTROL:
        output = cluster.read_log(cluster.voters[0]).splitlines()[-1]
    else:
        output = (
            cluster.run_command("status")[1]
            + "\n"
            + " ".join(cluster.run_command("status", "--json")[1].split())
        )
    finish(
        "do not answer" in output,
        "the reason `voters {3} do not answer, and too few others have stayed up`",
        output,
    )
