"""A tenant's REST `tags/create` with `table_id` and `transaction_id` lands. The table is then
renamed into another namespace, and the repeat gets a definite `PermissionDenied`. A request that
gets that refusal first lands when it is repeated after the table is renamed back.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, create_key, finish


def create_tag(tag):
    request, query = {"tag": tag, "version": 1}, {} if IS_CONTROL else {"table_id": table_id}
    path = "/v1/table/tenant$t/tags/create"
    response = cluster.post(path, request, key=api_key, transaction_id=ids[tag], **query)
    return "ok" if response.ok else response.json()["kind"]


def move_table(source, destination):
    request = {"new_table_name": "t", "new_namespace_id": [destination]}
    call_route(cluster, "rename", request, name=f"{source}$t")


with Cluster(*SMALL_CLUSTER) as cluster:
    database, api_key = cluster.connect(), create_key(cluster, "tenant", "write")
    database.create_namespace("other")
    table_id = database.create_table("tenant$t", [{"id": 0}]).describe().table_id
    ids = {tag: database.create_transaction_id() for tag in ["landed", "refused"]}
    assert create_tag("landed") == "ok"
    move_table("tenant", "other")
    landed_repeat = create_tag("landed")
    assert create_tag("refused") != "ok"
    move_table("other", "tenant")
    refused_repeat = create_tag("refused")
    finish(
        landed_repeat in ("ok", "OutcomeUnknown") and refused_repeat != "ok",
        "no repeat contradicts its first outcome",
        f"repeat of the landed request: {landed_repeat}; of the refused one: {refused_repeat}",
    )
