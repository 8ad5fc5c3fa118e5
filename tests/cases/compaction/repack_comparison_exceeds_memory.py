# load: heavy
"""After `pennon restore`, pylance repacks a fragment that has 20,000 short values and then 250 of 1 MiB. The
comparison of the old and new files takes a node of 256 MiB far over its budget.

Promise: M1. Cause, by reading: `compare_range` sizes each read by the rows before it, and `CommitSource` has
no value limit, so one batch decodes many large values under a reservation of 32 MiB.
With --control the restore is left out.
"""

import os

import lance
import pyarrow as pa
from lance.optimize import Compaction
from support.deployment import Deployment
from support.harness import IS_CONTROL, MIB, PeakRss, finish
from support.lance_clients import build_table_options, keep_row_addresses
from support.restored_indexes import restore_catalog

MEMORY_MIB = 256

with Deployment(1, 1, latency_ms=(0, 0), cache={"memory_bytes": MEMORY_MIB * MIB}) as cluster:
    node, options = cluster.caches[0], cluster.get_storage_options()
    os.environ.update({name.upper(): value for name, value in options.items()})
    os.environ["AWS_ENDPOINT_URL"] = options["aws_endpoint"]
    table_options = build_table_options(cluster, url=node.url)
    values = [b"a"] * 20_000 + [os.urandom(MIB) for _ in range(250)]
    rows = pa.table({"id": range(len(values)), "value": values})
    dataset = lance.write_dataset(
        keep_row_addresses(rows), enable_stable_row_ids=False, **table_options
    )
    dataset.add_columns({"extra": "id + 1"})
    if not IS_CONTROL:
        cluster.require_command("archive")
        restore_catalog(cluster)
    dataset = lance.dataset(**table_options)
    plan = Compaction.plan(dataset, {"scope": "repack_columns", "max_data_files_per_fragment": 1})
    results = [task.execute(dataset) for task in plan.tasks]
    cluster.stop(node)
    cluster.start(node)
    cluster.require_ready(node)
    with PeakRss([{"pid": node.process.pid}], 4000) as peak:
        assert Compaction.commit(lance.dataset(**table_options), results).files_added == 1
finish(peak.mib <= 1.1 * MEMORY_MIB, f"about {MEMORY_MIB} MiB at most", f"{peak.mib} MiB")
