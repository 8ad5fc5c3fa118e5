"""A miss storm on a table that pylance wrote, with a vector and 4 KB of text in each row, reads
twice the table's bytes from the store (the limit is 1.2 times). With --control the text has 400
bytes.
"""

from concurrent.futures import ThreadPoolExecutor

import lance
import lance_namespace
import numpy as np
import pyarrow as pa
import requests
from support.harness import IS_CONTROL, Cluster, finish

ROW_COUNT, TEXT_BYTES = 12_000, 400 if IS_CONTROL else 4000
generator = np.random.default_rng(0)
words = [
    "".join(generator.choice(list("etaoinshrdlu"), generator.integers(2, 9))) for _ in range(3000)
]
weights = 1 / np.arange(1, len(words) + 1)
corpus = " ".join(generator.choice(words, 1_000_000, p=weights / weights.sum()))
rows = pa.table(
    {
        "id": range(ROW_COUNT),
        "vector": pa.FixedSizeListArray.from_arrays(
            generator.random(ROW_COUNT * 768, dtype=np.float32), 768
        ),
        "text": [
            corpus[offset : offset + TEXT_BYTES]
            for offset in generator.integers(0, len(corpus) - TEXT_BYTES, ROW_COUNT)
        ],
    }
)

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1) as cluster:

    def get_store_read_bytes():
        store = cluster.ready["store"]
        headers = {"Authorization": f"Bearer {store['secret_access_key']}"}
        return requests.get(f"{store['endpoint']}/_control/counters", headers=headers).json()[
            "read_bytes"
        ]

    namespace = lance_namespace.connect(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    dataset = lance.write_dataset(
        rows, namespace_client=namespace, table_id=["t"], mode="create", enable_stable_row_ids=True
    )
    table_bytes = sum(
        file.file_size_bytes
        for fragment in dataset.get_fragments()
        for file in fragment.data_files()
    )
    cluster.kill(cluster.caches[0])
    cluster.start(cluster.caches[0])
    table, initial_bytes = cluster.connect().open_table("t"), get_store_read_bytes()
    with ThreadPoolExecutor(16) as executor:
        list(
            executor.map(
                lambda row_ids: table.take(row_ids).num_rows,
                generator.integers(0, ROW_COUNT, (500, 10)).tolist(),
            )
        )
    read_bytes = get_store_read_bytes() - initial_bytes
finish(
    read_bytes <= 1.2 * table_bytes,
    f"at most 1.2 times the table's {table_bytes} bytes",
    f"{read_bytes / table_bytes:.2f} times",
)
