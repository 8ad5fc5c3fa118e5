"""A Lance session reads a version that `pennon restore` then loses, and a new upsert uses the
number again. A dataset that is opened anew in the session lacks a live row, and its delete of
another key removes that row for good. --control loses no version.
"""

import lance
import lance_namespace
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=1, latency_ms=(5, 10)) as cluster:
    namespace, session = (
        lance_namespace.connect(
            "rest", {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}
        ),
        lance.Session(),
    )

    def open_dataset():
        return lance.dataset(namespace_client=namespace, table_id=["t"], session=session)

    def scan_keys():
        return sorted(open_dataset().to_table()["id"].to_pylist())

    table = cluster.connect().create_table(
        "t", pa.table({"id": range(8), "text": ["first"] * 8}), primary_key="id"
    )
    cluster.require_command("archive")
    table.upsert([{"id": 1, "text": "lost"}, {"id": 2, "text": "lost"}])
    scan_keys()
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    print(cluster.require_command("restore"))

    table = cluster.connect().open_table("t")
    table.upsert([{"id": 2, "text": "new"}])
    table.append([{"id": 8, "text": "new"}])
    scanned_keys, _ = attempt(scan_keys)
    attempt(lambda: open_dataset().delete("id = 5"))
    keys = table.get(keys=list(range(9)))["id"].to_pylist()
    finish(
        (isinstance(scanned_keys, Exception) or scanned_keys == list(range(9))) and 1 in keys,
        "the scan has keys 0 to 8, and key 1, which nobody deleted, outlives the delete of key 5",
        f"the scan has {scanned_keys}; after the delete of key 5, get returns {keys}",
    )
