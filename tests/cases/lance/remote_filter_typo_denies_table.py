"""A filter of LanceDB's `db://` client has a misspelled column. The status is 404, which the client
reports as a missing table. The control compares a column with a value of another type.
"""

import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.searches import build_rows, connect_remote_client

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("notes", build_rows(np.eye(2)), primary_key="id")
    remote_table = connect_remote_client(cluster).open_table("notes")
    condition, expected_text = ("id = 'text'", "Int64") if IS_CONTROL else ("idx = 1", "idx")
    result, _ = attempt(lambda: remote_table.search([1.0, 0.0]).where(condition).to_list())
    is_right = isinstance(result, Exception) and expected_text in str(result)
    finish(is_right, f"an error that names {expected_text}", repr(result)[:150])
