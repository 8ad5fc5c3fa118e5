"""The store answers the catalog's archive uploads with 503 for some seconds during a bulk load. A
delete waits in the leader for the archive, and the operator revokes its API key. The delete lands
10 s after the revocation, and removes the table's rows.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    create_key,
    finish,
    format_result,
)
from support.store_proxies import start_store_proxy


def generate_keys(count):
    return [os.urandom(500).hex() for _ in range(count)]


with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(1) as pool:
    proxy = start_store_proxy(cluster, cluster.catalogs[0])
    api_key, database = create_key(cluster, "app", "write", name="app"), cluster.connect()
    bulk_table = database.create_table("bulk", [{"id": "a"}], primary_key="id")
    keys = generate_keys(10_000)
    table = database.create_table("app$t", [{"id": key} for key in keys], primary_key="id")
    application_table = cluster.connect(api_key).open_table("app$t")
    assert cluster.cli("archive").returncode == 0

    def refuse_archive_upload(method, path, *_):
        if method in ("PUT", "POST") and "_pennon/archive/" in path:
            return 503, [], b"<Error><Code>SlowDown</Code></Error>"

    if not IS_CONTROL:
        proxy.intercept = refuse_archive_upload
    for _ in range(3):
        bulk_table.delete(keys=generate_keys(32_000))
    deletion = pool.submit(attempt, lambda: application_table.delete(keys=keys))
    time.sleep(3)
    revocation = cluster.cli("keys", "revoke", "app")
    assert revocation.returncode == 0, revocation.stderr
    time.sleep(5)
    row_count = table.describe().row_count
    proxy.intercept = lambda *request: None
    print(f"the delete returned {format_result(deletion.result()[0])}")
    final_row_count = table.describe().row_count
    finish(
        final_row_count == row_count,
        f"{row_count} rows, as 5 s after the revocation",
        f"{final_row_count} rows",
    )
