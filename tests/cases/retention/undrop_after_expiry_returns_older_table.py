"""Two tables are dropped under one name, the second with a short retention. Once that has passed,
`pennon undrop` exits 0, prints nothing, and puts the first table under the name, so applications
read obsolete rows. With --control the second table is still within its retention.
"""

import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(voter_count=1, cache_count=1, latency_ms=(0, 0)) as cluster:
    database = cluster.connect()
    for text, retention_s in [("obsolete", None), ("current", 60 if IS_CONTROL else 1)]:
        database.create_table(
            "t", [{"id": 0, "text": text}], primary_key="id", retention_s=retention_s
        )
        database.drop_table("t")
        time.sleep(1)
    time.sleep(1)
    status, output = cluster.run_command("undrop", "t")
    texts = database.open_table("t").get([0])["text"].to_pylist() if status == 0 else None
    finish(
        texts != ["obsolete"],
        "the last dropped table, or TableNotFound",
        f"undrop exited with {status} and printed {output!r}; the table holds {texts}",
    )
