# load: heavy
"""A delete of 2 MB of keys lands. The archive then stalls during a bulk load, and the delete is
repeated with its transaction id. It waits for the archive and gets `Overloaded`, a definite error,
instead of its first outcome.
"""

from support.bulk_loads import generate_keys, refuse_archive_upload
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.store_proxies import start_store_proxy

with Cluster(*SMALL_CLUSTER, "--catalog-set=transaction_lifetime_s=600") as cluster:
    proxy = start_store_proxy(cluster, cluster.catalogs[0])
    table = cluster.connect().create_table("t", [{"id": "a"}], primary_key="id")
    if not IS_CONTROL:
        proxy.intercept = refuse_archive_upload
    body = {"keys": generate_keys(2000, 1000).to_pylist()}
    query = cluster.post("/v1/transaction-id").json()
    first = cluster.post("/v1/table/t/delete_rows", body, **query)
    assert first.ok, first.text
    # The backlog of 96 MiB then has room for less than the repeat.
    for _ in range(3):
        table.delete(keys=generate_keys(32_500, 1000))
    repeat = cluster.post("/v1/table/t/delete_rows", body, **query)
    finish(repeat.text == first.text, first.text, f"{repeat.status_code} {repeat.text[:200]}")
