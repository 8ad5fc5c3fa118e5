"""pylance's `tags.list()` and a recursive S3 listing run on cold nodes while another client deletes the tag of
a version that is past its retention. The gateway fails both LIST requests with 404 NoSuchKey.
The links to the catalog have a delay of 5 ms, which only widens the race.

--control deletes the tag before the listings start.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.lance_clients import connect_s3
from support.network import start_cluster

with (
    start_cluster(store_latency_ms=(0, 1), cache={"history_s": 1}) as cluster,
    ThreadPoolExecutor(2) as executor,
):
    api, rows = cluster.api, pa.table({"id": [0]})
    table = api.connect().create_table("t", rows, "id", retention_s=1)
    for index in range(900):
        api.post("t/tags/create", {"tag": f"t{index:03}", "version": table.upsert(rows).version})
    time.sleep(10)
    cluster.wipe_caches()
    cluster.cut(cluster.voters, cluster.caches, state=5)
    description, dataset = api.post("t/describe"), api.open_lance("t", url=api.urls[1])
    gateway = connect_s3(description["storage_options"])
    _, _, bucket, location = description["location"].split("/", 3)
    listings = [
        lambda: len(dataset.tags.list()),
        lambda: gateway.list_objects_v2(Bucket=bucket, Prefix=f"{location}/")["KeyCount"],
    ]
    if IS_CONTROL:
        api.post("t/tags/delete", {"tag": "t890"})
    futures = [executor.submit(attempt, listing) for listing in listings]
    time.sleep(0.3)
    if not IS_CONTROL:
        api.post("t/tags/delete", {"tag": "t890"})
    results = [future.result()[0] for future in futures]
# Plain Lance also fails if a listed tag is deleted before its GET, so only a failed LIST counts.
has_list_failed = any("ListObjectsV2" in str(it) or "list-type=2" in str(it) for it in results)
finish(not has_list_failed, "no LIST request fails", list(map(format_result, results)))
