"""After `pennon restore`, the comparison of a repack's values takes over 30 s, Lance's retry timeout, and an
append takes its version meanwhile. The commit fails with "Too many concurrent writers".
--control leaves the restore out.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from lance.fragment import write_fragments
from lance.optimize import Compaction
from support.deployment import Deployment
from support.harness import IS_CONTROL, MIB, attempt, finish, format_result
from support.lance_clients import build_table_options, keep_row_addresses

FRAGMENT_COUNT = 120

with Deployment(1, 1, latency_ms=(300, 300), cache={"memory_bytes": 128 * MIB}) as cluster:
    node, options = cluster.caches[0], cluster.get_storage_options()
    os.environ.update({name.upper(): value for name, value in options.items()})
    os.environ["AWS_ENDPOINT_URL"] = options["aws_endpoint"]
    table_options, rows = build_table_options(cluster, url=node.url), pa.table({"a": [0], "b": [0]})
    # The server does not compact a table without stable row ids.
    dataset = lance.write_dataset(
        keep_row_addresses(rows[:0]), enable_stable_row_ids=False, **table_options
    )
    with ThreadPoolExecutor(32) as executor:
        writes = executor.map(lambda it: write_fragments(it, dataset), [rows] * FRAGMENT_COUNT)
        operation = lance.LanceOperation.Append([fragment for (fragment,) in writes])
        dataset = lance.LanceDataset.commit(dataset, operation, dataset.version)
        updates = executor.map(lambda it: it.update_columns(rows, "a")[0], dataset.get_fragments())
        operation = lance.LanceOperation.Update(
            updated_fragments=list(updates), fields_modified=[1]
        )
        lance.LanceDataset.commit(dataset, operation, dataset.version)
        if not IS_CONTROL:
            cluster.require_command("archive")
            cluster.recreate_cluster()
            cluster.require_command("restore")
        dataset = lance.dataset(**table_options)
        plan = Compaction.plan(
            dataset, {"scope": "repack_columns", "max_data_files_per_fragment": 1}
        )
        results = list(executor.map(lambda task: task.execute(dataset), plan.tasks))
    cluster.stop(node)
    cluster.wipe(node)
    cluster.start(node)
    cluster.require_ready(node)
    append = threading.Timer(5, cluster.connect().open_table("t").append, [rows])
    append.start()
    result, elapsed_s = attempt(lambda: Compaction.commit(lance.dataset(**table_options), results))
    append.join()
print(f"commit: {elapsed_s:.1f} s")
finish(
    getattr(result, "files_added", 0) == FRAGMENT_COUNT, "the repack lands", format_result(result)
)
