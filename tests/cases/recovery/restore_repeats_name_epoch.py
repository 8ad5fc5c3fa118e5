"""A table is in name epoch 2 when a Lance client commits a file. `pennon restore` resets the epoch to
0, but the file's id keeps the 2. The file is read, replaced and deleted. Two epochs later its name is
forgotten, and a client commits other rows under it, with the same id. Reads return the old rows.

Promises: B2, R3; lance.md: "An older name may be reused".
Cause: state/import.rs imports no `DeletedNames::epoch`, although the imported file ids include it.
--control leaves the restore out. It takes about 90 s, for 66,000 orphans.
"""

import dataclasses
import secrets
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import lance
import lance_namespace
import pyarrow as pa
from lance.file import LanceFileSession
from support.clocks import build_clock_prefix
from support.deployment import Deployment, create_s3_client
from support.harness import IS_CONTROL, attempt, finish, wait_until

ORPHAN_COUNT = 33_000
# The clocks start this far behind, and the voters' end this far ahead, so that deletion marks expire.
OFFSET_S = 750
SETTINGS = {
    "default_retention_s": 1,
    "transaction_lifetime_s": 2,
    "orphan_age_s": 8,
    "archive_interval_ms": 200,
    "cleanup_interval_ms": 200,
    "ownership_lease_ms": 3000,
}


class OffsetDeployment(Deployment):
    def start(self, *nodes, prefix=None, **extra_config):
        if prefix is None:
            prefix = build_clock_prefix(self.directory, -OFFSET_S)
        super().start(*nodes, prefix=prefix, **extra_config)


def read_ids():
    """The ids of a scan, and those of a native take."""
    rows = lance.dataset(**table_options).to_table(with_row_id=True)
    fetched_rows = cluster.connect().open_table("t").snapshot().take(rows["_rowid"])
    return [rows["id"].to_pylist(), fetched_rows["id"].to_pylist()]


def has_time_advanced():
    response = cluster.post("transaction-id")
    time_ms = uuid.UUID(response.json()["transaction_id"]).int >> 80 if response.ok else 0
    return time_ms / 1000 > time.time() + OFFSET_S - 60


def wait_for_deletions():
    def count_files():
        return s3.list_objects_v2(Bucket="pennon", Prefix=prefix, MaxKeys=2)["KeyCount"]

    assert wait_until(lambda: count_files() == 1, 300), "cleanup left files"
    time.sleep(2)


def advance_two_epochs():
    names = [f"{index:024b}{secrets.token_hex(13)}.lance" for index in range(ORPHAN_COUNT)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: session.upload_file(new_path, name), names))
    wait_for_deletions()


def commit_reused_name():
    session.upload_file(new_path, fragment.data_files()[0].path)
    dataset = lance.dataset(**table_options)
    append = lance.LanceOperation.Append([dataclasses.replace(fragment.metadata, id=0)])
    attempt(lambda: lance.LanceDataset.commit(dataset, append, dataset.version))
    return lance.dataset(**table_options).count_rows() == 2


with (
    tempfile.TemporaryDirectory() as directory,
    OffsetDeployment(3, 1, SETTINGS, {"export_interval_s": 1}, latency_ms=(0, 0)) as cluster,
):
    s3, properties = create_s3_client(cluster.store), {"header.x-api-key": cluster.key}
    namespace = lance_namespace.connect("rest", {"uri": cluster.caches[0].url, **properties})
    table_options = {"namespace_client": namespace, "table_id": ["t"]}
    lance.write_dataset(pa.table({"id": [0]}), **table_options)
    prefix = f"{cluster.connect().open_table('t').describe().location}/data/"
    session = LanceFileSession(
        f"s3://pennon/{prefix}", storage_options=cluster.get_storage_options()
    )
    [new_fragment] = lance.write_dataset(pa.table({"id": [2]}), f"{directory}/t").get_fragments()
    new_path = f"{directory}/t/data/{new_fragment.data_files()[0].path}"
    advance_two_epochs()

    dataset = lance.write_dataset(pa.table({"id": [1]}), mode="overwrite", **table_options)
    [fragment] = dataset.get_fragments()
    if not IS_CONTROL:
        cluster.require_command("archive")
        cluster.recreate_cluster()
        cluster.require_command("restore")
    assert read_ids() == [[1], [1]]
    lance.write_dataset(pa.table({"id": [0]}), mode="overwrite", **table_options)
    wait_for_deletions()

    cluster.stop(cluster.simulator, *cluster.voters)
    cluster.start(cluster.simulator, prefix=())
    cluster.start(*cluster.voters, prefix=build_clock_prefix(directory, OFFSET_S))
    assert wait_until(has_time_advanced, 60), "the catalog's time has not advanced"
    advance_two_epochs()

    # A table that still remembers the name refuses it.
    expected = [[0, 2] if wait_until(commit_reused_name, 30) else [0]] * 2
    ids = read_ids()
finish(ids == expected, expected, ids)
