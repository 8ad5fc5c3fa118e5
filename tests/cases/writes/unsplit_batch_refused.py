"""The client splits a write by row count, and not at all with string views. Writes of 370 to 410 MB
are then refused by a 1 GiB node.
"""

import numpy as np
import pyarrow as pa
from support.harness import FAST_STORE, Cluster, attempt, exit_case


def build_strings(row_count, width):
    offsets = pa.py_buffer(np.arange(row_count + 1, dtype=np.int32) * width)
    data = pa.py_buffer(
        np.random.default_rng(0).integers(97, 123, row_count * width, dtype=np.uint8)
    )
    return pa.Array.from_buffers(pa.string(), row_count, [None, offsets, data])


builders = {
    # pyarrow.table(polars_frame) gives this type.
    "string views": lambda: pa.table(
        {"text": build_strings(400_000, 1_000).cast(pa.string_view())}
    ),
    "rows sorted by size": lambda: pa.table(
        {"text": pa.concat_arrays([build_strings(100_000, 20), build_strings(400, 1_000_000)])}
    ),
    "a 125 MB dictionary": lambda: pa.table(
        {
            "url": build_strings(1_200_000, 100).dictionary_encode(),
            "text": build_strings(1_200_000, 200),
        }
    ),
}
refused_names = []
with Cluster("--cache-nodes", 1, "--catalog-nodes", 1, *FAST_STORE) as cluster:
    for index, (name, build_rows) in enumerate(builders.items()):
        result, _ = attempt(lambda: cluster.connect().create_table(f"t{index}", build_rows()))
        if isinstance(result, Exception):
            print(f"{name}: {result!r}")
            refused_names.append(name)
print(f"expected 3 tables to be created; got a refusal of {refused_names}")
exit_case(has_failed=bool(refused_names))
