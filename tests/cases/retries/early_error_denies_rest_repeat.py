"""REST writes land, and each repeat fails before the node looks up its outcome: on a node with less
memory, with an API key of another namespace, or while the catalog is down. The error means that the
write never lands.
--control repeats the landed requests under their first conditions.
"""

import lance
import pyarrow as pa
from lance.namespace import RestNamespace
from support.harness import FAST_STORE, IS_CONTROL, MIB, Cluster, create_key, finish

ROWS, KEYS = pa.table({"id": [0]}), {"keys": list(range(1, 500_000))}
outcomes, version_requests = {}, []


class RecordingNamespace(RestNamespace):
    def create_table_version(self, request):
        version_requests.append({name: it for name, it in dict(request).items() if it is not None})
        return super().create_table_version(request)


def send_request(route, body, node_index=0, **options):
    response = cluster.post(
        f"/v1/table/{route}", body, url=cluster.caches[node_index]["url"], **options
    )
    return "landed" if response.ok else response.json()["kind"]


def land_request(route, body, **query):
    """Returns a function that records the outcome of a repeat."""
    assert (outcome := send_request(route, body, **query)) == "landed", (route, outcome)
    return lambda key=None: outcomes.update({route: send_request(route, body, key=key, **query)})


def restart_node(memory_mib):
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0], "--memory-bytes", str(memory_mib * MIB))


with Cluster("--catalog-nodes", 1, *FAST_STORE) as cluster:
    create_id = cluster.connect().create_transaction_id
    other_key = None if IS_CONTROL else create_key(cluster, "other", "write")
    land_request("t/create", ROWS, primary_key="id", transaction_id=create_id())(other_key)
    land_request("t/insert", pa.table({"id": [1]}), transaction_id=create_id())(other_key)
    land_request("declared/declare", {}, transaction_id=create_id())(other_key)
    land_request("declared/drop", {}, transaction_id=create_id())(other_key)
    if not IS_CONTROL:
        for route in ["declared/declare", "t/drop"]:
            outcome = send_request(route, {}, key=other_key, transaction_id=create_id())
            assert outcome == "PermissionDenied", (route, outcome)

    transaction = {"read_version": 1, "removed_fragment_ids": [0]}
    commit = {"transaction": transaction, "transaction_id": create_id(), "context": KEYS}
    repeats = [
        land_request("t/commit_transaction", commit),
        land_request("t/delete_rows", KEYS, transaction_id=create_id()),
    ]
    restart_node(1024 if IS_CONTROL else 128)
    for repeat_request in repeats:
        repeat_request()
    outcome = send_request("t/delete_rows", KEYS, transaction_id=create_id())
    assert outcome == ("landed" if IS_CONTROL else "LimitExceeded"), outcome
    restart_node(1024)
    # A rejection that the catalog has recorded stays definite.
    for route, body in [("declare", {}), ("create", ROWS)]:
        outcome = send_request(f"{'x' * 256}/{route}", body, transaction_id=create_id())
        assert outcome == "LimitExceeded", (route, outcome)

    namespace = RecordingNamespace(**{"uri": cluster.url, "header.x-api-key": cluster.key})
    lance.write_dataset(ROWS, namespace_client=namespace, table_id=["staged"])
    if not IS_CONTROL:
        cluster.kill(cluster.catalogs[0])
    for route, body in [
        ("staged/version/create", version_requests[0]),
        ("batch-commit", {"operations": [{"create_table_version": version_requests[0]}]}),
    ]:
        # Only a node that lacks the version needs the catalog to recognize the repeat.
        for index in range(len(cluster.caches)):
            outcomes[route, index] = send_request(route, body, index)
finish(
    set(outcomes.values()) <= {"landed", "OutcomeUnknown"},
    "landed or OutcomeUnknown for each repeat",
    outcomes,
)
