"""A table is deregistered, deleted, rebuilt at its location with plain Lance, and registered again under
its name. No fault and no restore. A pylance handle of the earlier table refreshes its credentials by
name (after 45 minutes by default), and its delete of a key that the new table never had removes
another row of the new table: its cached index gives the fragment and offset in the earlier table.

Promises: B1, R5 (a handle gets TableNotFound once the name means another table), L5.
Cause: as in lance_handle_edits_lost_version. Only the location tells a namespace handle's table from
the next one, and translate/permissions.rs does not compare the files of a Delete's updated_fragments
with those of the catalog's fragment. --control rebuilds the table at another location.
"""

import time

import lance
import lance_namespace
import pyarrow as pa
from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, attempt, finish, format_result

CREDENTIAL_LIFETIME_S = 8
settings = {"transaction_lifetime_s": 2, "archive_interval_ms": 200, "cleanup_interval_ms": 200}
with Deployment(
    voter_count=1,
    cache_count=1,
    latency_ms=(0, 0),
    catalog=settings,
    cache={"gateway_credential_lifetime_s": CREDENTIAL_LIFETIME_S},
) as cluster:
    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}
    )
    s3 = create_s3_client(cluster.store)

    def build_and_register(location, keys):
        dataset = lance.write_dataset(
            pa.table({"id": keys}),
            f"s3://pennon/{location}",
            storage_options=cluster.get_storage_options(),
        )
        dataset.create_scalar_index("id", "BTREE")
        assert poll_until(lambda: cluster.post("table/t/register", {"location": location}).ok)

    def open_dataset():
        return lance.dataset(namespace_client=namespace, table_id=["t"])

    build_and_register("nightly/t.lance", [10, 11, 12])
    old_dataset = open_dataset()
    assert old_dataset.to_table(filter="id = 10").num_rows == 1

    cluster.post("table/t/deregister").raise_for_status()
    for item in s3.list_objects_v2(Bucket="pennon", Prefix="nightly/")["Contents"]:
        s3.delete_object(Bucket="pennon", Key=item["Key"])
    build_and_register("nightly/u.lance" if IS_CONTROL else "nightly/t.lance", [20, 21, 22])
    cluster.connect().open_table("t").append([{"id": 23}])
    time.sleep(CREDENTIAL_LIFETIME_S)

    print(format_result(attempt(lambda: old_dataset.delete("id = 10"))[0]))
    keys = open_dataset().to_table()["id"].to_pylist()
    finish(keys == [20, 21, 22, 23], "the new table keeps keys 20 to 23", keys)
