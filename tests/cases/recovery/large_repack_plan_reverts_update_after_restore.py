"""A repack of 129 fragments is planned at a version that `pennon restore` loses. It must not revert a later
update of the last fragment: its tasks cannot open that version.
With --control the update is in the 128th fragment.
"""

import os
import time

import lance
import lance_namespace
import pyarrow as pa
from lance.optimize import Compaction
from support.deployment import Deployment
from support.harness import IS_CONTROL, MIB, attempt, finish
from support.lance_clients import keep_row_addresses

FRAGMENT_COUNT = 129
UPDATED_KEY = FRAGMENT_COUNT - (2 if IS_CONTROL else 1)


def open_dataset():
    return cluster.connect().open_table("t").snapshot().to_lance()


def update_value(dataset, value):
    rows = pa.table({"id": [UPDATED_KEY], "value": [value]})
    fragment, field_ids = dataset.get_fragments()[UPDATED_KEY].update_columns(rows, "id")
    operation = lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids)
    lance.LanceDataset.commit(dataset, operation, dataset.version)


with Deployment(
    voter_count=1,
    cache_count=1,
    latency_ms=(0, 0),
    catalog={"archive_interval_ms": 600_000},
    cache={"memory_bytes": 128 * MIB},
) as cluster:
    os.environ.update({key.upper(): value for key, value in cluster.get_storage_options().items()})
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    properties = {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}
    namespace = lance_namespace.connect("rest", properties)
    rows = pa.table({"id": range(FRAGMENT_COUNT)})
    # The server does not compact a table without stable row ids.
    options = {"max_rows_per_file": 1, "enable_stable_row_ids": False}
    lance.write_dataset(
        keep_row_addresses(rows), namespace_client=namespace, table_id=["t"], **options
    )
    open_dataset().add_columns({"value": "id * 0"})
    cluster.require_command("archive")
    update_value(open_dataset(), 1)
    options = {"scope": "repack_columns", "max_data_files_per_fragment": 1}
    plan = Compaction.plan(open_dataset(), options)
    cluster.recreate_cluster()
    cluster.require_command("restore")
    time.sleep(1.5)
    update_value(open_dataset(), 2)
    dataset = open_dataset()
    result, _ = attempt(
        lambda: Compaction.commit(dataset, [it.execute(dataset) for it in plan.tasks])
    )
    assert f"{plan.read_version}.manifest" in str(result), result
    values = open_dataset().to_table(filter=f"id = {UPDATED_KEY}")["value"].to_pylist()
finish(values == [2], [2], values)
