"""Updates of one table on its primary and on another node, in an order that a slow store fixes."""

import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.harness import FAST_STORE, Cluster, attempt, ipc

ROW_COUNT, STORE_LATENCY_S, TIMEOUT_S = 2000, 2, 30


def build_rows(keys, value):
    keys = pa.array(keys, pa.int64())
    return pa.table({"id": keys, "value": pa.array([value] * len(keys), pa.int64())})


def set_store_latency(cluster, latency_s):
    store = cluster.ready["store"]
    requests.put(
        f"{store['endpoint']}/_control/behavior",
        json={"latency_ms": [round(latency_s * 1000)] * 2, "error_rate": 0},
        headers={"authorization": f"Bearer {store['secret_access_key']}"},
    ).raise_for_status()


class ContendedCluster(Cluster):
    """Two cache nodes, and the table `t` with the keys below `ROW_COUNT`."""

    def __init__(self):
        super().__init__(*FAST_STORE, "--cache-nodes", 2)
        self.executor = ThreadPoolExecutor(8)

    def __exit__(self, *_):
        self.executor.shutdown(wait=False)
        super().__exit__()

    def update(self, keys, value):
        return self.table.update(build_rows(keys, value))

    def stream_update(self, keys, value, timeout_s=TIMEOUT_S):
        """A body without a length is committed by the node that receives it, here the replica."""
        body, url = iter([ipc(build_rows(keys, value))]), self.replica["url"]
        query = {"on": "id", "when_matched_update_all": "true"}
        response = self.post("/v1/table/t/merge_insert", body, url=url, timeout=timeout_s, **query)
        response.raise_for_status()

    def start_at(self, time_s, function, *arguments):
        """Returns a future of the result or the exception of `function`."""
        time.sleep(max(0, self.started_at + time_s - time.time()))
        return self.executor.submit(lambda: attempt(lambda: function(*arguments))[0])

    def start_remote_wait(self, timeout_s=TIMEOUT_S):
        """From 2.4 s on, a streamed update of the keys below 300 waits for key 0 on the primary. An
        update of the keys 0 and 1000 to 1299 holds it there from 2 to 4 s. Returns both futures.
        """
        rows = build_rows(range(ROW_COUNT), 0).append_column("text", pa.array(["x"] * ROW_COUNT))
        self.table = self.connect(write_timeout_s=TIMEOUT_S).create_table("t", rows, "id")
        time.sleep(3)
        primary_url = self.table.describe().url
        self.primary, self.replica = sorted(self.caches, key=lambda it: it["url"] != primary_url)
        self.stream_update([0], 0), self.update([0], 0)
        set_store_latency(self, STORE_LATENCY_S)
        self.started_at = time.time()
        self.start_at(0.0, self.update, [0], 1)
        holder = self.start_at(0.2, self.update, [0, *range(1000, 1300)], 2)
        return self.start_at(0.4, self.stream_update, range(300), 3, timeout_s), holder
