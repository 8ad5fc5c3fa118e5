"""pylance 1 builds an index at a version that `pennon restore` loses, and commits it after an update has taken
that version's number. Its metadata lists no files, so their times were not checked, and filters return
the row for its old value. With --control the version is archived, so that it is not lost.
"""

import os
import time

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import rerun_with_pylance


def open_dataset():
    description = cluster.post("table/t/describe").json()
    return lance.dataset(description["location"], storage_options=description["storage_options"])


def update_owner(owner):
    dataset = open_dataset()
    rows = pa.table({"id": [0], "owner": [owner]})
    fragment, field_ids = dataset.get_fragments()[0].update_columns(rows, "id")
    operation = lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids)
    lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)


rerun_with_pylance("1.0.0")
with Deployment(
    voter_count=1, cache_count=1, latency_ms=(0, 0), catalog={"archive_interval_ms": 600_000}
) as cluster:
    os.environ.update({key.upper(): value for key, value in cluster.get_storage_options().items()})
    os.environ["AWS_ENDPOINT_URL"] = cluster.store["endpoint"]
    rows, options = pa.table({"id": [0, 1], "owner": ["a", "a"]}), cluster.get_storage_options()
    lance.write_dataset(rows, "s3://pennon/old/t.lance", storage_options=options)
    cluster.post("table/t/register", {"location": "old/t.lance"}).raise_for_status()
    cluster.require_command("archive")
    update_owner("old")
    dataset = open_dataset()
    if IS_CONTROL:
        cluster.require_command("archive")
    dataset.create_scalar_index("owner", "BTREE")
    transaction = dataset.read_transaction(dataset.version)
    time.sleep(1.5)
    cluster.recreate_cluster()
    cluster.require_command("restore")
    time.sleep(1.5)
    update_owner("new")
    print(attempt(lambda: lance.LanceDataset.commit(open_dataset(), transaction))[0])
    keys = open_dataset().to_table(filter="owner = 'new'")["id"].to_pylist()
finish(keys == [0], [0], keys)
