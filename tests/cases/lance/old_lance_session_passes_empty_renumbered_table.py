"""A pylance 10 session outlives a renumbering, and the table has no row when the session next reads it. That
manifest has no fragment guard. The session's own append then gets a recycled fragment id, and it returns
the `_rowid` of a deleted row for the new one, so a native take or delete by that id finds nothing.

Promises: R3, W18, and writes.md since e01c78a (Lance 12 and older "cannot decode the later versions").
Cause: `add_fragment_guard` needs a fragment, and Lance does not decode the manifest of its own commit.
With --control there is no renumbering.
"""

import dataclasses

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import rerun_with_pylance

rerun_with_pylance("10.0.0")
FIRST_RECYCLED_ID = 2**30
LAST_ID = FIRST_RECYCLED_ID + 100 if IS_CONTROL else 2**32 - 2**29


def skip_to_fragment_id(fragment_id):
    dataset = table.snapshot().to_lance()
    (fragment,) = lance.fragment.write_fragments(pa.table({"id": [str(fragment_id)]}), dataset)
    operation = lance.LanceOperation.Append([dataclasses.replace(fragment, id=fragment_id)])
    lance.LanceDataset.commit(dataset, operation, dataset.version)


def append_in_old_session():
    dataset.checkout_latest()
    dataset.insert(pa.table({"id": ["carol"]}))


with Cluster(*SMALL_CLUSTER) as cluster:
    table = cluster.connect().create_table("t", [{"id": "first"}])
    skip_to_fragment_id(FIRST_RECYCLED_ID - 1)
    for _ in range(3):
        table.append([{"id": "alice"}])
    dataset = table.snapshot().to_lance()
    dataset.to_table(with_row_id=True)
    skip_to_fragment_id(LAST_ID)
    table.append([{"id": "bob"}])
    table.snapshot().delete(row_ids=list(range(7)))
    error, _ = attempt(append_in_old_session)
    if error is not None:
        is_refused = "Lance 13 or later" in str(error)
        finish(is_refused and not IS_CONTROL, "only a renumbered version is refused", error)
    row_ids = dataset.to_table(with_row_id=True)["_rowid"]
    taken_ids = table.take(row_ids)["id"].to_pylist()
finish(
    taken_ids == ["carol"], "row id [7] takes ['carol']", f"{row_ids.to_pylist()} takes {taken_ids}"
)
