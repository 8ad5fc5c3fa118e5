"""A plain Lance table is registered. pylance 14 indexes it, deletes three rows and compacts it.

A search for 5 neighbors then returns 2 rows, with no error. The fault is in pylance 14, and shows
only on a table with stable row ids, which the registration assigns. In the control, the table opts out.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster
from support.lance_clients import Bucket, keep_row_addresses, open_dataset, rerun_with_pylance
from support.old_lance_indexes import ROWS, check_search_after_compaction

rerun_with_pylance("14.0.3")

with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, rows = Bucket(cluster), keep_row_addresses(ROWS) if IS_CONTROL else ROWS
    bucket.write_dataset(rows, "old/t.lance", max_rows_per_file=100)
    cluster.connect().register_table("t", bucket.format_uri("old/t.lance"))
    check_search_after_compaction(cluster, open_dataset(cluster))
