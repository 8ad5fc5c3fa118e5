"""REST drop, rename and create (exist_ok) are repeated with their transaction_id, as after a lost
reply. A repeat must get the first outcome and change nothing, but the routes resolve the name first
and ignore the recorded outcome.
"""

import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

is_control = IS_CONTROL
with Cluster(*FAST_STORE) as cluster:
    database, rows, failures = cluster.connect(), pa.table({"id": [1]}), []

    def check_repeat(name, route, body=None, between=lambda: None, **query):
        database.create_table(name, rows)
        query["transaction_id"] = database.create_transaction_id()
        first = cluster.post(f"/v1/table/{name}/{route}", body, **query)
        assert first.ok, first.text
        between()
        expected_names = database.list_tables()
        repeat = cluster.post(f"/v1/table/{name}/{route}", body, **query)
        if not repeat.ok and repeat.json()["kind"] != "OutcomeUnknown":
            failures.append(
                f"{route} landed, and its repeat got {repeat.status_code} {repeat.json()['kind']}"
            )
        if database.list_tables() != expected_names:
            failures.append(f"the repeat of {route} created the dropped table again")

    if is_control:
        check_repeat("inserted", "insert", rows, lambda: database.drop_table("inserted"))
    else:
        check_repeat("dropped", "drop")
        check_repeat("renamed", "rename", {"new_table_name": "new_name"})
        check_repeat(
            "ensured", "create", rows, lambda: database.drop_table("ensured"), mode="exist_ok"
        )
    finish(
        not failures,
        "each repeat gets the first outcome and changes nothing",
        failures or "as expected",
    )
