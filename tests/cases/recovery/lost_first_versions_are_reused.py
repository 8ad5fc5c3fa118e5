"""`pennon restore` loses the first commits of a declared table and of a registered one. Both are
loaded again, with other rows, and could get the same locations, version numbers and fragment ids. An index
segment of a lost version then lands, and filters return the wrong rows.
With --control the first load is archived, and the second overwrites it.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster

# The first commit archives the registration, and must not archive a version of the declared table.
NAMES, LOCATION = ["registered", "declared"], "s3://pennon/imports/t"


def build_options(name):
    return build_table_options(cluster, name, cluster.caches[0].url)


def build_rows(prefix):
    return pa.table({"id": range(10), "owner": [f"{prefix}{key}" for key in range(10)]})


def load_tables(prefix, mode="append"):
    for name in NAMES:
        lance.write_dataset(build_rows(prefix), mode=mode, **build_options(name))


def build_segment(name):
    dataset = lance.dataset(**build_options(name))
    fragment_ids = [fragment.fragment_id for fragment in dataset.get_fragments()]
    return dataset.create_index_uncommitted("owner", "BITMAP", name="i", fragment_ids=fragment_ids)


def commit_and_filter(name, segment):
    dataset = lance.dataset(**build_options(name))
    attempt(lambda: dataset.commit_existing_index_segments("i", "owner", [segment]))
    dataset = lance.dataset(**build_options(name))
    return [dataset.to_table(filter=f"owner = '{it}'")["owner"].to_pylist() for it in ["a1", "b1"]]


with start_cluster() as cluster:
    cluster.post("table/declared/declare").raise_for_status()
    lance.write_dataset(build_rows("x"), LOCATION, storage_options=cluster.get_storage_options())
    cluster.require_command("archive")
    cluster.post("table/registered/register", {"location": LOCATION}).raise_for_status()
    load_tables("a")
    segments = {name: build_segment(name) for name in NAMES}
    if IS_CONTROL:
        cluster.require_command("archive")
    restore_catalog(cluster)
    load_tables("b", "overwrite" if IS_CONTROL else "append")
    actual = {name: commit_and_filter(name, segment) for name, segment in segments.items()}
expected = {name: [[], ["b1"]] for name in NAMES}
finish(actual == expected, expected, actual)
