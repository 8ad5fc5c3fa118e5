"""Cleanup deletes a cached file with a name that Lance generated. 25 minutes later, by the voters'
clocks, it deletes 33,000 orphans with such names. A client then commits other rows under the first
name, and a scan and a take return the old rows. The gateway also gives both files one ETag.
A first attempt of that commit is staged before the orphans, and creates its version after them.
So does a delete that reuses the name of a deletion file, and a take then lacks the wrong row.
With --control there are no orphans, and the commit is refused.
"""

import secrets
import sys
import tempfile
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from lance.file import LanceFileSession
from support.clocks import build_clock_prefix
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    attempt,
    call_route,
    finish,
    get_location,
    wait_until,
)
from support.lance_clients import (
    Bucket,
    build_table_options,
    connect_gateway,
    keep_row_addresses,
    open_dataset,
)
from support.tcp_proxies import TcpProxy

KEEPS_SESSION = "--keep-session" in sys.argv
ORPHAN_COUNT = 0 if IS_CONTROL else 33_000
# The voters' clocks start this far behind the store's, which allows 900 s, and end this far ahead.
OFFSET_S = 750
SETTINGS = [
    "default_retention_s=1",
    "transaction_lifetime_s=2",
    "orphan_age_s=8",
    "archive_interval_ms=200",
    "cleanup_interval_ms=200",
]
ARGUMENTS = [*(f"--catalog-set={it}" for it in SETTINGS), "--cache-set=export_interval_s=1"]


def read_ids():
    """The ids of a scan, and those of a native take."""
    first_dataset.checkout_latest()
    rows = (first_dataset if KEEPS_SESSION else open_dataset(cluster)).to_table(with_row_id=True)
    fetched_rows = cluster.connect().open_table("t").snapshot().take(rows["_rowid"])
    return [rows["id"].to_pylist(), fetched_rows["id"].to_pylist()]


def get_e_tag():
    bucket_name = call_route(cluster, "describe")["location"].split("/")[2]
    key = prefix + fragment.data_files()[0].path
    return connect_gateway(cluster).head_object(Bucket=bucket_name, Key=key)["ETag"]


def has_time_advanced():
    response = cluster.post("/v1/transaction-id", {})
    time_ms = uuid.UUID(response.json()["transaction_id"]).int >> 80 if response.ok else 0
    return time_ms / 1000 > time.time() + OFFSET_S - 60


def stage_commit(commit, key):
    """Starts `commit` of the file `key`, and holds its `version/create` until the result is called."""
    staged_event, released_event = threading.Event(), threading.Event()

    def hold_creation(data):
        if b"/version/create" in data:
            staged_event.set()
            released_event.wait()

    def commit_until_staged():
        """Cleanup can take the file for an orphan before that."""
        wait_until(lambda: commit(dataset) or staged_event.is_set(), 60)

    proxy = TcpProxy(cluster.url)
    proxy.before_request = hold_creation
    dataset = lance.dataset(**build_table_options(cluster, url=f"http://{proxy.address}"))
    thread = threading.Thread(target=commit_until_staged, daemon=True)
    thread.start()
    assert staged_event.wait(60), "the commit was not staged"
    # With the default `orphan_age_s`, cleanup would not take the file for an orphan.
    bucket.client.delete_object(Bucket=bucket.name, Key=key)

    def finish_commit():
        released_event.set()
        thread.join(120)

    return finish_commit


def commit_file(dataset):
    session.upload_file(new_path, fragment.data_files()[0].path)
    append = lance.LanceOperation.Append([fragment.metadata])
    print(attempt(lambda: lance.LanceDataset.commit(dataset, append, dataset.version))[0])


