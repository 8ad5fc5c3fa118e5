"""pylance 14 creates a table with its defaults, indexes it, deletes three rows and compacts it.

A search for 5 neighbors then returns 2 rows, with no error. The fault is in pylance 14, and shows
only on a table with stable row ids, which Pennon has given it. In the control, the table opts out.
"""

import lance
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, wait_until
from support.lance_clients import build_table_options, keep_row_addresses, rerun_with_pylance
from support.old_lance_indexes import ROWS, check_search_after_compaction

rerun_with_pylance("14.0.3")

with Cluster(*SMALL_CLUSTER) as cluster:
    rows = keep_row_addresses(ROWS) if IS_CONTROL else ROWS
    dataset = lance.write_dataset(rows, max_rows_per_file=100, **build_table_options(cluster))
    # An overwrite replaces the schema's metadata, and 40 fragments would make Pennon assign row ids.
    dataset = lance.write_dataset(rows, dataset, mode="overwrite", max_rows_per_file=10)
    table = cluster.connect().open_table("t")
    wait_until(lambda: table.describe().has_stable_row_ids, 8)
    check_search_after_compaction(cluster, dataset)
