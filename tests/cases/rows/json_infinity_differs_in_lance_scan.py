# expected-failure: strict
"""pylance stores the JSON number 1e400 as an infinity. A fetch returns `Infinity`, and a Lance scan
prints `null`. The control stores 1e40.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import build_table_options

rows = pa.table({"value": pa.array(["[1e40]" if IS_CONTROL else "[1e400]"], pa.json_())})

with Cluster(*SMALL_CLUSTER) as cluster:
    options = build_table_options(cluster)
    dataset = lance.write_dataset(rows, data_storage_version="2.2", **options)
    scanned = dataset.to_table()["value"].to_pylist()
    fetched = cluster.connect().open_table("t").take([0])["value"].to_pylist()
finish(fetched == scanned, f"the scan's {scanned}", fetched)
