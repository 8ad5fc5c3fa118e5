"""A name means the same thing to every client, or is refused."""

import urllib.parse

import lance
import lance_namespace as models
import pyarrow as pa
import pytest
from bucket import PlainTable
from cluster import ApiError, Cluster, RemoteTable
from rows import make_rows, scan_keys

import pennon

ACCEPTED_NAMES = ["x+y", "x%2By", "x%20y", "x/y", "x?y#z", "x.y", "...", "é", "x\\y", "version"]


def quote_table(cluster: Cluster, identifier: str) -> RemoteTable:
    return RemoteTable(cluster.api, urllib.parse.quote(identifier, safe=""))


def test_accepted_names_reach_the_same_table_from_every_client(
    cluster: Cluster, unique_name: str
) -> None:
    db, client = pennon.connect(cluster.url, cluster.api_key), cluster.api.connect_namespace()
    namespace = f"{unique_name}+/%é"
    db.create_namespace(namespace)
    for name in ACCEPTED_NAMES:
        db.create_table(f"{namespace}${name}", [{"name": name}])

    listed = client.list_tables(models.ListTablesRequest(id=[namespace])).tables
    assert listed == sorted(ACCEPTED_NAMES)
    for name in ACCEPTED_NAMES:
        dataset = lance.dataset(namespace_client=client, table_id=[namespace, name])
        assert dataset.to_table()["name"].to_pylist() == [name]
        taken = quote_table(cluster, f"{namespace}${name}").take(row_ids=[0])
        assert taken["name"].to_pylist() == [name]


@pytest.mark.parametrize("name", ["x y", ".", ".."])
def test_name_that_a_client_would_change_is_refused(
    cluster: Cluster, table: RemoteTable, name: str
) -> None:
    db = pennon.connect(cluster.url, cluster.api_key)
    with pytest.raises(pennon.InvalidInputError, match="table name"):
        db.create_table(name, [{"id": 1}])
    with pytest.raises(pennon.InvalidInputError, match="namespace name"):
        db.create_namespace(name)
    with pytest.raises(ApiError, match="table name"):
        table.create(make_rows([1])).post("rename", {"new_table_name": name})


def test_stock_client_that_names_a_space_never_reaches_the_name_with_a_plus(
    cluster: Cluster, unique_name: str
) -> None:
    plus_table = quote_table(cluster, f"{unique_name}+y").create(make_rows([1]))
    client, spaced_id = cluster.api.connect_namespace(), [f"{unique_name} y"]

    with pytest.raises(models.InvalidInputError, match="ambiguous"):
        client.drop_table(models.DropTableRequest(id=spaced_id))
    with pytest.raises(models.TableNotFoundError):
        client.describe_table(models.DescribeTableRequest(id=spaced_id))
    with pytest.raises(ApiError, match=r"InvalidInput.*%2B"):
        RemoteTable(cluster.api, f"{unique_name}+y").insert(make_rows([2]))
    assert plus_table.post("count_rows") == 1


@pytest.mark.parametrize("route", ["drop", "deregister", "describe", "exists", "tags/list"])
def test_id_in_the_body_must_match_the_path(table: RemoteTable, route: str) -> None:
    table.create(make_rows([1]))
    with pytest.raises(ApiError, match=r"400 InvalidInput.*other"):
        table.post(route, {"id": ["other"]})
    assert scan_keys(table) == [1]


def test_delimiter_inside_a_component_is_refused(cluster: Cluster, unique_name: str) -> None:
    cluster.api.post(f"/v1/namespace/{unique_name}/create")
    nested = RemoteTable(cluster.api, f"{unique_name}$t").create(make_rows([1]))
    with pytest.raises(models.InvalidInputError):
        lance.dataset(namespace_client=cluster.api.connect_namespace(), table_id=[nested.name])

    RemoteTable(cluster.api, f"{unique_name}$a.b").create(make_rows([1]))
    with pytest.raises(ApiError, match="delimiter"):
        cluster.api.get("/v1/table", delimiter=".")


def test_tag_is_accepted_only_if_pylance_can_open_it(table: RemoteTable) -> None:
    table.create(make_rows([1]))
    for tag in ["a/b", "../x", "a b", "é", "a%41", ".a", "a.", "a..b", "a.lock"]:
        with pytest.raises(ApiError, match=r"InvalidInput.*tag name"):
            table.post("tags/create", {"tag": tag, "version": 1})
    table.post("tags/create", {"tag": "V1.0-rc_2", "version": 1})
    assert table.open_lance("V1.0-rc_2").version == 1


@pytest.mark.parametrize("directory", ["a b", "a+b=c,d&e@f:g;h$i!(j)'", "é", 'a~[b]*{c}^`|<">'])
def test_registered_location_is_the_same_directory_for_pylance(
    cluster: Cluster, table: RemoteTable, directory: str
) -> None:
    plain = PlainTable(cluster, f"{table.name}/{directory}")
    plain.write(make_rows([1]), "create")
    table.post("register", {"location": plain.uri})
    table.open_lance().insert(make_rows([2]))
    table.insert(make_rows([3]))
    assert scan_keys(table) == [1, 2, 3]


@pytest.mark.parametrize("directory", ["a%41", "a?b", "a#b", "a "])
def test_location_that_a_uri_would_change_is_refused(
    cluster: Cluster, table: RemoteTable, directory: str
) -> None:
    PlainTable(cluster, f"{table.name}/source").write(pa.table({"id": [1]}), "create")
    store, bucket = cluster.connect_store(), cluster.ready["store"]["bucket"]
    for entry in store.list_objects_v2(Bucket=bucket, Prefix=f"{table.name}/source/")["Contents"]:
        data = store.get_object(Bucket=bucket, Key=entry["Key"])["Body"].read()
        store.put_object(Bucket=bucket, Key=entry["Key"].replace("source", directory), Body=data)
    plain_table = PlainTable(cluster, f"{table.name}/{directory}")
    objects = plain_table.list_objects()
    with pytest.raises(ApiError, match=r"InvalidInput.*location"):
        table.post("register", {"location": plain_table.location})
    assert plain_table.list_objects() == objects
