"""An update of one small column rewrites 60 MB over a store with 4 MB/s, which outlasts
transaction_lifetime_s=8. It must land, but each attempt rewrites the rows and then finds its
transaction id expired. The control has an input over 2 MiB. With --default-lifetime it rewrites 300
MB at 2 MB/s.
"""

import sys

import numpy as np
import pyarrow as pa
import requests
from support.harness import IS_CONTROL, Cluster, attempt, finish

ROW_COUNT, DIMENSION = 20_000, 768
LIFETIME_S, BYTES_PER_S, WRITE_TIMEOUT_S = 8, 4e6, 70
if "--default-lifetime" in sys.argv:
    ROW_COUNT, LIFETIME_S, BYTES_PER_S, WRITE_TIMEOUT_S = 100_000, 120, 2e6, 240

with Cluster(
    "--cache-nodes", 1, "--catalog-set", f"transaction_lifetime_s={LIFETIME_S}"
) as cluster:
    vectors = pa.FixedSizeListArray.from_arrays(
        np.random.rand(ROW_COUNT * DIMENSION).astype("float32"), DIMENSION
    )
    rows = pa.table({"id": range(ROW_COUNT), "vector": vectors, "label": ["old"] * ROW_COUNT})
    table = cluster.connect(write_timeout_s=WRITE_TIMEOUT_S).create_table("memories", rows, "id")
    store = cluster.ready["store"]
    headers = {"authorization": f"Bearer {store['secret_access_key']}"}
    requests.put(
        f"{store['endpoint']}/_control/behavior",
        json={"body_bytes_per_s": BYTES_PER_S},
        headers=headers,
    ).raise_for_status()
    label = "new" * (40 if IS_CONTROL else 1)
    result, elapsed_s = attempt(
        lambda: table.update(pa.table({"id": range(ROW_COUNT), "label": [label] * ROW_COUNT}))
    )
    written_mb = cluster.metric(cluster.caches[0], "pennon_written_file_bytes_total") / 1e6
    finish(
        not isinstance(result, Exception),
        "the update lands",
        f"after {elapsed_s:.0f} s and {written_mb:.0f} MB: {result!r:.200}",
    )
