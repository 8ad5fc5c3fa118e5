"""A REST `merge_insert` and a `delete_rows` land. A Lance client then overwrites the table with a
primary key of another type, or with none. The repeats are read with the new key, and get
`InvalidInput` or `OutcomeUnknown` instead of their versions. The control makes no overwrite.
"""

import lance
import pyarrow as pa
from lance.namespace import RestNamespace
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, call_route, finish

REQUESTS = {
    "merge_insert": (pa.table({"id": [1]}), {"on": "id", "when_matched_update_all": "true"}),
    "delete_rows": ({"keys": ["7"]}, {}),
}
NEW_ROWS = {"retyped": pa.table({"id": ["7"]}), "keyless": pa.table({"other": [7]})}

denials = {}
with Cluster(*SMALL_CLUSTER) as cluster:
    database = cluster.connect()
    namespace = RestNamespace(**{"uri": cluster.url, "header.x-api-key": cluster.key})
    for change, new_rows in NEW_ROWS.items():
        for route, (body, parameters) in REQUESTS.items():
            name = f"{change}_{route}"
            database.create_table(name, [{"id": 1}, {"id": 7}], "id")
            query = {**parameters, "transaction_id": database.create_transaction_id()}
            version = call_route(cluster, route, body, name, **query)["version"]
            if not IS_CONTROL:
                lance.write_dataset(
                    new_rows, mode="overwrite", namespace_client=namespace, table_id=[name]
                )
            reply = cluster.post(f"/v1/table/{name}/{route}", body, **query).json()
            if reply.get("version") != version:
                denials[name] = reply.get("kind", reply)
finish(not denials, "each repeat returns the first version", denials)
