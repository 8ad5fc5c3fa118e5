"""API keys and gateway credentials reach only what they were granted."""

import json
import os
import re
import ssl
import subprocess
import sys
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import lance
import pytest
from botocore.exceptions import ClientError
from cluster import Api, ApiError, Cluster, RemoteTable, start_cluster, wait_until
from rows import make_rows, scan_keys

STAGED_VERSION = {"version": 2, "manifest_path": "tables/1.lance/_versions/2.manifest-a"}
READ_ROUTES: dict[str, Any] = {
    "describe": {},
    "exists": {},
    "count_rows": {},
    "prefetch": {},
    "take": {"row_ids": [0], "version": 1},
    "version/list": {},
    "version/describe": {"version": 1},
    "tags/list": {},
    "tags/version": {"tag": "a"},
    "lease/acquire": {"kind": "reader", "version": 1, "duration_s": 5},
    "lease/renew": {"lease_id": 1, "duration_s": 5},
    "lease/release": {"lease_id": 1},
}
WRITE_ROUTES: dict[str, Any] = {
    "create": make_rows([5]),
    "declare": {},
    "insert": make_rows([5]),
    "merge_insert": make_rows([5]),
    "delete_rows": {"keys": [1]},
    "version/create": STAGED_VERSION,
    "tags/create": {"tag": "a", "version": 1},
    "tags/update": {"tag": "a", "version": 1},
    "tags/delete": {"tag": "a"},
    "lease/acquire": {"kind": "compaction", "duration_s": 5},
}
ADMIN_ROUTES: dict[str, Any] = {
    "drop": {},
    "rename": {"new_table_name": "renamed"},
    "register": {"location": "elsewhere"},
    "deregister": {},
}


@dataclass(frozen=True)
class Tenants:
    """Two namespaces with a table each. One name is a prefix of the other."""

    own_namespace: str
    other_namespace: str
    own_table: RemoteTable
    other_table: RemoteTable

    def create_key(self, permission: str) -> Api:
        name = f"{self.own_namespace}-{permission}"
        return self.own_table.api.create_key(name, [self.own_namespace], permission)


@pytest.fixture
def tenants(cluster: Cluster, unique_name: str) -> Tenants:
    namespaces = [unique_name, f"{unique_name}2"]
    tables = [RemoteTable(cluster.api, f"{namespace}$table") for namespace in namespaces]
    for namespace, table in zip(namespaces, tables, strict=True):
        cluster.api.post(f"/v1/namespace/{namespace}/create")
        table.create(make_rows([1]), primary_key="id")
    return Tenants(namespaces[0], namespaces[1], tables[0], tables[1])


def assert_routes_denied(table: RemoteTable, *route_groups: dict[str, Any]) -> None:
    for route, body in [item for routes in route_groups for item in routes.items()]:
        with pytest.raises(ApiError, match="403 PermissionDenied"):
            table.post(route, body)


def is_manifest_readable(client: Any, prefix: str) -> bool:
    try:
        return bool(client.head_object(Bucket="pennon", Key=f"{prefix}/_versions/1.manifest"))
    except ClientError:
        return False


def test_requests_without_a_valid_key_are_refused(cluster: Cluster, table: RemoteTable) -> None:
    table.create(make_rows([1]))
    for api_key in ["", "wrong", "pennon_" + "0" * 48]:
        api = Api(cluster.url, api_key)
        for path in ["/v1/cluster", "/v1/table", "/v1/api-keys"]:
            with pytest.raises(ApiError, match="401 Unauthenticated"):
                api.get(path)
        with pytest.raises(ApiError, match="401 Unauthenticated"):
            RemoteTable(api, table.name).take(row_ids=[0])
    manifest_path = table.post("version/describe", {"version": 1})["version"]["manifest_path"]
    with pytest.raises(urllib.error.HTTPError, match="403"):
        urllib.request.urlopen(f"{cluster.url}/pennon/{manifest_path}")


