"""Lance 10 overwrites a table without stable row ids, and so gives other rows the addresses of the first.
The table then gets its addresses as stable row ids. A take or a delete of a `_rowid` from version 1, with
no version, hits another row.

One table is overwritten before its registration, and one through the gateway. With --control the current
Lance overwrites them, and continues the fragment ids.
"""

import subprocess
import sys

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import (
    Bucket,
    build_table_options,
    install_pylance,
    keep_row_addresses,
    open_dataset,
)

import pennon

OVERWRITE = """
import lance, lance_namespace, pyarrow
rows = pyarrow.table({{"id": range(100, 120)}})
lance.write_dataset(rows, {uri!r}, mode="overwrite", storage_options={options!r})
namespace = lance_namespace.connect("rest", {properties!r})
options = dict(namespace_client=namespace, table_id=["declared"], max_rows_per_file=1)
lance.write_dataset(rows, mode="overwrite", **options).delete("id = 119")
"""
CONFIG_KEY = "pennon.reused_row_id_end"


def find_hits(name):
    """The requests that take the first row of version 1 for a row of the latest version."""
    table = cluster.connect().open_table(name)
    # A table that is not registered gets stable row ids at 32 fragments.
    for key in range(120, 135):
        table.append([{"id": key}])
    assert wait_until(lambda: table.describe().has_stable_row_ids, 60)
    (new_row_id,) = table.append([{"id": 200}]).row_ids
    # The record must outlive a rollback.
    open_dataset(cluster, name, table.append([{"id": 201}]).version - 1).restore()
    assert table.take([new_row_id])["id"].to_pylist() == [200]
    rows, _ = attempt(lambda: table.take([0]))
    hits = [] if isinstance(rows, pennon.InvalidInputError) or not rows.num_rows else ["take"]
    attempt(lambda: table.delete(row_ids=[0]))
    if 100 not in open_dataset(cluster, name).to_table()["id"].to_pylist():
        return [*hits, "delete"]
    if not IS_CONTROL:
        assert table.snapshot().take([0])["id"].to_pylist() == [100]
        open_dataset(cluster, name).update_config({CONFIG_KEY: None})
        assert table.take([0])["id"].to_pylist() == [100]
    return hits


with (
    install_pylance(lance.__version__ if IS_CONTROL else "10.0.0") as environment,
    Cluster(*SMALL_CLUSTER) as cluster,
):
    bucket, rows = Bucket(cluster), pa.table({"id": [0, 1]})
    bucket.write_dataset(rows, "imports/t", data_storage_version="2.0")
    options = build_table_options(cluster, "declared")
    lance.write_dataset(keep_row_addresses(rows), data_storage_version="2.0", **options)
    program = OVERWRITE.format(
        uri=bucket.format_uri("imports/t"),
        options=bucket.options,
        properties={"uri": cluster.url, "header.x-api-key": cluster.key},
    )
    subprocess.run([sys.executable, "-c", program], env=environment, check=True)
    cluster.connect().register_table("registered", bucket.format_uri("imports/t"))
    hits = {name: find_hits(name) for name in ["registered", "declared"]}
finish(not any(hits.values()), "no hit", hits)
