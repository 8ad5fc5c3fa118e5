"""After a renumbering, a long-lived pylance 10 dataset gives a row the `_rowid` of another, so
`take` and `delete` hit that other row. It needs an older pylance, which the gateway serves without
a warning, and a session that outlives a cycle of fragment ids. pylance 13 and 15 and LanceDB 0.42
pass. `--control` stays below the renumbering threshold.
"""

import dataclasses

import lance
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish
from support.lance_clients import rerun_with_pylance

rerun_with_pylance("10.0.0")
FIRST_RECYCLED_ID = 2**30
LAST_ID = FIRST_RECYCLED_ID + 100 if IS_CONTROL else 2**32 - 2**29


def skip_to_fragment_id(table, fragment_id):
    dataset = table.snapshot().to_lance()
    (fragment,) = lance.fragment.write_fragments(pa.table({"id": [str(fragment_id)]}), dataset)
    lance.LanceDataset.commit(
        dataset,
        lance.LanceOperation.Append([dataclasses.replace(fragment, id=fragment_id)]),
        dataset.version,
    )


with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    table = cluster.connect().create_table("t", [{"id": "first"}])
    skip_to_fragment_id(table, FIRST_RECYCLED_ID - 1)
    table.append([{"id": "alice"}])
    dataset = table.snapshot().to_lance()
    dataset.to_table(with_row_id=True)
    skip_to_fragment_id(table, LAST_ID)
    table.append([{"id": "bob"}])
    error, _ = attempt(dataset.checkout_latest)
    if error is not None:
        is_refused = "DataFragment.row_id_sequence" in str(error)
        finish(is_refused and not IS_CONTROL, "only a renumbered version is refused", error)
    row_ids = dataset.to_table(filter="id = 'bob'", with_row_id=True)["_rowid"]
    snapshot = table.snapshot(dataset.version)
    taken_ids = snapshot.take(row_ids)["id"].to_pylist()
    snapshot.delete(row_ids=row_ids)
    deleted_ids = sorted(
        {"alice", "bob"} - set(table.snapshot().to_lance().to_table()["id"].to_pylist())
    )
finish(
    taken_ids == deleted_ids == ["bob"],
    "the _rowid of 'bob' takes and deletes ['bob']",
    f"it takes {taken_ids} and deletes {deleted_ids}",
)
