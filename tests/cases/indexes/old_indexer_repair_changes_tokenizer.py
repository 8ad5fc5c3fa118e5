"""After an upgrade of the nodes, the repair of a full-text index goes to an indexer of release 2dfe3a81,
which builds it without `max_token_length=None` and `custom_stop_words`. Searches then miss live rows, also
after the indexer's upgrade. The index was right, and nobody asked for a purge. Here a registration gives the
segments the unknown state that an upgrade gives them. The control has an indexer of this release.

The old indexer is the current one, whose worker rebuilds with `create_scalar_index` as that release does.
"""

import hashlib
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
from lance.query import MatchQuery
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish, wait_until
from support.indexer import start_indexer, wait_until_indexed
from support.lance_clients import Bucket, keep_row_addresses

ROW_COUNT = 100
OLD_WORKER_LAUNCHER = f"""#!{sys.executable}
import sys
exec(sys.argv[2].replace(
    "rescan_segments(dataset, segments, list_fragment_ids(dataset))",
    "dataset.create_scalar_index(column, index_type, name=name, replace=True)",
))
"""
digests = [hashlib.sha256(bytes([key])).hexdigest() for key in range(ROW_COUNT)]
columns = {"id": range(ROW_COUNT), "source": digests, "text": ["ask Will"] * ROW_COUNT}
rows = keep_row_addresses(pa.table(columns))


def count_hits(table):
    dataset = table.snapshot().to_lance()
    queries = {"source": digests[7], "text": "Will"}
    return {
        column: dataset.to_table(full_text_query=MatchQuery(text, column)).num_rows
        for column, text in queries.items()
    }


def start_old_indexer(cluster, directory):
    python_path = Path(directory, "python")
    python_path.write_text(OLD_WORKER_LAUNCHER)
    python_path.chmod(0o755)
    return start_indexer(cluster, python_path)


with tempfile.TemporaryDirectory() as directory, Cluster(*SMALL_CLUSTER) as cluster:
    bucket = Bucket(cluster)
    dataset = bucket.write_dataset(rows[:90], "t.lance")
    dataset.create_scalar_index("source", "INVERTED", max_token_length=None)
    dataset.create_scalar_index("text", "INVERTED", custom_stop_words=["um"])
    dataset = bucket.write_dataset(rows[90:], "t.lance", mode="append")
    dataset.optimize.optimize_indices(num_indices_to_merge=0)
    call_route(cluster, "register", {"location": "t.lance"})
    table = cluster.connect().open_table("t")
    expected_counts = count_hits(table)
    assert expected_counts == {"source": 1, "text": ROW_COUNT}, expected_counts
    if not IS_CONTROL:
        old_indexer = start_old_indexer(cluster, directory)
        assert wait_until(
            lambda: all(it.error or not it.is_pending for it in table.list_indexes()), 90
        )
        errors = [it.error for it in table.list_indexes()]
        old_indexer.terminate(), old_indexer.wait()
        if not all("upgrade the indexer" in (error or "") for error in errors):
            finish(False, "each rebuild of the old indexer is refused", errors)
    start_indexer(cluster)
    assert wait_until_indexed(table), table.list_indexes()
    actual_counts = count_hits(table)
finish(actual_counts == expected_counts, expected_counts, actual_counts)
