"""No voter reaches the store. Leases must continue, but a reader lease on the head of an idle table
fails if its last commit has over 1,024 rows and is older than `transaction_lifetime_s`. With
`--control` the last commit has 1,000 rows.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.network import RESET, start_cluster

with start_cluster(catalog={"transaction_lifetime_s": 30}) as cluster:
    table = cluster.api.connect().create_table("t", [{"id": -1}], primary_key="id")
    version = table.append(pa.table({"id": range(1000 if IS_CONTROL else 2000)})).version
    cluster.run_command("archive")
    time.sleep(34)
    cluster.cut(cluster.voters, [cluster.store], RESET)
    assert table.snapshot().version == version
    assert table.get([1]).num_rows == 1
    request = {"kind": "reader", "version": version, "duration_s": 60}
    result, duration_s = attempt(lambda: cluster.api.post("t/lease/acquire", request))

finish(isinstance(result, dict), "a lease id", f"{result!r} after {duration_s:.1f} s")
