"""Attempts of one REST insert by name, with one transaction id, overlap on several cache nodes while the
table is overwritten. One attempt lands. Another gets InvalidInput: the id "was already used on another
table ... send it with a new transaction id". A client that does so writes its rows twice.

--control leaves out the concurrent overwrite.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, finish
from support.lance_clients import open_dataset


def send_insert(name, transaction_id, delay_s):
    time.sleep(delay_s)
    url, rows = random.choice(cluster.caches)["url"], pa.table({"id": [1]})
    response = cluster.post(
        f"/v1/table/{name}/insert", rows, url=url, transaction_id=transaction_id
    )
    return response.json()["version"] if response.ok else response.json()["message"]


def overwrite_table(name, delay_s=0):
    time.sleep(delay_s)
    cluster.post(
        f"/v1/table/{name}/create", pa.table({"id": [0]}), mode="overwrite"
    ).raise_for_status()


def run_rounds(name):
    overwrite_table(name)
    while time.time() < deadline and not failures:
        transaction_id = cluster.post("/v1/transaction-id", {}).json()["transaction_id"]
        with ThreadPoolExecutor(8) as executor:
            if not IS_CONTROL:
                executor.submit(overwrite_table, name, random.uniform(0, 0.05))
            delays_s = sorted(random.uniform(0, 0.2) for _ in range(7))
            futures = [executor.submit(send_insert, name, transaction_id, it) for it in delays_s]
        outcomes = [future.result() for future in futures]
        is_refused = any("already used" in str(outcome) for outcome in outcomes)
        if is_refused and (2 in outcomes or IS_CONTROL):
            ids = open_dataset(cluster, name).to_table()["id"].to_pylist()
            failures.append(
                f"{[str(it)[:110] for it in outcomes]}, and the table has the ids {ids}"
            )


with Cluster() as cluster, ThreadPoolExecutor(4) as table_executor:
    deadline, failures = time.time() + 50, []
    list(table_executor.map(run_rounds, ["a", "b", "c", "d"]))
finish(not failures, "no attempt of a write that lands is refused", failures)
