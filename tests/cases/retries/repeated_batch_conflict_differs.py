"""A `batch-commit` to two tables gets the retryable `Conflict`, because a native write has taken the
version of the second. Its repeat gets `InvalidInput` for the first table, whose manifest is no longer
staged. In the control the first table has the conflict.
"""

import lance
import lance_namespace
import pyarrow as pa
from lance.namespace import RestNamespace
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish

NAMES = ["events", "audit"]
operations = {}


class StagingNamespace(RestNamespace):
    """Leaves the manifest staged, and records the request that would commit it."""

    def create_table_version(self, request):
        fields = {name: value for name, value in dict(request).items() if value is not None}
        operations[request["id"][0]] = {"create_table_version": fields}
        raise lance_namespace.InvalidInputError("the commit is left to the batch")


with Cluster(*SMALL_CLUSTER) as cluster:
    tables = [cluster.connect().create_table(name, [{"id": 0}]) for name in NAMES]
    namespace = StagingNamespace(**{"uri": cluster.url, "header.x-api-key": cluster.key})
    for name in NAMES:
        options = {"mode": "append", "namespace_client": namespace, "table_id": [name]}
        attempt(lambda: lance.write_dataset(pa.table({"id": [1]}), **options))
    assert list(operations) == NAMES
    tables[0 if IS_CONTROL else 1].append([{"id": 2}])
    body = {"operations": list(operations.values())}
    kinds = [cluster.post("/v1/table/batch-commit", body).json().get("kind") for _ in range(10)]
    assert kinds[0] == "Conflict", kinds
finish(set(kinds) == {"Conflict"}, "Conflict for each repeat", kinds)
