# expected-failure: strict
"""A restore forgets the file names that cleanup has deleted, so a commit may reuse one.

Trigger: a job commits a data file under a name of its choice, the rows are deleted, and cleanup deletes
the file. The catalog is restored from a complete archive, and the job commits other rows under the same
name. With --control there is no restore, and the commit is refused.

Effect: a Lance session that has read the deleted file returns its values at the new version.
"""

import pathlib

import lance
import lance.file
import pyarrow as pa
from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import build_table_options, connect_s3

SETTINGS = {
    "default_retention_s": 1,
    "transaction_lifetime_s": 2,
    "archive_interval_ms": 300,
    "cleanup_interval_ms": 300,
    "ownership_lease_ms": 2000,
}


def build_rows(price):
    return pa.table({"id": range(100), "price": [price] * 100})


def open_dataset(**options):
    return lance.dataset(**build_table_options(cluster, url=cluster.caches[0].url), **options)


def commit_file(price):
    path, dataset = pathlib.Path(cluster.directory, f"{price}.lance"), open_dataset()
    with lance.file.LanceFileWriter(str(path), version=dataset.data_storage_version) as writer:
        writer.write_batch(build_rows(price))
    gateway = connect_s3(cluster.post("table/t/describe").json()["storage_options"])
    gateway.put_object(Bucket="pennon", Key=key, Body=path.read_bytes())
    files = [lance.fragment.DataFile.create(dataset, "prices.lance")]
    operation = lance.LanceOperation.Append([lance.fragment.FragmentMetadata(0, files, 100)])
    lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)


def read_prices():
    return set(open_dataset(session=session).to_table()["price"].to_pylist())


with Deployment(1, 1, SETTINGS, {"export_interval_s": 1}, latency_ms=(0, 0)) as cluster:
    location = cluster.connect().create_table("t", build_rows(0).schema).describe().location
    key, session = f"{location}/data/prices.lance", lance.Session()
    commit_file(10)
    assert read_prices() == {10}
    open_dataset().delete("true")
    store = create_s3_client(cluster.store)
    assert poll_until(lambda: not store.list_objects_v2(Bucket="pennon", Prefix=key)["KeyCount"])
    cluster.require_command("archive")
    if not IS_CONTROL:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    error, _ = attempt(lambda: commit_file(20))
    prices = None if error else read_prices()
finish(prices in (None, {20}), "a refusal, or the price 20", error or prices)
