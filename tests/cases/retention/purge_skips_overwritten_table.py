"""A table is reloaded with `create?mode=overwrite`, or with --drop by a drop and a create. A purge after
the deletion of a row reports success, although the bucket has the row, and an undrop returns it.

The purge must refuse, and succeed after the remedy that it names. Another table keeps the shared
objects and archive objects that also hold the earlier table. With --control there is no reload.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from support.deployment import poll_until
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.purges import SearchableDeployment, create_secret

import pennon

SECRET = create_secret()
ROWS = pa.table({"id": ["kept", SECRET]})


def rename_table(name, new_name):
    deployment.post(f"table/{name}/rename", {"new_table_name": new_name}).raise_for_status()


settings = {"transaction_lifetime_s": 5, "cleanup_interval_ms": 200, "archive_interval_ms": 500}
with SearchableDeployment(voter_count=1, cache_count=1, catalog=settings) as deployment:
    database = deployment.connect()
    table, other_table = (database.create_table(it, ROWS[:1], "id") for it in ["t", "other"])
    first_table_id = table.describe().table_id
    other_keys = [f"other-{index}" for index in range(40)]
    with other_table.pause_compaction(), ThreadPoolExecutor(16) as pool:
        writes = [it for key in other_keys for it in [(table, SECRET + key), (other_table, key)]]
        list(pool.map(lambda write: write[0].append([{"id": write[1]}]), writes))
        other_version = other_table.snapshot().version
    if IS_CONTROL:
        pass
    elif "--drop" in sys.argv:
        database.drop_table("t")
        database.create_table("t", ROWS, primary_key="id")
    else:
        deployment.post("table/t/create", ROWS, mode="overwrite").raise_for_status()
    table = database.open_table("t")
    table.delete(where="id != 'kept'")
    result, _ = attempt(table.purge)
    if isinstance(result, pennon.InvalidInputError) and f"table_id {first_table_id}" in str(result):
        rename_table("t", "renamed")
        database.undrop_table("t", table_id=first_table_id)
        deployment.require_command("retention", "t", 0)
        database.drop_table("t")
        rename_table("renamed", "t")
        result = poll_until(database.open_table("t").purge, 120)
    copies = deployment.find_copies(SECRET)
    deployment.recreate_cluster()
    deployment.require_command("restore")
    snapshot = deployment.connect().open_table("other").snapshot(other_version)
    assert snapshot.get(keys=other_keys)["id"].to_pylist() == other_keys
finish(
    isinstance(result, pennon.PurgeReport) and not copies,
    "a purge succeeds in the end, and no object or file then holds the row",
    f"{format_result(result)}; copies: {copies}",
)
