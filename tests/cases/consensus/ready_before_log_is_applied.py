"""Ten tables have 1,000 tagged versions each. A rolling restart that waits for `/ready` then stops
all commits and `latest` reads for about half of the cluster's uptime. With `--control` all tags of
a table name one version.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import requests
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

TABLE_COUNT, LOAD_DURATION_S = (
    int(os.environ.get("TABLE_COUNT", 10)),
    int(os.environ.get("LOAD_DURATION_S", 15)),
)
TAG_COUNT, THREAD_COUNT = int(os.environ.get("TAG_COUNT", 1000)), 128

with Cluster(*FAST_STORE) as cluster:
    database = cluster.connect()
    tables = [
        database.create_table(f"t{index}", [{"id": -1}], primary_key="id")
        for index in range(TABLE_COUNT)
    ]
    other_table = database.create_table("other", [{"id": 1}], primary_key="id")

    def create_tags(thread_index):
        session = requests.Session()
        session.trust_env, session.headers["x-api-key"] = False, cluster.key
        for number in range(thread_index, TABLE_COUNT * TAG_COUNT, THREAD_COUNT):
            version = tables[number % TABLE_COUNT].delete(keys=[number]).version
            request = {"tag": f"tag-{number}", "version": 1 if IS_CONTROL else version}
            session.post(
                f"{cluster.url}/v1/table/t{number % TABLE_COUNT}/tags/create", json=request
            ).raise_for_status()

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(create_tags, range(THREAD_COUNT)))
    deadline, latencies_s = time.time() + LOAD_DURATION_S, []
    while time.time() < deadline:
        latencies_s.append(attempt(lambda: other_table.upsert([{"id": 1}]))[1])

    reads = []
    for voter in sorted(
        cluster.catalogs, key=lambda node: cluster.metric(node, "pennon_catalog_is_leader")
    ):
        os.kill(voter["pid"], signal.SIGTERM)
        time.sleep(2)
        cluster.kill(voter)
        cluster.start(voter, wait=False)
        while not getattr(
            attempt(lambda: requests.get(f"http://{voter['metrics_address']}/ready"))[0],
            "ok",
            False,
        ):
            time.sleep(0.1)
        result, duration_s = attempt(lambda: other_table.get([1]).num_rows)
        reads.append((result, round(duration_s, 1)))

finish(
    all(result == 1 and duration_s < 5 for result, duration_s in reads),
    "a prompt read after each voter is ready again",
    f"(result, seconds) of the reads: {reads}; median commit before: {sorted(latencies_s)[len(latencies_s) // 2] * 1000:.0f} ms",
)
