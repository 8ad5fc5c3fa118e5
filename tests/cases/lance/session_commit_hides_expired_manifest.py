"""A pylance append finds no version, because the one that it listed has expired. Before it commits its
Overwrite, another thread of its Lance session commits. The table must keep its rows.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import build_table_options, open_dataset
from support.tcp_proxies import ReplyProxy

ROWS, BATCH, STALL_S = [{"id": 1}], pa.record_batch({"id": [2]}), 5


def delay_first_listing(data):
    if b"manifest_path" in data:
        proxy.before_reply = lambda data: None
        table.append(ROWS)
        time.sleep(STALL_S)


def append_rows(rows):
    lance.write_dataset(rows, mode="append", **options)


def generate_batches():
    # Lance reads a few batches before it looks for the table.
    yield from [BATCH] * 1000
    ThreadPoolExecutor(1).submit(append_rows, pa.table({"id": [3]})).result()


with Cluster(*SMALL_CLUSTER, "--cache-set", "history_s=1") as cluster:
    table = cluster.connect().create_table("t", ROWS, retention_s=1)
    proxy = ReplyProxy(cluster.url)
    proxy.before_reply = lambda data: None
    options = build_table_options(cluster, url=f"http://{proxy.address}")
    options["session"] = lance.Session()
    # The session keeps its S3 client while a dataset holds it.
    dataset = lance.dataset(**options)
    table.append(ROWS)
    proxy.before_reply = delay_first_listing
    attempt(
        lambda: append_rows(pa.RecordBatchReader.from_batches(BATCH.schema, generate_batches()))
    )
    row_counts = [open_dataset(cluster).count_rows(f"id = {row_id}") for row_id in [1, 3]]
finish(row_counts == [3, 1], "the row counts [3, 1]", row_counts)
