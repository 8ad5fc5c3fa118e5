# expected-failure: strict
"""A valid edit of pylance 14 is refused with 400 ("commit result is unknown") on any table that has an
expired version, although no version after its read version has expired (docs/lance.md).

`listed`: the handle is at the latest version, prepares a `merge_insert`, calls `versions()` and
commits. The upload has set `has_begun_commit`, so `PassedGaps` keeps the listing of `versions()`.
`behind`: the handle is one version behind the head, and only its own version has expired. It asks for
the page after the gap, and `check_passed_gaps` then requires every version from 1.
With --control no version expires.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2
NAMES = ["listed", "behind"]

with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    datasets = {}
    for name in NAMES:
        rows = pa.table({"id": [1, 2], "count": [0, 0]})
        lance.write_dataset(rows, **build_table_options(cluster, name))
        datasets[name] = open_dataset(cluster, name)
        open_dataset(cluster, name).insert(pa.table({"id": [3], "count": [0]}))
    assert IS_CONTROL or wait_until(
        lambda: all(len(open_dataset(cluster, name).versions()) == 1 for name in NAMES), 60
    ), "no expiry"

    dataset = open_dataset(cluster, "listed")
    update = dataset.merge_insert("id").when_matched_update_all()
    transaction, _ = update.execute_uncommitted(pa.table({"id": [1], "count": [10]}))
    dataset.versions()
    attempt(lambda: lance.LanceDataset.commit(dataset, transaction))
    attempt(lambda: datasets["behind"].update({"count": "10"}, "id = 1"))
    row_counts = {name: open_dataset(cluster, name).count_rows("count = 10") for name in NAMES}
finish(set(row_counts.values()) == {1}, "both edits land", row_counts)
