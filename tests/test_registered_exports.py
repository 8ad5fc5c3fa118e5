"""Cleanup of a table that was registered from the export of another one."""

from pathlib import Path

import pytest
from bucket import PlainTable, find_plain_table
from cluster import RemoteTable, start_cluster, wait_until
from rows import KEYED_SCHEMA, make_rows, sort_rows
from test_export import EXPORT_OFTEN

CLEAN_UP_OFTEN = [
    "--catalog-set=transaction_lifetime_s=3",
    "--catalog-set=default_retention_s=1",
    "--catalog-set=cleanup_interval_ms=200",
    "--catalog-set=orphan_age_s=8",
]


@pytest.mark.parametrize("is_read_only", [True, False])
def test_drop_keeps_the_objects_of_a_registered_export(tmp_path: Path, is_read_only: bool) -> None:
    with start_cluster(tmp_path, "--cache-nodes=1", *EXPORT_OFTEN, *CLEAN_UP_OFTEN) as cluster:
        store = cluster.connect_store()

        def list_paths(directory: PlainTable) -> set[str]:
            page = store.list_objects_v2(Bucket="pennon", Prefix=f"{directory.location}/")
            return {entry["Key"][len(directory.location) :] for entry in page["Contents"]}

        source = RemoteTable(cluster.api, "source")
        source.create(make_rows(range(50), schema=KEYED_SCHEMA), retention_s=3600)
        exported, copy = find_plain_table(cluster, source), PlainTable(cluster, "backup/t.lance")
        exported.wait_for_version(source.delete(keys=[0]))
        if not is_read_only:
            source.post("deregister")
        original_paths = list_paths(exported)
        for path in original_paths:
            body = store.get_object(Bucket="pennon", Key=exported.location + path)["Body"].read()
            store.put_object(Bucket="pennon", Key=copy.location + path, Body=body)

        table = RemoteTable(cluster.api, "t")
        table.post("register", {"location": copy.uri})
        guard_path = f"/_refs/branches/pennon-guard-{table.get_id()}.json"
        (fence_path,) = list_paths(copy) - original_paths - {guard_path}
        assert guard_path in list_paths(copy)
        copy.wait_for_version(table.insert(make_rows([50])))
        wait_until(lambda: fence_path not in list_paths(copy), "cleanup deletes the fence")
        table.post("drop")
        wait_until(lambda: list_paths(copy) <= original_paths, "the table is deleted")

        assert list_paths(copy) == original_paths
        assert sort_rows(copy.open().to_table()) == sort_rows(make_rows(range(1, 50)))
