"""A REST drop, rename or tag change that has landed is repeated with its transaction_id on another
node. The repeat must get the first outcome, but gets 404 or 400, which mean "never lands". The 400
says "send it with a new transaction id", which drops the next table of that name.
"""

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

is_control = IS_CONTROL  # The control repeats only commands that leave the name unchanged.

with Cluster(*FAST_STORE) as cluster:
    database, replies = cluster.connect(), {}

    def repeat_command(name, route, body, run_between=lambda: None, has_table_id=False):
        table_id = database.create_table(name, [{"id": 1}], "id").describe().table_id
        query = {
            "transaction_id": database.create_transaction_id(),
            "table_id": table_id if has_table_id else None,
        }
        cluster.post(
            f"/v1/table/{name}/{route}", body, url=cluster.caches[0]["url"], **query
        ).raise_for_status()
        run_between()
        response = cluster.post(
            f"/v1/table/{name}/{route}", body, url=cluster.caches[1]["url"], **query
        )
        replies[name] = (response.status_code, response.json().get("message"))

    repeat_command("tagged", "tags/create", {"tag": "v1", "version": 1})
    if not is_control:
        repeat_command("dropped", "drop", {})
        repeat_command("dropped_by_id", "drop", {}, has_table_id=True)
        repeat_command("renamed", "rename", {"new_table_name": "new_name"})
        repeat_command(
            "renamed_by_id", "rename", {"new_table_name": "other_name"}, has_table_id=True
        )
        repeat_command(
            "recreated", "drop", {}, lambda: database.create_table("recreated", [{"id": 2}], "id")
        )
        repeat_command(
            "tagged_and_dropped",
            "tags/create",
            {"tag": "v1", "version": 1},
            lambda: database.drop_table("tagged_and_dropped"),
        )
    finish(
        all(status in (200, 504) for status, _ in replies.values()),
        "200 or 504 for each repeat",
        replies,
    )
