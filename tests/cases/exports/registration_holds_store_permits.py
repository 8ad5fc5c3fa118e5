"""A table with 20 versions is registered while the node may have 2 reads of the store in flight, as
after throttling. Suspended reads of later manifests hold both permits, so the check of the first one
stalls and fails, and so does every miss on the node. With --control the limit is the default.
"""

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, finish
from support.lance_clients import Bucket

LOCATION, VERSION_COUNT = "existing/t.lance", 20
SETTING = f"store.max_concurrent_requests={512 if IS_CONTROL else 2}"

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, "--cache-set", SETTING) as cluster:
    dataset = Bucket(cluster).write_dataset(pa.table({"id": [0]}), LOCATION)
    for index in range(1, VERSION_COUNT):
        dataset.insert(pa.table({"id": [index]}))
    reply = cluster.post("/v1/table/t/register", {"location": LOCATION})
finish(reply.ok, "the table is registered", f"after {reply.elapsed}: {reply.text[:300]}")
