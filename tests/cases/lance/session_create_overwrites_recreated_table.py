"""A create in a Lance session that still holds the name's dropped table deletes other clients' commits.

Trigger: a job keeps one `lance.Session`, namespace client and dataset. It drops the table, and creates
it again once the session's credentials are due for a refresh: after 45 minutes by default, which the case
shortens. Two other clients append during that create. No handle is shared, and there is no fault.
`--control` gives the second create a new session, and it is refused.

Broken: B5, B6 and L6. Every write is acknowledged, and the head holds only the creator's rows.

Cause: the session reuses its S3 client, whose `user_agent` names the dropped table.
`precedes_first_version` (`api/s3/handle_origin.rs`) requires the id of the request's table, so
`check_overwrite_read_version` is skipped.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish
from support.lance_clients import build_table_options, open_dataset

LIFETIME_S = 4

with Cluster(*SMALL_CLUSTER, f"--cache-set=gateway_credential_lifetime_s={LIFETIME_S}") as cluster:
    os.environ["AWS_ENDPOINT_URL"] = cluster.ready["store"]["endpoint"]
    database, acknowledged_ids = cluster.connect(), set()
    options = build_table_options(cluster) | {"session": lance.Session()}
    old_dataset = lance.write_dataset(pa.table({"id": [0]}), **options)
    time.sleep(LIFETIME_S)
    database.drop_table("t")
    if IS_CONTROL:
        options["session"] = lance.Session()

    def append_other_rows():
        lance.write_dataset(pa.table({"id": [1]}), mode="append", **build_table_options(cluster))
        database.open_table("t").append([{"id": 2}])
        acknowledged_ids.update([1, 2])

    def generate_batches():
        # Lance reads a few batches before it looks for the table.
        yield from [batch] * 1000
        ThreadPoolExecutor(1).submit(append_other_rows).result()

    batch = pa.record_batch({"id": [100]})
    reader = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
    result, _ = attempt(lambda: lance.write_dataset(reader, **options))
    assert acknowledged_ids, result
    stored_ids = set(open_dataset(cluster).to_table()["id"].to_pylist())
    finish(acknowledged_ids <= stored_ids, f"at least ids {acknowledged_ids}", f"ids {stored_ids}")
