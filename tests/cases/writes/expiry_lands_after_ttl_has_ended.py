"""The link from a table's primary to the catalog is slow while the primary deletes expired rows.

The time to live is ended through another node, and a `latest` read then finds every row. The
primary's commit arrives afterwards, and deletes them. `--control` leaves the delay out.
"""

import time

import pyarrow as pa
from support.harness import IS_CONTROL, finish
from support.network import start_cluster

ROW_COUNT, LINK_DELAY_MS, MAX_DURATION_S, TRIAL_COUNT = 1000, 400, 8, 7


def run_trial(cluster, name, duration_s):
    """Returns the row counts at the end of a time to live of `duration_s`, and 1.5 s later."""
    rows = pa.table({"id": range(ROW_COUNT), "seen_at": [0] * ROW_COUNT})
    cluster.api.connect().create_table(name, rows)
    primary = cluster.get_primary(name)
    url = next(node.url for node in cluster.caches if node is not primary)
    if not IS_CONTROL:
        cluster.cut([primary], cluster.voters, LINK_DELAY_MS, is_one_way=True)
    cluster.api.post(f"{name}/set_ttl", {"column": "seen_at", "ttl_s": 30}, url)
    time.sleep(duration_s)
    cluster.api.post(f"{name}/set_ttl", {}, url)
    row_count = cluster.api.post(f"{name}/count_rows", {}, url)
    cluster.heal()
    time.sleep(1.5)
    return row_count, cluster.api.post(f"{name}/count_rows", {}, url)


with start_cluster() as cluster:
    # A binary search for the duration at whose end the commit is in flight.
    min_duration_s, max_duration_s, row_counts = 0, MAX_DURATION_S, []
    for index in range(TRIAL_COUNT):
        duration_s = (min_duration_s + max_duration_s) / 2
        row_counts.append(run_trial(cluster, f"t{index}", duration_s))
        if row_counts[-1][0] == ROW_COUNT:
            min_duration_s = duration_s
        else:
            max_duration_s = duration_s
    is_right = all(first_count == last_count for first_count, last_count in row_counts)
    finish(is_right, "no row count changes after the end of the time to live", row_counts)
