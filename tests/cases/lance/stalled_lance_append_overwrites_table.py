"""A `lance.write_dataset(mode="append")` that stalls while it opens a table deletes all its rows.

Trigger: the reply to `version/list` is delayed, or the client is paused after it. Meanwhile another
client commits, and the listed version leaves the table's retention and the node's `history_s`.
By default the case shortens both. `--defaults` uses a default node, `retention_s=60` and a stall of
135 s. `--bulk` uses a default node, `retention_s=1` and a stall of 5 s after a commit of 1,200,000
keys, which truncates the node's history. `--control` gives the table the default retention.

Broken: B1, B6 and L6. Both writes are acknowledged, and the head then holds only the appended rows.
The earlier versions expire within the short retention, so the loss is permanent.

Cause: the gateway answers the HEAD of the expired manifest with 404 (`api/s3/errors.rs`). Lance takes
that for a missing dataset, and turns the append into a create: an Overwrite with `read_version` 0. It
finds the table at the commit, and stages that Overwrite on the head. `translate/permissions.rs`
accepts an Overwrite whatever version it has read. An intended `mode="overwrite"` has a
`read_version` above 0.
"""

import os
import sys
import time
import uuid

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import build_table_options, open_dataset
from support.tcp_proxies import ReplyProxy

HAS_DEFAULTS = "--defaults" in sys.argv
IS_BULK = "--bulk" in sys.argv
ROW_COUNT = 1_201_000 if IS_BULK else 1001
RETENTION_S, STALL_S = (60, 135) if HAS_DEFAULTS else (1, 5)
SETTINGS = [] if HAS_DEFAULTS or IS_BULK else ["--cache-set", "history_s=1"]


def build_rows(row_count):
    return pa.table({"id": [str(uuid.uuid4()) for _ in range(row_count)]})


with Cluster(*SMALL_CLUSTER, *SETTINGS) as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    retention_s = None if IS_CONTROL else RETENTION_S
    rows, concurrent_rows = build_rows(999), build_rows(ROW_COUNT - 1000)
    table = cluster.connect().create_table("t", rows, "id", retention_s=retention_s)
    # The export would retain version 1.
    table.append(build_rows(1))
    proxy, results = ReplyProxy(cluster.url), []

    def delay_first_listing(data):
        if b"manifest_path" in data and not results:
            results.append(table.append(concurrent_rows))
            time.sleep(STALL_S)

    proxy.before_reply = delay_first_listing
    options = build_table_options(cluster, url=f"http://{proxy.address}")
    new_rows = build_rows(1)
    result, _ = attempt(lambda: lance.write_dataset(new_rows, mode="append", **options).version)
    assert results, "the append did not list the versions"
    expected = ROW_COUNT if isinstance(result, BaseException) else ROW_COUNT + 1
    dataset = open_dataset(cluster)
    transaction = dataset.read_transaction(dataset.version)
    row_counts = [table.describe().row_count, dataset.to_table().num_rows]
    finish(
        row_counts == [expected, expected],
        f"{expected} rows",
        f"describe and scan have {row_counts} rows; the append returned {format_result(result)}; the head "
        f"is an {type(transaction.operation).__name__} with read_version {transaction.read_version}",
    )