def test_key_cannot_reach_another_namespace_through_the_rest_api(tenants: Tenants) -> None:
    api = tenants.create_key("admin")
    other = tenants.other_namespace

    for name in [tenants.other_table.name, f"{other}$absent", "root_table"]:
        assert_routes_denied(RemoteTable(api, name), READ_ROUTES, WRITE_ROUTES, ADMIN_ROUTES)
    other_version = STAGED_VERSION | {"id": [other, "table"]}
    own_path = f"/v1/table/{tenants.own_table.name}"
    for path, body in [
        *[
            (f"/v1/namespace/{other}/{route}", {})
            for route in ["create", "describe", "exists", "drop"]
        ],
        ("/v1/table/batch-commit", {"operations": [{"create_table_version": other_version}]}),
        ("/v1/table/version/batch-create", {"entries": [other_version]}),
        (f"{own_path}/rename", {"new_table_name": "moved", "new_namespace_id": [other]}),
        (
            f"{own_path}_new/register",
            {"location": tenants.other_table.post("describe")["location"]},
        ),
        ("/v1/api-keys", {"name": "wider", "namespace": [other], "permission": "read"}),
        ("/v1/api-keys", {"name": "wider", "namespace": [], "permission": "read"}),
    ]:
        with pytest.raises(ApiError, match="403 PermissionDenied"):
            api.post(path, body)
    for path in [f"{other}/list", f"{other}/table/list", "$/list", "$/table/list"]:
        with pytest.raises(ApiError, match="403 PermissionDenied"):
            api.get(f"/v1/namespace/{path}")

    tenants.other_table.api.create_key(f"{other}-key", [other], "read")
    with pytest.raises(ApiError, match="403 PermissionDenied"):
        api.send("DELETE", f"/v1/api-keys/{other}-key")
    key_names = [key["name"] for key in api.get("/v1/api-keys")["api_keys"]]
    assert key_names == [f"{tenants.own_namespace}-admin"]
    assert api.get("/v1/table")["tables"] == [tenants.own_table.name]
    assert tenants.other_table.get_version() == 1


def test_key_cannot_reach_another_namespace_through_the_gateway(
    cluster: Cluster, tenants: Tenants
) -> None:
    own_table = RemoteTable(tenants.create_key("admin"), tenants.own_table.name)
    client, own_prefix = own_table.connect_gateway()
    other_prefix = tenants.other_table.connect_gateway()[1]
    tenants.other_table.insert(make_rows([2]))
    own_table.insert(make_rows([3]))
    other_fragment = tenants.other_table.open_lance(2).get_fragments()[-1]
    other_name = other_fragment.data_files()[0].path
    own_name = own_table.open_lance(2).get_fragments()[-1].data_files()[0].path
    listing = cluster.connect_store().list_objects_v2(
        Bucket=cluster.ready["store"]["bucket"], Prefix="_pennon/shared/"
    )
    assert client.get_object(Bucket="pennon", Key=f"{own_prefix}/data/{own_name}")["Body"].read()

    for key in [
        f"{other_prefix}/data/{other_name}",
        f"{other_prefix}/_versions/1.manifest",
        f"{own_prefix}/../../{other_prefix}/data/{other_name}",
        f"{own_prefix}/data/{other_name}",
        # The name of a shared file ends in its size and a MAC.
        f"{own_prefix}/data/" + re.sub(r"-(\d+)(-\w+\.lance)$", r"-\g<1>0\2", own_name),
        listing["Contents"][0]["Key"],
    ]:
        with pytest.raises(ClientError, match=r"AccessDenied|NoSuchKey"):
            client.get_object(Bucket="pennon", Key=key)
        source = {"Bucket": "pennon", "Key": key}
        with pytest.raises(ClientError, match=r"AccessDenied|NoSuchKey"):
            client.copy_object(Bucket="pennon", Key=f"{own_prefix}/data/copy", CopySource=source)
        with pytest.raises(ClientError, match="AccessDenied"):
            client.put_object(Bucket="pennon", Key=key, Body=b"x")
        with pytest.raises(ClientError, match="AccessDenied"):
            client.delete_object(Bucket="pennon", Key=key)
    for prefix in ["", "tables/", own_prefix[:-1], f"{other_prefix}/", "_pennon/"]:
        with pytest.raises(ClientError, match="AccessDenied"):
            client.list_objects_v2(Bucket="pennon", Prefix=prefix)

    # A commit cannot make the service read the other table's file on the caller's behalf.
    for path in [other_name, f"../../../{other_prefix}/data/{other_name}"]:
        fragment = other_fragment.metadata.to_json()
        fragment["id"], fragment["row_id_meta"], fragment["files"][0]["path"] = 0, None, path
        operation = lance.LanceOperation.Append(
            [lance.FragmentMetadata.from_json(json.dumps(fragment))]
        )
        dataset = own_table.open_lance()
        with pytest.raises(OSError, match=r"not a (data file of|relative path inside)"):
            lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)
    assert scan_keys(own_table) == [1, 3]


