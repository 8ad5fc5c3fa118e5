"""A transaction id belongs to one request, and a create or an overwrite is one step."""

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from botocore.exceptions import ClientError
from cluster import GATEWAY_BUCKET, ApiError, Cluster, RemoteTable, encode_ipc, wait_until
from rows import KEYED_SCHEMA, make_rows, scan_keys

import pennon


def new_transaction_id(cluster: Cluster) -> str:
    return str(cluster.api.post("/v1/transaction-id")["transaction_id"])


@pytest.fixture
def namespace(cluster: Cluster, unique_name: str) -> str:
    cluster.api.post(f"/v1/namespace/{unique_name}/create")
    return unique_name


def list_tables(cluster: Cluster, namespace: str) -> list[str]:
    return list(cluster.api.get(f"/v1/namespace/{namespace}/table/list")["tables"])


@pytest.mark.parametrize("route", ["create", "declare"])
def test_reused_id_does_not_return_another_table(
    cluster: Cluster, namespace: str, route: str
) -> None:
    first, second = (RemoteTable(cluster.api, f"{namespace}${name}") for name in "ab")
    body, transaction_id = make_rows([1]) if route == "create" else {}, new_transaction_id(cluster)
    location = first.post(route, body, transaction_id=transaction_id)["location"]

    with pytest.raises(ApiError, match=f"400 .*{transaction_id} was already used"):
        second.post(route, body, transaction_id=transaction_id)

    assert first.post(route, body, transaction_id=transaction_id)["location"] == location
    assert list_tables(cluster, namespace) == ["a"]


def test_id_of_a_write_is_refused_for_any_other_write(cluster: Cluster, table: RemoteTable) -> None:
    table.create(make_rows([1], schema=KEYED_SCHEMA))
    query = {"transaction_id": new_transaction_id(cluster)}
    reply = table.post("insert", make_rows([2]), **query)

    for route, body in [
        ("delete_rows", {"keys": [2]}),
        ("insert", make_rows([3])),
        ("insert", make_rows([1])),
    ]:
        with pytest.raises(ApiError, match=r"400 .*already used"):
            table.post(route, body, **query)
    with pytest.raises(ApiError, match=r"400 .*already used"):
        table.upsert(make_rows([2], revision=1), **query)
    assert table.post("insert", make_rows([2]), **query) == reply
    assert scan_keys(table) == [1, 2]

    table.post("drop")
    table.create(make_rows([1], schema=KEYED_SCHEMA))
    assert table.post("insert", make_rows([2]), **query) == reply
    with pytest.raises(ApiError, match=r"400 .*dropped table of the same name"):
        table.post("insert", make_rows([2]), table_id=table.get_id(), **query)
    assert scan_keys(table) == [1]


def test_failed_create_or_overwrite_changes_nothing(cluster: Cluster, namespace: str) -> None:
    table = RemoteTable(cluster.api, f"{namespace}$t")
    # The repeated key comes after the first file has been uploaded.
    large_rows = make_rows(range(36), schema=KEYED_SCHEMA)
    large_rows = large_rows.set_column(1, KEYED_SCHEMA.field(1), [["x" * 2**20] * 36])
    repeated_keys = pa.concat_tables([large_rows, make_rows([5], schema=KEYED_SCHEMA)])
    with pytest.raises(ApiError, match="400"):
        table.create(repeated_keys, retention_s=1)
    assert list_tables(cluster, namespace) == []

    table.create(make_rows([1]))
    with pytest.raises(ApiError, match="400"):
        table.create(repeated_keys, mode="overwrite")
    assert (list_tables(cluster, namespace), scan_keys(table)) == (["t"], [1])
    assert pennon.connect(cluster.url, api_key=cluster.api_key).list_tables(namespace) == [
        table.name
    ]

    table.post("drop")
    cluster.api.post(f"/v1/namespace/{namespace}/drop")


def test_create_that_lost_its_name_is_rejected_again_after_a_drop(
    cluster: Cluster, namespace: str
) -> None:
    table = RemoteTable(cluster.api, f"{namespace}$t")

    def try_create(key: int, transaction_id: str) -> bool:
        try:
            table.create(make_rows([key]), transaction_id=transaction_id)
        except ApiError as error:
            if error.body["kind"] != "AlreadyExists":
                raise
            return False
        return True

    # The creates are staged before the first is published, so the others fail in their last step.
    transaction_ids = [new_transaction_id(cluster) for _ in range(8)]
    with ThreadPoolExecutor(8) as pool:
        outcomes = list(pool.map(try_create, range(8), transaction_ids))
    assert scan_keys(table) == [outcomes.index(True)]
    table.post("drop")

    assert list(map(try_create, range(8), transaction_ids)) == outcomes
    assert list_tables(cluster, namespace) == []


def test_repeat_of_an_overwrite_returns_its_outcome_after_a_later_one(
    cluster: Cluster, table: RemoteTable
) -> None:
    query = {"mode": "overwrite", "transaction_id": new_transaction_id(cluster)}
    location = table.post("create", make_rows([1]), **query)["location"]
    table.create(make_rows([2]), mode="overwrite")

    reply = table.post("create", make_rows([1]), **query)

    assert (reply["location"], reply["version"], scan_keys(table)) == (location, 1, [2])


def test_create_sets_the_retention_of_a_declared_name(table: RemoteTable) -> None:
    table.post("declare", {"properties": {"owner": "a"}}, retention_s=1000)

    assert table.post("create", make_rows([1]), retention_s=0)["properties"] == {"owner": "a"}

    table.insert(make_rows([2]))
    table.insert(make_rows([3]))

    def list_versions() -> set[int]:
        return {entry["version"] for entry in table.post("version/list")["versions"]}

    # An export retains one of the two until the next export.
    wait_until(lambda: {1, 2} - list_versions(), "a replaced version expires")


