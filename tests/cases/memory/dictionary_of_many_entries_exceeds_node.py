# load: heavy
"""A Lance client stores a dictionary of 12 million short strings. A cold take of one row exceeds the
budget of a node of 128 MiB, because the node holds a marker and offsets for every entry. Such a node
must refuse the take, and one of 1 GiB must answer. With --control the dictionary has as many bytes in
12,000 entries, and both must answer.
"""

import os

import lance
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    finish,
    format_result,
)
from support.lance_clients import Bucket, build_table_options

MEMORY_MIB = 128
ENTRY_COUNT, ENTRY_BYTES = (12_000, 12_000) if IS_CONTROL else (12_000_000, 12)

texts = pc.utf8_lpad(pa.array(np.arange(ENTRY_COUNT)).cast(pa.string()), ENTRY_BYTES, "0")
keys = pa.array(np.random.default_rng(0).integers(0, ENTRY_COUNT, 100_000), pa.int32())
rows = pa.table({"text": pa.DictionaryArray.from_arrays(keys, texts)})
with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    options = Bucket(cluster).options
    os.environ.update({name.upper(): value for name, value in options.items()})
    os.environ["AWS_ENDPOINT_URL"] = options["aws_endpoint"]
    lance.write_dataset(rows, enable_stable_row_ids=True, **build_table_options(cluster))
    failures = []
    for memory_mib in (MEMORY_MIB, 1024):
        cluster.kill(cluster.caches[0])
        cluster.start(cluster.caches[0], "--memory-bytes", str(memory_mib << 20))
        with PeakRss(cluster.caches, 4000) as peak:
            value, _ = attempt(
                lambda: cluster.connect().open_table("t").take([7])["text"][0].as_py()
            )
        may_refuse = memory_mib == MEMORY_MIB and not IS_CONTROL
        is_expected = value == rows["text"][7].as_py() or (
            may_refuse and "memory_bytes" in str(value)
        )
        if peak.mib > 1.1 * memory_mib or not is_expected:
            failures.append(f"{peak.mib} of {memory_mib} MiB, {format_result(value)}")
finish(not failures, "the value or the small node's refusal, within memory_bytes", failures)
