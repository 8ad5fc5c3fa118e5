"""An overwrite inherits the retention and the primary key that the name had at the start of its upload.

Trigger: during the upload of `create?mode=overwrite`, `pennon retention` raises the table's retention,
or another client creates the table with a primary key. `--control` does both before the upload.

Broken: R6 and C1. The overwrite "keeps its primary key if the rows have that column, and its retention
if that is above the default" (http-api.md). No serial order gives the result: versions expire within an
acknowledged retention, and the table accepts a repeated key.

Cause: `stage_table` (`state/staging.rs`) and `overwrite_table` (`api/rest/rows.rs`) read both before the
upload. `publish_table` replaces whichever table has the name, and compares neither.
"""

import time

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    ipc,
    wait_until,
)

import pennon

SETTINGS = ["--catalog-set", "default_retention_s=1", "--cache-set", "history_s=1"]
ROWS = pa.table({"id": [1], "other": [1]})


def overwrite_table(cluster, name, change_table, may_conflict=False, **query):
    def generate_body():
        stream = ipc(ROWS)
        yield stream[:-16]
        time.sleep(1)
        if not IS_CONTROL:
            change_table(name)
        yield stream[-16:]

    if IS_CONTROL:
        change_table(name)
    response = cluster.post(f"/v1/table/{name}/create", generate_body(), mode="overwrite", **query)
    if not response.ok:
        assert may_conflict, response.text
        assert response.json()["kind"] == "Conflict", response.text
        call_route(cluster, "create", ROWS, name, mode="overwrite", **query)
    return cluster.connect().open_table(name)


with Cluster(*SMALL_CLUSTER, *SETTINGS) as cluster:

    def raise_retention(name):
        cluster.cli("retention", name, "3600").check_returncode()

    def create_keyed_table(name):
        call_route(cluster, "create", ROWS, name, mode="overwrite", primary_key="id")

    def rejects_repeated_id(name):
        response = cluster.post(f"/v1/table/{name}/insert", pa.table({"id": [1], "other": [2]}))
        assert response.ok or response.json()["kind"] == "DuplicateKey", response.text
        return not response.ok

    results = {}
    for name, query in [("inherited_retention", {}), ("requested_retention", {"retention_s": 1})]:
        create_keyed_table(name)
        table = overwrite_table(cluster, name, raise_retention, **query)
        version = table.append([{"id": 2, "other": 2}]).version
        table.delete([2])

        def is_expired(table=table, version=version):
            result, _ = attempt(lambda: table.snapshot(version).get([2]).num_rows)
            assert result == 1 or isinstance(result, pennon.NotFoundError), result
            return result != 1

        results[name] = wait_until(is_expired, 60) if query else not wait_until(is_expired, 5)

    overwrite_table(cluster, "new_key", create_keyed_table, may_conflict=True)
    results["new_key"] = rejects_repeated_id("new_key")

    call_route(cluster, "create", ROWS, "changed_key", primary_key="other")
    overwrite_table(cluster, "changed_key", create_keyed_table, may_conflict=True)
    results["changed_key"] = rejects_repeated_id("changed_key")

    overwrite_table(cluster, "requested_key", create_keyed_table, primary_key="other")
    results["requested_key"] = not rejects_repeated_id("requested_key")

    finish(all(results.values()), "each retention and key is that of a serial order", results)