def test_name_always_has_a_table_during_overwrites(cluster: Cluster, table: RemoteTable) -> None:
    table.create(make_rows([0]))
    transaction_ids = [new_transaction_id(cluster) for _ in range(4)]

    def overwrite(index: int) -> None:
        table.create(make_rows([index]), mode="overwrite", transaction_id=transaction_ids[index])

    with ThreadPoolExecutor() as pool:
        overwrites = pool.submit(lambda: list(map(overwrite, range(4))))
        while not overwrites.done():
            table.post("exists")
        overwrites.result()
    table.insert(make_rows([9]))
    overwrite(3)
    assert scan_keys(table) == [3, 9]


def test_write_that_a_drop_rejected_is_no_conflict_after_an_undrop(
    cluster: Cluster, table: RemoteTable
) -> None:
    rows = pa.table({"value": [bytes(1 << 20)] * 32})
    table.create(rows.slice(0, 1))
    body, transaction_id = encode_ipc(rows), new_transaction_id(cluster)

    def drop_during_upload() -> Iterator[bytes]:
        # This is more than the sockets buffer, so the node has found the table by now.
        yield body[:-100]
        table.post("drop")
        yield body[-100:]

    with pytest.raises(ApiError, match="TableNotFound"):
        table.post("insert", drop_during_upload(), transaction_id=transaction_id)
    pennon.connect(cluster.url, api_key=cluster.api_key).undrop_table(table.name)
    with pytest.raises(ApiError, match="TableNotFound"):
        table.post("insert", body, transaction_id=transaction_id)


def test_requests_by_name_follow_concurrent_overwrites(
    cluster: Cluster, table: RemoteTable
) -> None:
    rows = make_rows([1], schema=KEYED_SCHEMA)
    table.create(rows)
    database = pennon.connect(cluster.url, api_key=cluster.api_key)
    reads = [
        lambda: table.take(keys=[1]),
        lambda: table.post("describe", {"load_detailed_metadata": True}),
        lambda: table.post("count_rows"),
        lambda: table.post("exists", {"version": 1}),
        lambda: table.post("version/describe"),
        lambda: table.post("version/list"),
        lambda: table.create(rows, mode="exist_ok"),
        lambda: database.open_table(table.name),
    ]
    writes = [lambda: table.upsert(rows), lambda: table.delete(keys=[2])]

    def overwrite_repeatedly() -> None:
        for _ in range(30):
            table.create(rows, mode="overwrite")

    def send_repeatedly(send: Callable[[], object]) -> None:
        while not all(overwrite.done() for overwrite in overwrites):
            try:
                send()
            except ApiError as error:
                if send not in writes or error.body["kind"] != "Conflict":
                    raise

    with ThreadPoolExecutor(2 + len(reads + writes)) as pool:
        overwrites = [pool.submit(overwrite_repeatedly) for _ in range(2)]
        list(pool.map(send_repeatedly, reads + writes))
    for overwrite in overwrites:
        overwrite.result()


@pytest.mark.parametrize("mode", ["create", "overwrite"])
def test_key_does_not_work_in_a_new_namespace_of_the_same_name(
    cluster: Cluster, namespace: str, mode: str
) -> None:
    api = cluster.api.create_key(f"{namespace}-key", [namespace], "admin")
    table = RemoteTable(api, f"{namespace}$t").create(make_rows([1]))
    gateway, prefix = table.connect_gateway()
    # The table waits in the root namespace, and keeps the id that the credentials name.
    moved_out = {"new_namespace_id": [], "new_table_name": namespace}
    RemoteTable(cluster.api, table.name).post("rename", moved_out)

    if mode == "create":
        cluster.api.post(f"/v1/namespace/{namespace}/drop")
    cluster.api.post(f"/v1/namespace/{namespace}/create", {"mode": mode})
    moved_back = {"new_namespace_id": [namespace], "new_table_name": "t"}
    RemoteTable(cluster.api, namespace).post("rename", moved_back)

    with pytest.raises(ApiError, match="401"):
        table.post("describe")
    with pytest.raises(ClientError, match=r"revoked|InvalidAccessKeyId"):
        gateway.list_objects_v2(Bucket=GATEWAY_BUCKET, Prefix=f"{prefix}/")


def test_only_one_of_concurrent_lance_creates_lands(table: RemoteTable) -> None:
    location, barrier = table.post("declare")["location"], threading.Barrier(8, timeout=60)

    def create_table(key: int) -> None:
        barrier.wait()
        table.write_lance(make_rows([key]), "create")

    with ThreadPoolExecutor(8) as executor:
        creates = [executor.submit(create_table, key) for key in range(8)]
    assert scan_keys(table) == [key for key, create in enumerate(creates) if not create.exception()]
    assert (table.get_version(), table.post("describe")["location"]) == (1, location)
    with pytest.raises(ApiError, match="AlreadyExists"):
        table.post("declare")


@pytest.mark.parametrize(
    "bodies", [({"properties": {"a": "b"}}, {}), ({}, {"properties": {"a": "b"}})]
)
def test_declaration_with_properties_excludes_another(table: RemoteTable, bodies) -> None:
    table.post("declare", bodies[0])
    with pytest.raises(ApiError, match="AlreadyExists"):
        table.post("declare", bodies[1])
