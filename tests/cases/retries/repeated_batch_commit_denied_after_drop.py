"""A `batch-commit` of appends to two tables lands, and its reply is lost. One of the tables is then
renamed, dropped or overwritten, and the client repeats the request. The repeat gets `TableNotFound`
or `PermissionDenied`. Both mean that nothing landed, so the other table gets its rows twice.

W11 and W12. `commit_versions` (api/rest/versions.rs) resolves each name and checks each manifest
path before `commit_staged_manifests` looks for an earlier attempt. `version/create` shares it.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import lance
import lance_namespace
import pyarrow as pa
from lance.namespace import RestNamespace
from support.harness import FAST_STORE, IS_CONTROL, Cluster, call_route, finish


class BatchingNamespace(RestNamespace):
    """Sends the `version/create` requests of one pylance writer for each table as one batch."""

    def __init__(self, table_count):
        super().__init__(**{"uri": cluster.url, "header.x-api-key": cluster.key})
        self.operations, self.response = [], None
        self.barrier = threading.Barrier(table_count, self.commit_batch, timeout=60)

    def commit_batch(self):
        self.response = cluster.post("/v1/table/batch-commit", {"operations": self.operations})

    def create_table_version(self, request):
        if self.response is None:
            fields = {name: value for name, value in dict(request).items() if value is not None}
            self.operations.append({"create_table_version": fields})
            self.barrier.wait()
        if not self.response.ok:
            raise lance_namespace.InvalidInputError(self.response.text)
        return self.describe_table_version({"id": request["id"], "version": request["version"]})


def repeat_batch(route, body, **query):
    """Returns the status and the error kind of a repeat that follows `route` on one table."""
    names = [f"events_{route}", f"staging_{route}"]
    tables = [cluster.connect().create_table(name, [{"id": 0}]) for name in names]
    namespace = BatchingNamespace(len(names))
    with ThreadPoolExecutor(len(names)) as executor:
        for name in names:
            options = {"namespace_client": namespace, "table_id": [name]}
            executor.submit(lance.write_dataset, pa.table({"id": [1]}), mode="append", **options)
    namespace.response.raise_for_status()
    assert [table.describe().row_count for table in tables] == [2, 2]
    if not IS_CONTROL:
        call_route(cluster, route, body, names[1], **query)
    namespace.commit_batch()
    return namespace.response.status_code, namespace.response.json().get("kind")


with Cluster(*FAST_STORE) as cluster:
    results = {
        "rename": repeat_batch("rename", {"new_table_name": "published"}),
        "drop": repeat_batch("drop", {}),
        "overwrite": repeat_batch("create", pa.table({"id": [2]}), mode="overwrite"),
    }
    finish(
        all(status in (200, 504) for status, _ in results.values()),
        "200 or 504 for each repeat of a batch that has landed",
        results,
    )
