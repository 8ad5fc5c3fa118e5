"""One client drops a table, renames an older table to that name, drops it too, and undrops the
name. The undrop restores the table that was dropped first if both drops fall within one tick of 8
ms.
"""

import http.client
import json
import time
import urllib.parse

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

with Cluster(*FAST_STORE) as cluster:
    database, wrong_count, round_count = cluster.connect(), 0, 300
    connection = http.client.HTTPConnection(urllib.parse.urlparse(cluster.url).netloc)

    def post_request(route, body):
        connection.request(
            "POST", f"/v1/table/{route}", json.dumps(body).encode(), {"x-api-key": cluster.key}
        )
        response = connection.getresponse()
        assert (response.read(), response.status)[1] == 200

    for index in range(round_count):
        name = f"table{index}"
        older_table_id = database.create_table("older", [{"id": 1}]).describe().table_id
        database.create_table(name, [{"id": 2}])
        time.sleep(0.02)
        post_request(f"{name}/drop", {})
        post_request("older/rename", {"new_table_name": name})
        if IS_CONTROL:
            time.sleep(0.02)
        post_request(f"{name}/drop", {})
        database.undrop_table(name)
        wrong_count += database.open_table(name).describe().table_id != older_table_id
    finish(
        not wrong_count,
        "each undrop restores the table that was last dropped",
        f"{wrong_count} of {round_count} restored the other table",
    )
