"""A pylance handle is at a version that `pennon restore` loses. After the restore a native append
gets the same version number and fragment id. Once the handle has refreshed its credentials (by
name; after 45 minutes by default), its delete, update, merge_insert or compaction commits against
the fragment of the lost version, and removes rows that were acknowledged AFTER the restore.

Promises: B1, B2, B5, O2 (new table ids protect against reused version numbers), L5.
Cause: only the gateway credentials carry the table id, and `describe` by name issues new ones for
the same location (api/s3/caller.rs). translate/permissions.rs trusts the transaction's read_version
and fragment ids: it compares neither the files of an updated or rewritten fragment nor the identity
of the read version with the catalog's. --control archives the version, so that it is not lost.
"""

import time

import lance
import lance_namespace
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

CREDENTIAL_LIFETIME_S = 8


def build_rows(keys, text):
    return pa.table({"id": keys, "text": [text] * len(keys)})


EDITS = {
    "delete_row": lambda dataset: dataset.delete("id = 10"),
    "delete_fragment": lambda dataset: dataset.delete("id IN (10, 11)"),
    "update": lambda dataset: dataset.update({"text": "'updated'"}, "id IN (10, 11)"),
    "compact": lambda dataset: dataset.optimize.compact_files(),
}

with Deployment(
    voter_count=1,
    cache_count=1,
    latency_ms=(0, 0),
    cache={"gateway_credential_lifetime_s": CREDENTIAL_LIFETIME_S},
) as cluster:
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}
    )
    datasets = {
        name: lance.write_dataset(
            build_rows([0, 1], "first"),
            namespace_client=namespace,
            table_id=[name],
            enable_stable_row_ids=True,
        )
        for name in EDITS
    }
    cluster.require_command("archive")
    for dataset in datasets.values():
        dataset.insert(build_rows([10, 11], "before the restore"))
    if IS_CONTROL:
        cluster.require_command("archive")
    cluster.recreate_cluster()
    print(cluster.require_command("restore"))

    database, missing_keys = cluster.connect(), {}
    for name in EDITS:
        database.open_table(name).append(build_rows([20, 21], "after the restore"))
        database.open_table(name).append(build_rows([30], "after the restore"))
    time.sleep(CREDENTIAL_LIFETIME_S)
    for name, edit in EDITS.items():
        result, _ = attempt(lambda: edit(datasets[name]))
        keys = database.open_table(name).snapshot().to_lance().to_table()["id"].to_pylist()
        print(f"{name}: {format_result(result)[:100]}; the table has {sorted(keys)}")
        missing_keys[name] = sorted({20, 21, 30} - set(keys))
    finish(
        not any(missing_keys.values()),
        "keys 20, 21 and 30, which were appended after the restore and never deleted, are live",
        f"missing keys: {missing_keys}",
    )
