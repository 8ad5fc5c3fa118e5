"""`commit_transaction` refuses a `read_version` that is a decimal string, such as the value of the
header `x-pennon-version`.

Promise: "Row ids, versions and table ids may be decimal strings" (docs/http-api.md).
Trigger: `read_version` is "1". With --control it is 1.
Cause: `convert_fields` in pennon-server/src/api/rest/json.rs converts only three top-level fields.
"""

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 1}], primary_key="id")
    transaction = {"read_version": 1 if IS_CONTROL else "1", "removed_fragment_ids": [0]}
    response = cluster.post("/v1/table/t/commit_transaction", {"transaction": transaction})
finish(response.ok, "status 200", f"{response.status_code} {response.text[:200]}")
