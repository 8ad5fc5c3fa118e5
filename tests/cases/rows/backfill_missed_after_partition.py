"""The cache nodes lose the catalog for 10 s while pylance commits `add_columns`. An update that
omits the new column starts during the partition, and lands after the backfill. It must get
`Conflict`, but leaves the column computed from the old value.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import lance
from lance.namespace import RestNamespace
from support.harness import IS_CONTROL, attempt, finish
from support.network import RESET, start_cluster

PARTITION_S = 3 if IS_CONTROL else 10  # Timestamps may lead the stopped clock by 7 s.
is_partitioned = threading.Event()


class PartitioningNamespace(RestNamespace):
    """Starts the partition just before the commit request."""

    def create_table_version(self, request):
        if not is_partitioned.is_set():
            cluster.cut(cluster.caches, cluster.voters, RESET)
            is_partitioned.set()
        return super().create_table_version(request)


with start_cluster(store_latency_ms=(40, 90)) as cluster, ThreadPoolExecutor(2) as executor:
    database = cluster.api.connect()
    for name in ("first", "second", "third"):
        table = database.create_table(name, [{"id": 1, "price": 10}], "id")
        namespace = PartitioningNamespace(
            **{"uri": cluster.api.urls[0], "header.x-api-key": cluster.api.api_key}
        )
        dataset = lance.dataset(namespace_client=namespace, table_id=[name])
        is_partitioned.clear()
        backfill = executor.submit(attempt, lambda: dataset.add_columns({"doubled": "price * 2"}))
        assert is_partitioned.wait(30)
        time.sleep(PARTITION_S - 2)
        update = executor.submit(attempt, lambda: table.update([{"id": 1, "price": 500}]))
        time.sleep(2)
        cluster.heal()
        healed_at = time.time()
        (outcome, _), _ = update.result(), backfill.result()
        [row], commit_time = (
            table.get([1]).to_pylist(),
            table.list_versions(1, before=3)[0].timestamp_ms / 1000,
        )
        is_right = row.get("doubled", 2 * row["price"]) == 2 * row["price"]
        if not is_right:
            break
    finish(
        is_right,
        "ConflictError, and doubled == 2 * price",
        f"{outcome!r}, row {row}; version 2 is dated {commit_time - healed_at:+.1f} s from the end of the partition",
    )
