"""pylance creates a table from a data frame with a categorical of booleans. Lance scans it, but
every take of that column fails with `Internal`. With --control the categories are strings.
"""

import lance
import lance_namespace
import pandas as pd
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

values = ["yes", "no", "yes"] if IS_CONTROL else [True, False, True]
with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    rows = pd.DataFrame({"id": range(3), "is_public": pd.Categorical(values)})
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    dataset, _ = attempt(
        lambda: lance.write_dataset(
            rows,
            namespace_client=namespace,
            table_id=["t"],
            mode="create",
            enable_stable_row_ids=True,
        )
    )
    if isinstance(dataset, Exception):
        finish(not IS_CONTROL, "a readable table or a refusal", repr(dataset))
    expected = dataset.to_table().to_pylist()
    actual, _ = attempt(lambda: cluster.connect().open_table("t").take([0, 1, 2]).to_pylist())
finish(actual == expected, expected, repr(actual))
