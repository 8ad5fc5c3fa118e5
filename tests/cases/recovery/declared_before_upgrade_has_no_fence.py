"""A table that 16d2364 declared gets no placeholder after the upgrade, so a commit straight in its
directory forks it. The case empties the directory while the cache node is stopped, as 16d2364 left it.
The control keeps the placeholder.
"""

import lance
import pyarrow as pa
from support.deployment import Deployment, create_s3_client
from support.harness import IS_CONTROL, attempt, finish, format_result, wait_until


def list_manifests():
    return store.list_objects_v2(Bucket="pennon", Prefix=f"{location}/_versions/").get("Contents")


with Deployment(1, 1, cache={"export_interval_s": 1}, latency_ms=(0, 0)) as cluster:
    location = cluster.post("table/t/declare").json()["location"].split("/", 3)[3]
    store = create_s3_client(cluster.store)
    cluster.stop(*cluster.caches)
    [placeholder] = list_manifests()
    if not IS_CONTROL:
        store.delete_object(Bucket="pennon", Key=placeholder["Key"])
    cluster.start(*cluster.caches)
    cluster.require_ready()
    wait_until(list_manifests, 15)
    rows, uri, options = (
        pa.table({"id": [1]}),
        f"s3://pennon/{location}",
        cluster.get_storage_options(),
    )
    result, _ = attempt(lambda: lance.write_dataset(rows, uri, storage_options=options).version)
finish("cannot be read" in str(result), "a refused direct commit", format_result(result))