def test_each_permission_allows_only_its_routes(tenants: Tenants) -> None:
    reader = RemoteTable(tenants.create_key("read"), tenants.own_table.name)
    writer = RemoteTable(tenants.create_key("write"), tenants.own_table.name)

    assert_routes_denied(reader, WRITE_ROUTES, ADMIN_ROUTES)
    assert_routes_denied(writer, ADMIN_ROUTES)
    with pytest.raises(ApiError, match="403 PermissionDenied"):
        writer.api.create_key("another", [tenants.own_namespace], "read")
    with pytest.raises(OSError, match="read-only"):
        reader.write_lance(make_rows([2]), "append")
    with pytest.raises(OSError, match="read-only"):
        reader.open_lance().tags.create("a", 1)

    writer.write_lance(make_rows([3]), "append")
    assert scan_keys(reader) == [1, 3]


def test_revoked_key_and_its_gateway_credentials_stop_working(
    cluster: Cluster, tenants: Tenants
) -> None:
    api_key = tenants.create_key("read").api_key
    tables = [
        RemoteTable(Api(api.url, api_key), tenants.own_table.name)
        for api in cluster.get_node_apis()
    ]
    gateways = [table.connect_gateway() for table in tables]

    assert all(is_manifest_readable(*gateway) for gateway in gateways)
    cluster.api.send("DELETE", f"/v1/api-keys/{tenants.own_namespace}-read")

    wait_until(
        lambda: not any(is_manifest_readable(*gateway) for gateway in gateways),
        "every gateway refuses the key",
    )
    for table in tables:
        with pytest.raises(ApiError, match="401 Unauthenticated"):
            table.take(row_ids=[0])


def test_gateway_credentials_stop_working_when_their_table_leaves_the_namespace(
    tenants: Tenants,
) -> None:
    client, prefix = RemoteTable(
        tenants.create_key("write"), tenants.own_table.name
    ).connect_gateway()
    move = {"new_table_name": "moved", "new_namespace_id": [tenants.other_namespace]}
    tenants.own_table.post("rename", move)
    with pytest.raises(ClientError, match="AccessDenied"):
        client.get_object(Bucket="pennon", Key=f"{prefix}/_versions/1.manifest")


def test_gateway_credentials_expire_and_pylance_renews_them(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--cache-set", "gateway_credential_lifetime_s=4") as cluster:
        table = RemoteTable(cluster.api, "table").create(make_rows([1]))
        dataset, gateway = table.open_lance(), table.connect_gateway()
        wait_until(lambda: not is_manifest_readable(*gateway), "the credentials expire")
        dataset.insert(make_rows([2]))
        assert dataset.to_table()["id"].to_pylist() == [1, 2]


def test_pylance_commits_over_tls_and_an_untrusted_certificate_is_refused(tmp_path: Path) -> None:
    script = """
import sys
from cluster import Api, RemoteTable
from rows import make_rows, scan_keys
table = RemoteTable(Api(*sys.argv[1:]), "table").create(make_rows([1]), primary_key="id")
table.write_lance(make_rows([2]), "append")
print(scan_keys(table))
"""
    with start_cluster(tmp_path, "--tls") as cluster:
        with pytest.raises(urllib.error.URLError) as raised:
            cluster.api.get("/v1/cluster")
        assert isinstance(raised.value.reason, ssl.SSLCertVerificationError)
        output = subprocess.check_output(
            [sys.executable, "-c", script, cluster.url, cluster.api_key],
            cwd=Path(__file__).parent,
            env=os.environ | {"SSL_CERT_FILE": cluster.ready["ca_file"]},
        )
    assert output == b"[1, 2]\n"


def test_compaction_lease_is_renewed_and_released_only_with_write_permission(
    tenants: Tenants,
) -> None:
    reader, writer = (
        RemoteTable(tenants.create_key(permission), tenants.own_table.name)
        for permission in ["read", "write"]
    )
    lease_id = tenants.own_table.post(
        "lease/acquire", WRITE_ROUTES["lease/acquire"] | {"duration_s": 600}
    )["lease_id"]
    for route in ["lease/renew", "lease/release"]:
        body = READ_ROUTES[route] | {"lease_id": lease_id}
        body |= {"duration_s": 600} if "duration_s" in body else {}
        with pytest.raises(ApiError, match="may not acquire"):
            reader.post(route, body)
        writer.post(route, body)
