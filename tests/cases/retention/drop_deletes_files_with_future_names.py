"""The clocks of a cluster were once 10 minutes ahead, so its catalog time stays ahead, as after the
jump in release 16d2364 that the upgrade repairs. The names of its data files carry that time. A
table is deregistered, and is registered in a cluster with the right time, here the restored one. It
is dropped, and no retention was ever set. Cleanup deletes the data files that it was registered
with, and the Lance table can no longer be read.

Promise: "Until then a drop deletes what Pennon added and leaves the table as it was
registered".

Cause: `Retention::is_later_upload` (pennon-catalog/src/state/table.rs) takes a `pennon-*.lance`
name whose timestamp follows the registration for proof that the file was written after it. The
final deletion (cleanup/removed_tables.rs) and cleanup/replaced_files.rs then skip the protection. The window
is as long as the offset, which may be years.
"""

import time

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

settings = {
    "default_retention_s": 2,
    "transaction_lifetime_s": 3,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
    "ownership_lease_ms": 2000,
}
with Deployment(voter_count=1, cache_count=1, catalog=settings, latency_ms=(0, 0)) as cluster:
    nodes = cluster.voters + cluster.caches
    for offset_s in [0 if IS_CONTROL else 600, 0]:
        cluster.stop(*nodes)
        cluster.start(*nodes, prefix=cluster.build_clock_prefix(offset_s))
        cluster.require_ready()
        time.sleep(2)
    cluster.connect().create_table("t", pa.table({"id": range(10)}), primary_key="id")
    response = cluster.post("table/t/deregister")
    response.raise_for_status()
    location = response.json()["location"]

    def count_rows():
        dataset = lance.dataset(location, storage_options=cluster.get_storage_options())
        return dataset.to_table().num_rows

    cluster.recreate_cluster()
    cluster.require_command("restore")
    assert count_rows() == 10
    cluster.post("table/t/register", {"location": location}).raise_for_status()
    cluster.post("table/t/drop").raise_for_status()
    time.sleep(15)
    row_count, _ = attempt(count_rows)
    finish(row_count == 10, "the 10 rows that were registered", format_result(row_count))
