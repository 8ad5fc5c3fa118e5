"""A Lance table with a deletion and a compaction in its history is registered, `pennon retention`
is set, and cleanup deletes the replaced files but keeps their manifests. The table can then not be
registered again: the call gets `InvalidInput` for a deletion file of an expired version, although
the newest version is complete. That holds after a deregistration if nothing was committed meanwhile
(`idle`), and after the loss of the cluster, even with later commits, if an old version had a tag
that was deleted through Pennon (`untagged`): its file stays in `_refs/tags/`. The export of a lost
cluster keeps its fence, so Lance's cleanup cannot remove those manifests either.
With --control no retention is set.
"""

import time

import lance
import pyarrow as pa
from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, finish
from support.lance_clients import create_plain_tag

settings = {"transaction_lifetime_s": 2, "archive_interval_ms": 200, "cleanup_interval_ms": 200}
with Deployment(1, 1, settings, {"export_interval_s": 1}, latency_ms=(0, 0)) as cluster:
    store, options = create_s3_client(cluster.store), cluster.get_storage_options()

    def count_objects(prefix):
        return store.list_objects_v2(Bucket="pennon", Prefix=prefix)["KeyCount"]

    def register_table(name):
        return cluster.post(f"table/{name}/register", {"location": f"old/{name}"})

    for name in ["idle", "untagged"]:
        dataset = lance.write_dataset(
            pa.table({"id": range(100)}),
            f"s3://pennon/old/{name}",
            storage_options=options,
            enable_stable_row_ids=True,
        )
        dataset.delete("id < 30")
        if name == "untagged":
            create_plain_tag(dataset.tags, "before_compaction", dataset.version)
        dataset.optimize.compact_files()
        register_table(name).raise_for_status()
        if not IS_CONTROL:
            cluster.require_command("retention", name, 0)
    cluster.post("table/untagged/tags/delete", {"tag": "before_compaction"}).raise_for_status()
    cluster.connect().open_table("untagged").append([{"id": 100}])
    time.sleep(8)
    if not IS_CONTROL:
        assert poll_until(lambda: count_objects("old/idle/_deletions/") == 0, 30)
        assert poll_until(lambda: count_objects("old/untagged/_deletions/") == 0, 30)

    cluster.post("table/idle/deregister").raise_for_status()
    responses = [register_table("idle")]
    cluster.stop(*cluster.voters, *cluster.caches)
    store.delete_object(Bucket="pennon", Key="_pennon/owner")
    cluster.recreate_cluster()
    responses.append(register_table("untagged"))
    assert not responses[1].ok or cluster.post("table/untagged/deregister").ok
    finish(
        all(response.ok for response in responses),
        "both tables are registered again",
        [(response.status_code, response.text[:170]) for response in responses],
    )
