"""After a renumbering, `get` of a deleted key returns another key's row, and an upsert or delete of
it destroys that row. It needs a primary key, no stable row ids, and no live
fragment with an id of 2^30 or more at the renumbering, as in a work queue that is empty at that
moment. `--control` stays below the renumbering threshold.
"""

import dataclasses
import time

import lance
import lance_namespace
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish
from support.lance_clients import keep_row_addresses

FIRST_RECYCLED_ID = 2**30
LAST_ID = FIRST_RECYCLED_ID + 100 if IS_CONTROL else 2**32 - 2**29
SCHEMA = pa.schema(
    [pa.field("id", pa.string(), False, {"lance-schema:unenforced-primary-key": "true"})]
)


def build_rows(key):
    return pa.table({"id": [key]}, SCHEMA)


def skip_to_fragment_id(table, fragment_id):
    dataset = table.snapshot().to_lance()
    (fragment,) = lance.fragment.write_fragments(build_rows("temporary"), dataset)
    lance.LanceDataset.commit(
        dataset,
        lance.LanceOperation.Append([dataclasses.replace(fragment, id=fragment_id)]),
        dataset.version,
    )
    table.delete(keys=["temporary"])


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    lance.write_dataset(
        keep_row_addresses(build_rows("first")), namespace_client=namespace, table_id=["t"]
    )
    table = cluster.connect().open_table("t")
    skip_to_fragment_id(table, FIRST_RECYCLED_ID - 1)
    table.append(build_rows("alice"))
    table.delete(keys=["alice"])
    with (
        table.pause_compaction()
    ):  # The lease defers the renumbering until the temporary row is deleted.
        skip_to_fragment_id(table, LAST_ID)
    time.sleep(5)
    table.append(build_rows("bob"))
    found_ids = table.get(["alice"])["id"].to_pylist()
    table.delete(keys=["alice"])
    remaining_ids = sorted(table.snapshot().to_lance().to_table()["id"].to_pylist())
finish(
    found_ids == [] and remaining_ids == ["bob", "first"],
    "get('alice') gives []; after delete('alice') a scan gives ['bob', 'first']",
    f"get('alice') gives {found_ids}; after delete('alice') a scan gives {remaining_ids}",
)
