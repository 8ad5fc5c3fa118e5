"""The store has the key prefix `prod`. A registration of `s3://pennon/imports/t.lance`, which is
outside it, adopts the table at `s3://pennon/prod/imports/t.lance`.

With --control the call names that table.
"""

import lance
import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

import pennon

cluster = Deployment(voter_count=1, cache_count=1, latency_ms=(0, 0))
cluster.store["key_prefix"] = "prod"
with cluster:
    options, outside_uri, inside_uri = (
        cluster.get_storage_options(),
        "s3://pennon/imports/t.lance",
        "s3://pennon/prod/imports/t.lance",
    )
    lance.write_dataset(pa.table({"id": [1]}), inside_uri, storage_options=options)
    lance.write_dataset(pa.table({"id": [1, 2, 3]}), outside_uri, storage_options=options)
    uri = inside_uri if IS_CONTROL else outside_uri
    expected = lance.dataset(uri, storage_options=options).to_table()["id"].to_pylist()
    table, _ = attempt(lambda: cluster.connect().register_table("t", uri))
    if isinstance(table, pennon.InvalidInputError) and not IS_CONTROL:
        finish(True, "a refusal", "a refusal")
    actual = table.snapshot().to_lance().to_table()["id"].to_pylist()
finish(actual == expected, f"a refusal, or ids {expected} of {uri}", f"ids {actual}")
