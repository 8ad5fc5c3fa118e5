# load: heavy
"""A Lance client stores 150 MiB in one value, list or dictionary that a node of 128 MiB cannot stream.
A cold take decodes all of it. It must be refused instead, and rows that fit must stay readable. With
--control they have 150 KiB.
"""

import lance
import numpy as np
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    PeakRss,
    attempt,
    empty_caches,
    finish,
    format_result,
)
from support.lance_clients import build_table_options

MEMORY_MIB, PART_COUNT = 128, 600
SIZE_BYTES = 150 << (10 if IS_CONTROL else 20)
PART_BYTES = SIZE_BYTES // PART_COUNT

noise = np.random.default_rng(0).bytes(SIZE_BYTES)
noise_parts = [noise[start : start + PART_BYTES] for start in range(0, SIZE_BYTES, PART_BYTES)]
texts = [str(index).ljust(PART_BYTES) for index in range(PART_COUNT)]


def build_dictionary(values, row_count=PART_COUNT):
    keys = pa.array(np.arange(row_count) % PART_COUNT, pa.int32())
    return pa.DictionaryArray.from_arrays(keys, values)


short_texts = [f"{index:0100}" for index in range(SIZE_BYTES // 3000 + PART_COUNT)]
# The column, the file format, and those of the first two rows that may be refused.
TABLES = {
    "value": (pa.array([noise, b"a"]), "2.1", [0]),
    "compressed_value": (pa.array([bytes(SIZE_BYTES), b"a"]), "2.1", [0]),
    "compressed_list": (pa.array([texts, ["a"]]), "2.1", [0]),
    "integer_dictionary": (build_dictionary(np.arange(SIZE_BYTES // 8)), "2.1", [0, 1]),
    "old_dictionary": (build_dictionary(texts), "2.0", [0, 1]),
    "small_old_dictionary": (build_dictionary(short_texts, 1_000_000), "2.0", []),
    "skewed_rows": (pa.array(noise_parts + [b"a"] * 500_000), "2.1", []),
    "compressed_rows": (pa.array(texts), "2.1", []),
}

failures = []
with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    for name, (column, version, _) in TABLES.items():
        lance.write_dataset(
            pa.table({"value": column}),
            data_storage_version=version,
            enable_stable_row_ids=True,
            **build_table_options(cluster, name),
        )
    for name, (column, _, oversized_ids) in TABLES.items():
        empty_caches(cluster)
        table = cluster.connect().open_table(name)
        # `compressed_row_larger_than_node` takes row 0 of such tables.
        for row_id in (1,) if name in ("compressed_value", "compressed_list") else (0, 1):
            with PeakRss(cluster.caches, 4000) as peak:
                result, _ = attempt(
                    lambda: table.take([row_id])["value"][0].as_py() == column[row_id].as_py()
                )
            may_refuse = row_id in oversized_ids and not IS_CONTROL
            is_expected = result is True or (may_refuse and "memory_bytes" in str(result))
            if peak.mib > 1.1 * MEMORY_MIB or not is_expected:
                failures.append(f"{name}[{row_id}]: {peak.mib} MiB, {format_result(result)}")
finish(not failures, f"each row or its refusal, within about {MEMORY_MIB} MiB", "\n".join(failures))
