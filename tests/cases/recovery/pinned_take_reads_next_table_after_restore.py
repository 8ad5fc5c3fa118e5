"""A rebuilt table takes the name of another, and the catalog is restored. A REST take with the name
and a version of the earlier table, and no `table_id`, returns the later table's row. So does one
of a name that is reused only after the restore. With --control nothing is restored.
"""

from support.deployment import Deployment
from support.harness import IS_CONTROL, finish

with Deployment(voter_count=1, cache_count=1, latency_ms=(0, 0)) as cluster:

    def rename_table(name, new_name):
        cluster.post(f"table/{name}/rename", {"new_table_name": new_name}).raise_for_status()

    for name in ["t", "rebuilt", "vacated", "returned"]:
        cluster.connect().create_table(name, [{"id": name}])
    cluster.require_command("archive")
    for name in ["t", "vacated", "returned"]:
        rename_table(name, f"{name}_backup")
    rename_table("rebuilt", "t")
    cluster.require_command("archive")
    for _ in range(0 if IS_CONTROL else 2):
        cluster.recreate_cluster()
        cluster.require_command("restore")
    rename_table("returned_backup", "returned")
    database = cluster.connect()
    database.create_table("vacated", [{"id": "new"}])
    new_version = database.open_table("t").append([{"id": "new"}]).version
    expected = {
        ("t", 1): 400,
        ("vacated", 1): 400,
        ("t", new_version): 200,
        ("returned", 1): 200,
        ("t_backup", 1): 200,
    }
    actual = {
        (name, version): cluster.post(
            f"table/{name}/take", {"row_ids": [0], "version": version}
        ).status_code
        for name, version in expected
    }
    finish(actual == expected, expected, actual)
