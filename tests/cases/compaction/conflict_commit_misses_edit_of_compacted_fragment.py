"""A pylance 14 handle is at a tagged version. Its fragment is compacted, and that version expires. The
handle's `update`, `delete` and `merge_insert` now fail with "Commit result ... is unknown", and each
leaves an empty version. At e69c5f1 Lance redid all three, and they landed. No data is lost.

Promises: L2, B5, B6; docs/lance.md "Lance 14 is made to redo an update or delete instead".
Cause: `build_conflict_commit` (pennon-lance/src/conflict_commit.rs) names a fragment that the head lacks, and Lance
does not find that Delete in conflict with the edit. It stages the same edit again, which
`check_fragment_messages` refuses. With --control no version expires.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2


def build_rows(keys, count=0):
    return pa.table({"id": keys, "count": [count] * len(keys)})


EDITS = {
    "update": lambda dataset: dataset.update({"count": "1"}, "id = 1"),
    "delete": lambda dataset: dataset.delete("id = 1"),
    "merge_insert": lambda dataset: (
        dataset.merge_insert("id").when_matched_update_all().execute(build_rows([1], 1))
    ),
}


def has_expired(name):
    return len(open_dataset(cluster, name).versions()) == 2


with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    datasets, errors = {}, {}
    for name in EDITS:
        datasets[name] = lance.write_dataset(
            build_rows([1, 2]), **build_table_options(cluster, name)
        )
        datasets[name].tags.create("first", 1)
        dataset = open_dataset(cluster, name)
        dataset.insert(build_rows([3]))
        dataset.optimize.compact_files()
        dataset.insert(build_rows([4]))
    assert IS_CONTROL or wait_until(lambda: all(map(has_expired, EDITS)), 60), "no expiry"
    for name, edit in EDITS.items():
        result = attempt(lambda: edit(datasets[name]))[0]
        if isinstance(result, Exception):
            errors[name] = str(result)[:70] + " ... " + str(result).split("<Message>")[-1][:60]
finish(not errors, "each edit lands", errors)
