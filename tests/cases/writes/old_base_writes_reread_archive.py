# load: heavy
"""After a bulk load of 150 MB of keys, each write of an earlier snapshot makes the leader read those
keys from the archive again. Such writes land at about one a second, until their base expires.
"""

from support.bulk_loads import generate_keys
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.store_proxies import start_store_proxy

WRITE_COUNT = 8

with Cluster(*SMALL_CLUSTER, "--catalog-set=transaction_lifetime_s=600") as cluster:
    proxy = start_store_proxy(cluster, cluster.catalogs[0])
    table = cluster.connect().create_table("t", [{"id": "a"}], primary_key="id")
    snapshot = table.snapshot()
    batches = [generate_keys(30_000, 1000) for _ in range(1 if IS_CONTROL else 5)]
    for keys in batches:
        table.delete(keys=keys)
    assert cluster.cli("archive").returncode == 0
    snapshot.upsert([{"id": "first"}])
    read_sizes = []

    def measure_reply(*request):
        reply = proxy.send_request(*request)
        read_sizes.append(len(reply[2]))
        return reply

    proxy.intercept = measure_reply
    for index in range(WRITE_COUNT):
        snapshot.upsert([{"id": str(index)}])
    result = attempt(lambda: snapshot.upsert([{"id": batches[0][7].as_py()}]))[0]
    read_mb = sum(read_sizes) // 10**6
    finish(
        read_mb < 150 and getattr(result, "winning_version", None) == 2,
        "under 150 MB of further reads, and a conflict with version 2 on a key of the load",
        f"{read_mb} MB, and {format_result(result)[:60]}",
    )
