"""pylance commits a Rewrite whose new fragment has the id of a fragment that an earlier version
removed. It lands, and a scan returns the rows, but take and get do not, and an append of a live key
lands. `--control` lets Lance assign the id.
"""

import lance
import lance.fragment
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

with Cluster(*FAST_STORE) as cluster:
    table = cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    table.append([{"id": 1}])
    table.append([{"id": 2}, {"id": 3}])
    table.delete(keys=[1])
    dataset = table.snapshot().to_lance()
    old_fragment = dataset.get_fragment(2)
    [new_fragment] = lance.fragment.write_fragments(old_fragment.to_table(), dataset)
    new_fragment.id, new_fragment.row_id_meta = (
        0 if IS_CONTROL else 1,
        old_fragment.metadata.row_id_meta,
    )
    operation = lance.LanceOperation.Rewrite(
        [lance.LanceOperation.RewriteGroup([old_fragment.metadata], [new_fragment])], []
    )
    result, _ = attempt(
        lambda: lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)
    )
    snapshot = table.snapshot()
    readers = {
        "scan": lambda: snapshot.to_lance().to_table(),
        "take": lambda: snapshot.take([0, 1, 2, 3]),
        "get": lambda: snapshot.get(keys=[0, 1, 2, 3]),
    }
    keys = {
        name: attempt(lambda: sorted(read_rows()["id"].to_pylist()))[0]
        for name, read_rows in readers.items()
    }
    attempt(lambda: table.append([{"id": 2}]))
    keys["scan after an append of key 2"] = sorted(
        table.snapshot().to_lance().to_table()["id"].to_pylist()
    )
finish(
    all(actual == [0, 2, 3] for actual in keys.values()),
    "every read returns the keys [0, 2, 3]",
    f"the Rewrite {'was refused' if isinstance(result, Exception) else 'landed'}; {keys}",
)
