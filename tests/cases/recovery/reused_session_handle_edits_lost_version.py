"""`lance_handle_edits_lost_version` still happens for a handle of a `lance.Session` that opened an earlier
table of the same name (dropped and created again, or renamed away). After `pennon restore` its delete
is acknowledged, and removes rows that were appended AFTER the restore.

Promises: B1, B5, O2; docs/catalog.md "A Lance dataset from before the restore: The gateway refuses it".
Trigger: the session's first handle is alive while the second is opened, so Lance reuses its S3 client,
and with it the first table's `user_agent`. --control opens the second handle in a new session.
Cause: `HandleOrigin::check_history` (api/s3/handle_origin.rs) passes every request whose location hash
differs, so such a client is never checked again, not even for its `recovery_epoch`.
"""

import time

import lance
import lance_namespace
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

CREDENTIAL_LIFETIME_S = 6

with Deployment(
    voter_count=1,
    cache_count=1,
    latency_ms=(0, 0),
    catalog={"archive_interval_ms": 600_000},
    cache={"gateway_credential_lifetime_s": CREDENTIAL_LIFETIME_S},
) as cluster:
    properties = {"uri": cluster.caches[0].url, "header.x-api-key": cluster.key}
    options = {"namespace_client": lance_namespace.connect("rest", properties), "table_id": ["t"]}
    session = lance.Session()
    lance.write_dataset(pa.table({"id": [0]}), **options)
    dataset = lance.dataset(session=session, **options)
    cluster.post("table/t/drop").raise_for_status()
    lance.write_dataset(pa.table({"id": [0, 1]}), **options)
    time.sleep(CREDENTIAL_LIFETIME_S)
    dataset = lance.dataset(session=lance.Session() if IS_CONTROL else session, **options)
    cluster.require_command("archive")
    dataset.insert(pa.table({"id": [10, 11]}))

    cluster.recreate_cluster()
    cluster.require_command("restore")
    cluster.connect().open_table("t").append([{"id": 20}, {"id": 21}])
    time.sleep(CREDENTIAL_LIFETIME_S)
    print(format_result(attempt(lambda: dataset.delete("id IN (10, 11)"))[0]))
    keys = lance.dataset(**options).to_table()["id"].to_pylist()
finish(keys == [0, 1, 20, 21], [0, 1, 20, 21], keys)
