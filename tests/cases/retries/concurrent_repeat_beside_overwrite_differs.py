"""A REST upsert by name is repeated with its transaction id while the first attempt runs, and the table
is overwritten meanwhile. The first gets a retryable Conflict, and the repeat gets InvalidInput, "already
used on another table". Nothing lands, and a later repeat gets the Conflict.

--control sends the repeats only after the first reply.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.harness import IS_CONTROL, Cluster, finish

OPTIONS = {"on": "id", "when_matched_update_all": "true", "when_not_matched_insert_all": "true"}
rows = pa.table({"id": [1]})


def send_upsert(transaction_id, delay_s=0):
    time.sleep(delay_s)
    response = cluster.post(
        "/v1/table/t/merge_insert", rows, transaction_id=transaction_id, **OPTIONS
    )
    return response.json()["version" if response.ok else "kind"]


def overwrite_table():
    cluster.post("/v1/table/t/create", rows, mode="overwrite", primary_key="id").raise_for_status()


with (
    Cluster("--catalog-nodes=1", "--cache-nodes=1") as cluster,
    ThreadPoolExecutor(8) as executor,
):
    deadline, outcomes, round_count = time.time() + 30, [], 0
    overwrite_table()
    while time.time() < deadline and "InvalidInput" not in outcomes:
        transaction_id = cluster.post("/v1/transaction-id", {}).json()["transaction_id"]
        overwrite = executor.submit(overwrite_table)
        first = executor.submit(send_upsert, transaction_id, random.uniform(0, 0.1))
        if IS_CONTROL:
            first.result()
        delays_s = [random.uniform(0.03, 0.2) for _ in range(6)]
        repeats = [executor.submit(send_upsert, transaction_id, delay_s) for delay_s in delays_s]
        outcomes = [future.result() for future in [first, *repeats]]
        overwrite.result()
        round_count += 1
finish("InvalidInput" not in outcomes, "one outcome", f"{outcomes} in round {round_count}")
