"""A delimited listing of the gateway omits `_deletions/` if `StartAfter` is inside that directory.

With --control it starts before the directory.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, get_location
from support.lance_clients import connect_gateway

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 1}, {"id": 2}], primary_key="id").delete([1])
    gateway, prefix = connect_gateway(cluster), get_location(cluster) + "/"
    options = {
        "Bucket": "pennon",
        "Prefix": prefix,
        "StartAfter": prefix + ("_d" if IS_CONTROL else "_deletions/0"),
    }
    assert any(
        "/_deletions/" in entry["Key"] for entry in gateway.list_objects_v2(**options)["Contents"]
    )
    prefixes = [
        entry["Prefix"].removeprefix(prefix)
        for entry in gateway.list_objects_v2(Delimiter="/", **options)["CommonPrefixes"]
    ]
finish("_deletions/" in prefixes, "the common prefixes include _deletions/", prefixes)
