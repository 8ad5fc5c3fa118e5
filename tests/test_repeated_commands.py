"""A repeat of a command gets its first outcome, whatever its table's name means by then."""

import pyarrow as pa
import pytest
from cluster import Api, ApiError, Cluster, RemoteTable

ROWS = pa.table({"id": [1]})


def create_tenant(cluster: Cluster, namespace: str, permission: str) -> Api:
    cluster.api.post(f"/v1/namespace/{namespace}/create", {"mode": "exist_ok"})
    return cluster.api.create_key(f"{namespace}-{permission}", [namespace], permission)


@pytest.mark.parametrize("is_recreated", [False, True])
@pytest.mark.parametrize(
    ("route", "body"),
    [
        ("drop", {}),
        ("rename", {"new_table_name": "renamed"}),
        ("tags/create", {"tag": "first", "version": 1}),
        ("lease/acquire", {"kind": "compaction", "duration_s": 60}),
    ],
)
def test_tenant_repeat_gets_the_first_reply(
    cluster: Cluster, unique_name: str, route: str, body: dict[str, object], is_recreated: bool
) -> None:
    api = create_tenant(cluster, unique_name, "admin")
    table = RemoteTable(api, f"{unique_name}$t").create(ROWS)
    other_table = RemoteTable(api, f"{unique_name}$other").create(ROWS)
    query = api.post("/v1/transaction-id")
    reply = table.post(route, body, **query)
    if route not in ("drop", "rename"):
        table.post("drop")
    if is_recreated:
        table.create(ROWS)

    assert table.post(route, body, **query) == reply
    with pytest.raises(ApiError, match="already used"):
        other_table.post(route, body, **query)
    if is_recreated:
        assert table.post("tags/list")["tags"] == {}


def test_write_key_repeats_an_overwrite_of_a_free_name(cluster: Cluster, unique_name: str) -> None:
    table = RemoteTable(create_tenant(cluster, unique_name, "write"), f"{unique_name}$t")
    query = cluster.api.post("/v1/transaction-id")
    for _ in range(2):
        table.create(ROWS, mode="overwrite", **query)
    with pytest.raises(ApiError, match="PermissionDenied"):
        table.create(ROWS, mode="overwrite")


def test_repeated_namespace_drop_spares_the_next_namespace(
    cluster: Cluster, unique_name: str
) -> None:
    path, query = f"/v1/namespace/{unique_name}", cluster.api.post("/v1/transaction-id")
    for _ in range(2):
        cluster.api.post(f"{path}/create")
        cluster.api.post(f"{path}/drop", **query)
    assert unique_name in cluster.api.get("/v1/namespace/$/list")["namespaces"]


def test_key_at_the_lease_limit_blocks_only_itself(cluster: Cluster, unique_name: str) -> None:
    reader, writer = (
        RemoteTable(create_tenant(cluster, unique_name, permission), f"{unique_name}$t")
        for permission in ("read", "admin")
    )
    writer.create(ROWS)
    lease = {"kind": "reader", "version": 1, "duration_s": 3600}
    for _ in range(1000):
        reader.post("lease/acquire", lease)

    with pytest.raises(ApiError, match="LimitExceeded"):
        reader.post("lease/acquire", lease)
    assert "lease_id" in writer.post("lease/acquire", lease)
    writer.post("drop")


@pytest.mark.parametrize("route", ["deregister", "rename"])
def test_rejection_keeps_its_kind_after_its_table_left(
    cluster: Cluster, table: RemoteTable, route: str
) -> None:
    table.create(ROWS, primary_key="id")
    query = cluster.api.post("/v1/transaction-id")
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.post("insert", ROWS, **query)
    table.post(route, {"new_table_name": f"{table.name}2"} if route == "rename" else {})
    with pytest.raises(ApiError, match="DuplicateKey"):
        table.post("insert", ROWS, **query)
