"""A table is in name epoch 2 when a Lance client commits a file, whose id keeps the 2. After `pennon
restore`, the file is read, replaced and deleted. No later epoch may be the file's: once its name is
forgotten, a file of that name would get the same id, and reads would return the old rows. Two epochs
later the table still remembers the name, and must refuse it.

Promises: B2, R3; lance.md: "An older name may be reused".
--control leaves the restore out. It takes about 60 s, for 66,000 orphans.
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
from support.lance_clients import keep_row_addresses

ORPHAN_COUNT = 16_500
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


def read_name_epoch():
    response = cluster.post("table/t/describe", {"vend_credentials": True})
    return int(response.json()["storage_options"]["pennon_history_id"].rsplit("-", 1)[1])


def advance_two_epochs():
    """Returns their numbers."""
    epochs = [read_name_epoch()]
    for _ in range(2):
        names = [f"{index:024b}{secrets.token_hex(13)}.lance" for index in range(ORPHAN_COUNT)]
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda name: session.upload_file(new_path, name), names))
        wait_for_deletions()
        assert wait_until(lambda: read_name_epoch() != epochs[-1], 60), "the epoch is unchanged"
        epochs.append(read_name_epoch())
    return epochs[1:]


def is_reused_name_refused():
    """Other failures, such as one for a file that cleanup has taken for an orphan, do not count."""
    session.upload_file(new_path, fragment.data_files()[0].path)
    dataset = lance.dataset(**table_options)
    append = lance.LanceOperation.Append([dataclasses.replace(fragment.metadata, id=0)])
    attempt(lambda: lance.LanceDataset.commit(dataset, append, dataset.version))
    # pylance only logs the cause of that refusal.
    table = cluster.connect().open_table("t")
    result, _ = attempt(lambda: table.commit(lance.Transaction(dataset.version, append)))
    return "a table cannot reuse a file name" in str(result)


with (
    tempfile.TemporaryDirectory() as directory,
    OffsetDeployment(3, 1, SETTINGS, {"export_interval_s": 1}, latency_ms=(0, 0)) as cluster,
):
    s3, properties = create_s3_client(cluster.store), {"header.x-api-key": cluster.key}
    namespace = lance_namespace.connect("rest", {"uri": cluster.caches[0].url, **properties})
    table_options = {"namespace_client": namespace, "table_id": ["t"]}
    lance.write_dataset(keep_row_addresses(pa.table({"id": [0]})), **table_options)
    prefix = f"{cluster.connect().open_table('t').describe().location}/data/"
    session = LanceFileSession(
        f"s3://pennon/{prefix}", storage_options=cluster.get_storage_options()
    )
    [new_fragment] = lance.write_dataset(pa.table({"id": [2]}), f"{directory}/t").get_fragments()
    new_path = f"{directory}/t/data/{new_fragment.data_files()[0].path}"
    old_epochs = advance_two_epochs()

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
    repeated_epochs = set(advance_two_epochs()) & set(old_epochs)
    is_refused = wait_until(is_reused_name_refused, 30)
    actual = {"repeated_epochs": repeated_epochs, "is_refused": is_refused, "ids": read_ids()}
expected = {"repeated_epochs": set(), "is_refused": True, "ids": [[0], [0]]}
finish(actual == expected, expected, actual)
