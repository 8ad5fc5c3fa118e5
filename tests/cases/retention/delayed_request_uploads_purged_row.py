"""A client's link to one node stalls, so the client repeats its append on another node. The row is
deleted and purged. The first attempt then arrives, and the node uploads the erased row again.

With --control the link recovers before the delete.
"""

import time

from support.harness import IS_CONTROL, finish, wait_until
from support.network import CLIENT_ID, DROP, ID_COUNT, start_cluster
from support.purges import create_secret, find_objects

SECRET = create_secret()
with start_cluster(voter_count=1) as cluster:
    store = {
        "endpoint": cluster.api.store_url,
        "region": "us-east-1",
        "bucket": "pennon",
        "access_key_id": "pennon",
        "secret_access_key": cluster.api.store_secret,
    }
    table = cluster.api.connect().create_table("t", [{"id": 1, "text": "public"}], primary_key="id")
    primary = cluster.get_primary("t")
    table.append([{"id": 2, "text": "public"}])
    cluster.links[CLIENT_ID * ID_COUNT + primary.id] = DROP
    started_at = time.time()
    table.append([{"id": 7, "text": SECRET}])
    if IS_CONTROL:
        cluster.heal()
        time.sleep(1)
    table.delete(keys=[7])
    report = table.purge()
    print(f"{time.time() - started_at:.1f} s: {report}; copies: {find_objects(store, SECRET)}")
    cluster.heal()
    copies = wait_until(lambda: find_objects(store, SECRET), 5)
    assert table.get(keys=[7]).num_rows == 0
finish(not copies, "no object gets the row after a purge has returned", copies)
