# load: heavy
"""A Lance client stores dictionaries of 150 MiB: compressed in each way, incompressible, nested and
with nulls. Cold takes decode them whole on a node of 128 MiB. With --control they have 150 KiB.
"""

import lance
import lance_namespace
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, PeakRss, empty_caches, finish

MEMORY_MIB, ENTRY_COUNT, ROW_COUNT = 128, 1500, 3000
ENTRY_BYTES = 100 if IS_CONTROL else 100 << 10
ROW_IDS = [ROW_COUNT - 1, 0, 1, 7, 1234, 0]

generator = np.random.default_rng(0)
texts = [generator.bytes(40).hex().ljust(ENTRY_BYTES, "x") for _ in range(ENTRY_COUNT)]
texts[-1] = ""
noise = pa.array([generator.bytes(ENTRY_BYTES) for _ in range(ENTRY_COUNT)])


def build_column(values, row_count=ROW_COUNT):
    indexes = np.arange(row_count)
    keys = pa.array(indexes * 7 % ENTRY_COUNT, pa.int32(), mask=indexes % 5 == 2)
    return pa.DictionaryArray.from_arrays(keys, values)


list_offsets = pa.array(np.arange(ROW_COUNT + 1) * 3 // 2, pa.int32())
lists = pa.ListArray.from_arrays(list_offsets, build_column(pa.array(texts), 2 * ROW_COUNT))
structs = pa.StructArray.from_arrays([build_column(pa.array(texts, pa.large_string()))], ["text"])
COLUMNS = {
    "lz4": (build_column(pa.array(texts)), "lz4"),
    "zstd": (build_column(pa.array(texts)), "zstd"),
    "incompressible": (build_column(noise), "lz4"),
    "uncompressed": (build_column(noise), "none"),
    "lists": (lists, "lz4"),
    "structs": (structs, "lz4"),
}

with Cluster(*SMALL_CLUSTER, "--memory-bytes", f"{MEMORY_MIB}MiB") as cluster:
    client = lance_namespace.connect("rest", {"uri": cluster.url, "header.x-api-key": cluster.key})
    for name, (column, compression) in COLUMNS.items():
        metadata = {"lance-encoding:dict-values-compression": compression}
        schema = pa.schema([("id", pa.int64()), pa.field("value", column.type, metadata=metadata)])
        rows = pa.table([np.arange(ROW_COUNT), column], schema=schema)
        lance.write_dataset(
            rows, namespace_client=client, table_id=[name], enable_stable_row_ids=True
        )
    peaks_mib, wrong_names = {}, []
    for name, (column, _) in COLUMNS.items():
        empty_caches(cluster)
        with PeakRss(cluster.caches, 4000) as peak:
            values = cluster.connect().open_table(name).take(ROW_IDS)["value"].to_pylist()
        peaks_mib[name] = peak.mib
        if values != [column[row_id].as_py() for row_id in ROW_IDS]:
            wrong_names.append(name)
finish(
    max(peaks_mib.values()) <= 1.1 * MEMORY_MIB and not wrong_names,
    f"no wrong value, and a peak RSS of about {MEMORY_MIB} MiB at most",
    f"wrong values in {wrong_names}, and {peaks_mib} MiB",
)
