"""One REST client renames table `t` to `kept`, while another drops `t` by name. Both get 200, and
`kept` is gone. No serial order gives that: the later request must get TableNotFound. Two renames of
one name also both get 200, so a rename cannot claim a table. With --control the second request
starts after the reply to the first.
"""

from concurrent.futures import ThreadPoolExecutor

from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

TRIAL_COUNT = 30

with (
    Cluster("--cache-nodes", 1, *FAST_STORE) as cluster,
    ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor,
):
    database = cluster.connect()

    def send_requests(name, *calls):
        database.create_table(name, [{"id": 1}], primary_key="id")
        futures = [
            executor.submit(cluster.post, f"/v1/table/{name}/{route}", body)
            for route, body in calls
        ]
        return [future.result().status_code for future in futures]

    lost_table_count = double_rename_count = 0
    for index in range(TRIAL_COUNT):
        statuses = send_requests(
            f"t{index}", ("rename", {"new_table_name": f"kept{index}"}), ("drop", {})
        )
        lost_table_count += (
            statuses[0] == 200
            and cluster.post(f"/v1/table/kept{index}/exists", {}).status_code == 404
        )
        statuses = send_requests(
            f"u{index}", *[("rename", {"new_table_name": f"{prefix}{index}"}) for prefix in "ab"]
        )
        double_rename_count += statuses == [200, 200]
finish(
    lost_table_count == double_rename_count == 0,
    "of two requests that each free a name, one gets 404",
    f"in {TRIAL_COUNT} trials, {lost_table_count} tables were dropped under their old name despite an acknowledged rename, "
    f"and {double_rename_count} pairs of renames both got 200",
)
