"""A native write has a transaction id from another client, and its table is dropped. It gets
OutcomeUnknown however often it is repeated. The refusal of a read key, in contrast, must not decide the
outcome of an id. --control passes no id.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, create_key, finish

ROWS = [{"id": 1}]


def append_rows(table, transaction_id):
    result, _ = attempt(lambda: table.append(ROWS, transaction_id=transaction_id))
    return getattr(result, "kind", "landed")


with Cluster(*SMALL_CLUSTER) as cluster:
    database, read_key = cluster.connect(), create_key(cluster, "tenant", "read")
    table = database.create_table("tenant$t", ROWS)
    ids = [None if IS_CONTROL else cluster.connect().create_transaction_id() for _ in range(2)]
    outcomes = [append_rows(cluster.connect(read_key).open_table("tenant$t"), ids[0])]
    database.drop_table("tenant$t")
    outcomes.append(append_rows(table, ids[1]))
    database.undrop_table("tenant$t")
    outcomes += [append_rows(table, transaction_id) for transaction_id in ids]
if IS_CONTROL:
    expected_outcomes = ["PermissionDenied", "TableNotFound", "landed", "landed"]
else:
    expected_outcomes = ["PermissionDenied", "TableNotFound", "landed", "TableNotFound"]
finish(outcomes == expected_outcomes, expected_outcomes, outcomes)
