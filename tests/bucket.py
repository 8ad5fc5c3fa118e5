"""Lance tables as plain pylance sees them, straight on the store."""

import dataclasses
from typing import Any

import lance
import pyarrow as pa
from cluster import GATEWAY_BUCKET, Cluster, RemoteTable, wait_until

LINEAGE_COLUMNS = ["_rowid", "_row_created_at_version", "_row_last_updated_at_version"]


class PlainTable:
    """The directory `location` of the cluster's bucket."""

    def __init__(self, cluster: Cluster, location: str) -> None:
        self.location = location
        self.uri = f"s3://{cluster.ready['store']['bucket']}/{location}"
        self.storage_options = cluster.get_store_options()
        self.cluster = cluster

    def list_objects(self, directory: str = "") -> dict[str, str]:
        """Returns the ETag of each key under `directory`."""
        bucket, prefix = self.cluster.ready["store"]["bucket"], f"{self.location}/{directory}"
        page = self.cluster.connect_store().list_objects_v2(Bucket=bucket, Prefix=prefix)
        return {entry["Key"]: entry["ETag"] for entry in page.get("Contents", [])}

    def open(self, version: int | str | None = None) -> lance.LanceDataset:
        return lance.dataset(self.uri, version=version, storage_options=self.storage_options)

    def write(self, data: pa.Table, mode: str, **options: Any) -> lance.LanceDataset:
        return lance.write_dataset(
            data, self.uri, mode=mode, storage_options=self.storage_options, **options
        )

    def wait_for_version(self, version: int) -> lance.LanceDataset:
        def open_if_exported() -> list[lance.LanceDataset]:
            try:
                dataset = self.open()
            except ValueError:  # There is no manifest yet.
                return []
            return [dataset] if dataset.version >= version else []

        return wait_until(open_if_exported, f"version {version} is exported")[0]


def find_plain_table(cluster: Cluster, table: RemoteTable) -> PlainTable:
    uri = table.post("describe")["location"]
    return PlainTable(cluster, uri.removeprefix(f"s3://{GATEWAY_BUCKET}/"))


def scan_with_lineage(dataset: lance.LanceDataset) -> list[dict[str, Any]]:
    """Returns every column, with row ids and row versions, in row id order."""
    rows = dataset.to_table(columns=dataset.schema.names + LINEAGE_COLUMNS)
    return list(rows.sort_by("_rowid").to_pylist())


def append_fragment(plain_table: PlainTable, rows: Any, fragment_id: int) -> None:
    options = plain_table.storage_options
    [fragment] = lance.fragment.write_fragments(rows, plain_table.uri, storage_options=options)
    operation = lance.LanceOperation.Append([dataclasses.replace(fragment, id=fragment_id)])
    version = plain_table.open().version
    lance.LanceDataset.commit(plain_table.uri, operation, version, storage_options=options)


def create_plain_tag(tags, name, version):
    """Creates a tag straight on the store. A PUT that the simulator fails may take effect, and
    Lance's retry then reports a conflict with its own tag.
    """
    try:
        tags.create(name, version)
    except ValueError:
        if tags.list().get(name, {}).get("version") != version:
            raise