def release_deletion_file():
    """Deletes id 0 and undoes that. Returns a commit that deletes id 3 with that file's key, and the key."""
    dataset = open_dataset(cluster)
    dataset.tags.create("undeleted", dataset.version)

    def get_key(metadata):
        return metadata.deletion_file.path(metadata.id, get_location(cluster))

    other_key = get_key(dataset.get_fragments()[0].delete("id = 3"))
    contents = bucket.client.get_object(Bucket=bucket.name, Key=other_key)["Body"].read()
    dataset.delete("id = 0")
    metadata = dataset.get_fragments()[0].metadata
    key = get_key(metadata)
    dataset.checkout_version("undeleted").restore()
    dataset.tags.delete("undeleted")
    assert wait_until(
        lambda: not bucket.client.list_objects_v2(Bucket=bucket.name, Prefix=key)["KeyCount"], 180
    )

    def commit_deletion(dataset):
        bucket.client.put_object(Bucket=bucket.name, Key=key, Body=contents)
        delete = lance.LanceOperation.Delete([metadata], [], "id = 3")
        print(attempt(lambda: lance.LanceDataset.commit(dataset, delete, dataset.version))[0])

    return commit_deletion, key


def wait_for_deletions():
    def count_files():
        return bucket.client.list_objects_v2(Bucket=bucket.name, Prefix=prefix, MaxKeys=2)[
            "KeyCount"
        ]

    assert wait_until(lambda: count_files() == 1, 180), "cleanup left files"


with (
    tempfile.TemporaryDirectory() as directory,
    Cluster(
        "--cache-nodes=1", *FAST_STORE, *ARGUMENTS, prefix=build_clock_prefix(directory, -OFFSET_S)
    ) as cluster,
):
    cluster.kill(cluster.store)
    cluster.start(cluster.store)
    bucket, table_options = Bucket(cluster), build_table_options(cluster)
    [fragment] = lance.write_dataset(
        keep_row_addresses(pa.table({"id": [1]})), **table_options
    ).get_fragments()
    prefix = f"{get_location(cluster)}/data/"
    first_dataset = open_dataset(cluster)
    assert read_ids() == [[1], [1]]
    old_e_tag = get_e_tag()
    lance.write_dataset(pa.table({"id": [0, 3]}), mode="overwrite", **table_options)
    row_ids = open_dataset(cluster).to_table(with_row_id=True)["_rowid"]
    deletion = release_deletion_file()
    wait_for_deletions()

    for node in cluster.catalogs:
        cluster.kill(node)
    for node in cluster.catalogs:
        cluster.start(node, wait=False, prefix=build_clock_prefix(directory, OFFSET_S))
    assert wait_until(has_time_advanced, 60), "the catalog's time has not advanced"

    [new_fragment] = lance.write_dataset(
        keep_row_addresses(pa.table({"id": [2]})), f"{directory}/t"
    ).get_fragments()
    new_path = f"{directory}/t/data/{new_fragment.data_files()[0].path}"
    session = LanceFileSession(bucket.format_uri(prefix), storage_options=bucket.options)
    orphan_names = [f"{index:024b}{secrets.token_hex(13)}.lance" for index in range(ORPHAN_COUNT)]
    finish_staged_commit = stage_commit(commit_file, prefix + fragment.data_files()[0].path)
    finish_staged_deletion = stage_commit(*deletion)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: session.upload_file(new_path, name), orphan_names))
    wait_for_deletions()
    finish_staged_commit()
    finish_staged_deletion()
    live_ids = cluster.connect().open_table("t").snapshot().take(row_ids)["id"].to_pylist()
    if 0 not in live_ids:
        finish(False, "id 0 is live", live_ids)

    def delete_second_row():
        """Cleanup can take the deletion file for an orphan."""
        attempt(lambda: open_dataset(cluster).delete("id = 3"))
        return open_dataset(cluster).count_rows("id = 3") == 0

    assert wait_until(delete_second_row, 60)

    def commit_reused_name():
        commit_file(open_dataset(cluster))
        return open_dataset(cluster).count_rows() == 2

    expected_ids = [0, 2] if wait_until(commit_reused_name, 30) else [0]
    actual = (read_ids(), {"has_stale_e_tag": 2 in expected_ids and get_e_tag() == old_e_tag})
expected = ([expected_ids] * 2, {"has_stale_e_tag": False})
finish(actual == expected, expected, actual)
