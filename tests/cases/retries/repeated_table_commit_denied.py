"""`table.commit(transaction, transaction_id=...)` lands, the table is dropped or overwritten, and
the call is repeated. It raises `NotFoundError`, which means "did not land", although the row is
there after an undrop.
"""

import lance
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

import pennon

with Cluster(*FAST_STORE) as cluster:
    database, outcomes = cluster.connect(), {}
    removals = {
        "dropped": lambda: database.drop_table("dropped"),
        "overwritten": lambda: cluster.post(
            "/v1/table/overwritten/create", pa.table({"id": [9]}), mode="overwrite"
        ).raise_for_status(),
    }
    for name, remove_table in removals.items():
        table, transaction_id = (
            database.create_table(name, [{"id": 1}]),
            database.create_transaction_id(),
        )
        transaction = lance.fragment.write_fragments(
            pa.table({"id": [2]}), table.snapshot().to_lance(), return_transaction=True
        )
        assert table.commit(transaction, transaction_id=transaction_id) == 2
        if not IS_CONTROL:
            remove_table()
        outcomes[name], _ = attempt(
            lambda: table.commit(transaction, transaction_id=transaction_id)
        )
    is_right = all(
        outcome == 2 or isinstance(outcome, pennon.OutcomeUnknownError)
        for outcome in outcomes.values()
    )
    finish(is_right, "version 2 or OutcomeUnknownError for each repeat", outcomes)
