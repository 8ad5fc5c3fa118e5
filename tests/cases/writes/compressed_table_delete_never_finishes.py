# expected-failure: race
# load: heavy
"""A filtered delete reads 400,000 well-compressed documents of 24 kB. A step is sized by its files, so
it exceeds the timeout of a search, and each repeat starts again. The speed of the machine decides
whether it shows. The control filters the same table by `id`, whose blocks are cached.
"""

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    finish,
    format_result,
)
from support.lance_clients import Bucket

ROW_COUNT, BATCH_SIZE = 400_000, 1000
texts = pa.array([None] + ["lorem ipsum " * 2000] * (BATCH_SIZE - 1))
schema = pa.schema({"id": pa.int64(), "text": pa.string()})
batches = (
    pa.record_batch([pa.array(range(first_id, first_id + BATCH_SIZE)), texts], schema)
    for first_id in range(0, ROW_COUNT, BATCH_SIZE)
)
null_ids = ", ".join(map(str, range(0, ROW_COUNT, BATCH_SIZE)))
with Cluster(*SMALL_CLUSTER) as cluster:
    bucket, reader = Bucket(cluster), pa.RecordBatchReader.from_batches(schema, batches)
    bucket.write_dataset(reader, "old/documents.lance", data_storage_version="2.2")
    database = cluster.connect(write_timeout_s=60)
    table = database.register_table("t", bucket.format_uri("old/documents.lance"), primary_key="id")
    condition = f"id IN ({null_ids})" if IS_CONTROL else "text IS NULL"
    with PeakRss(cluster.caches) as peak:
        result, duration_s = attempt(lambda: table.delete(where=condition))
    row_count, expected_count = table.describe().row_count, ROW_COUNT - ROW_COUNT // BATCH_SIZE
finish(
    row_count == expected_count,
    f"{expected_count} rows",
    f"{row_count} rows after {duration_s:.0f} s, peak RSS {peak.mib} MiB: {format_result(result)}",
)
