# load: heavy
"""A sharded table has reused row ids. A take without a version lists first a new row id, and then a
reused one of another node's shard. It returns another row, where it should be refused.

With --control the table keeps one shard.
"""

import json
import subprocess
import sys

import pyarrow as pa
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    attempt,
    finish,
    wait_until,
)
from support.lance_clients import (
    Bucket,
    install_pylance,
)

import pennon

ROW_COUNT, FILE_ROW_COUNT, FIRST_NEW_KEY = 600_000, 50_000, 1_000_000
WRITE_VERSIONS = f"""
import json, sys, lance, numpy, pyarrow
uri, options = sys.argv[1], dict(storage_options=json.loads(sys.argv[2]), data_storage_version="2.0")
def build_rows(keys):
    return pyarrow.table({{"id": keys, "text": [f"{{key:0100d}}" for key in keys]}})
lance.write_dataset(build_rows(numpy.arange(2)), uri, **options)
rows = build_rows(numpy.arange({ROW_COUNT}) + {FIRST_NEW_KEY})
lance.write_dataset(rows, uri, mode="overwrite", max_rows_per_file={FILE_ROW_COUNT}, **options)
"""


def count_primaries(cluster):
    entries = json.loads(cluster.cli("placement", "t", "--json").stdout)
    return len({entry["node_id"] for entry in entries if entry["role"] == "primary"})


memory_bytes = "1GiB" if IS_CONTROL else "160MiB"
options = ["--catalog-nodes", 1, "--cache-nodes", 4, "--memory-bytes", memory_bytes]
with install_pylance("10.0.0") as environment, Cluster(*options, *FAST_STORE) as cluster:
    bucket = Bucket(cluster)
    arguments = [bucket.format_uri("imports/t"), json.dumps(bucket.options)]
    subprocess.run([sys.executable, "-c", WRITE_VERSIONS, *arguments], env=environment, check=True)
    table = cluster.connect().register_table("t", "imports/t")
    assert table.describe().has_stable_row_ids
    assert table.snapshot(1).take([0])["id"].to_pylist() == [0]
    assert isinstance(attempt(lambda: table.take([0]))[0], pennon.InvalidInputError)
    if not IS_CONTROL:
        assert wait_until(lambda: count_primaries(cluster) > 1, 90), "the table was not split"

    def find_other_row():
        """The result of a take in which row id 0 returns a row."""
        handle = cluster.connect().open_table("t")
        for fragment_id in range(1, ROW_COUNT // FILE_ROW_COUNT):
            row_ids = [fragment_id << 32, 0]
            rows, _ = attempt(lambda: handle.take(row_ids, with_row_id=True))
            if isinstance(rows, pa.Table) and 0 in rows["_rowid"].to_pylist():
                return f"take({row_ids}) returned {rows.select(['_rowid', 'id']).to_pylist()}"
        return None

    other_row = wait_until(find_other_row, 10)
finish(
    not other_row, "InvalidInput, since row id 0 was the row with id 0", other_row or "InvalidInput"
)
