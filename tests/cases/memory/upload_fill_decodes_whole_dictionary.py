# load: heavy
"""pylance writes a column whose dictionary decodes to 400 MiB through the gateway of a node of 128 MiB.
The node decodes all of it to cache the uploaded rows. With --control pylance writes the same table to
the bucket, and it is registered and read.
"""

import os

import lance
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, PeakRss, finish
from support.lance_clients import Bucket, build_table_options

MEMORY_MIB, ENTRY_COUNT = 128, 2000

generator = np.random.default_rng(0)
texts = [generator.bytes(40).hex().ljust(200 << 10, "x") for _ in range(ENTRY_COUNT)]
rows = pa.table({"text": pa.array(texts).dictionary_encode()})
with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    bucket = Bucket(cluster)
    os.environ.update({name.upper(): value for name, value in bucket.options.items()})
    os.environ["AWS_ENDPOINT_URL"] = bucket.options["aws_endpoint"]
    with PeakRss(cluster.caches, 4000) as peak:
        if IS_CONTROL:
            bucket.write_dataset(rows, "external/t", enable_stable_row_ids=True)
            cluster.post("/v1/table/t/register", {"location": bucket.format_uri("external/t")})
        else:
            lance.write_dataset(rows, enable_stable_row_ids=True, **build_table_options(cluster))
        print(f"after the write: {peak.mib} MiB")
        assert cluster.connect().open_table("t").take([7])["text"][0].as_py() == texts[7]
finish(peak.mib <= 1.1 * MEMORY_MIB, f"about {MEMORY_MIB} MiB at most", f"{peak.mib} MiB")
