"""An index segment of a lost version is committed to a table whose gaps do not show that version:
one that was deregistered and registered again, and a declared one after a second restore. The
segment must be refused, and a segment from after the first restore must land.
"""

import lance
import pyarrow as pa
import pytest
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster

NAMES = ["declared", "registered"]


def build_options(name):
    return build_table_options(cluster, name, cluster.caches[0].url)


def write_owner(name, owner):
    lance.write_dataset(pa.table({"owner": [owner]}), mode="append", **build_options(name))


def update_owner(owner):
    dataset = lance.dataset(**build_options("registered"))
    rows = pa.table({"id": [0], "owner": [owner]})
    fragment, field_ids = dataset.get_fragments()[0].update_columns(rows, "id")
    operation = lance.LanceOperation.Update(updated_fragments=[fragment], fields_modified=field_ids)
    lance.LanceDataset.commit(dataset, operation, dataset.version)


def build_segment(name):
    dataset = lance.dataset(**build_options(name))
    return dataset.create_index_uncommitted("owner", "BITMAP", name="i", fragment_ids=[0])


def commit_segment(name, segment):
    lance.dataset(**build_options(name)).commit_existing_index_segments("i", "owner", [segment])


with start_cluster() as cluster:
    cluster.post("table/declared/declare").raise_for_status()
    lance.write_dataset(pa.table({"id": [0], "owner": ["b"]}), **build_options("registered"))
    cluster.require_command("archive")
    write_owner("declared", "a")
    update_owner("a")
    lost_segments = {name: build_segment(name) for name in NAMES}
    restore_catalog(cluster)
    write_owner("declared", "b")
    valid_segment = build_segment("declared")
    location = cluster.post("table/registered/deregister").json()["location"]
    cluster.post("table/registered/register", {"location": location}).raise_for_status()
    cluster.require_command("archive")
    restore_catalog(cluster)
    for name in NAMES:
        with pytest.raises(RuntimeError, match="from before the catalog was restored"):
            commit_segment(name, lost_segments[name])
    commit_segment("declared", valid_segment)
    commit_segment("registered", build_segment("registered"))
    for name in NAMES:
        assert lance.dataset(**build_options(name)).count_rows("owner = 'b'") == 1
