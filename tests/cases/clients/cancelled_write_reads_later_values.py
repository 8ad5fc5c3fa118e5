"""An asyncio upsert of a pandas frame times out. After the call has raised, the caller edits its
own frame in place. The commit, which the cancellation does not stop, holds values that no call was
given.
"""

import asyncio

import numpy as np
import pandas as pd
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

import pennon

ROUND_COUNT, ROW_COUNT = 20, 100_000
COLUMNS = [f"feature_{index}" for index in range(16)]


async def count_wrong_commits(cluster):
    database, wrong_count = await pennon.connect_async(cluster.url, cluster.key), 0
    table = await database.create_table(
        "features", pa.schema([(name, pa.int64()) for name in ["id", *COLUMNS]]), "id"
    )
    for round_index in range(ROUND_COUNT):
        frame = pd.DataFrame(
            {
                "id": np.arange(ROW_COUNT),
                **{name: np.full(ROW_COUNT, round_index) for name in COLUMNS},
            }
        )
        try:
            async with asyncio.timeout(None if IS_CONTROL else 0.001):
                await table.upsert(frame)
        except TimeoutError:
            pass
        frame.loc[:, COLUMNS[-1]] = -1
        for _ in range(100):
            rows = await table.get([0, ROW_COUNT - 1])
            if round_index in rows[COLUMNS[0]].to_pylist():
                wrong_count += -1 in rows[COLUMNS[-1]].to_pylist()
                break
            await asyncio.sleep(0.05)
    return wrong_count


with Cluster(*FAST_STORE) as cluster:
    wrong_count = asyncio.run(count_wrong_commits(cluster))
    finish(
        wrong_count == 0, "no commit holds -1", f"{wrong_count} of {ROUND_COUNT} commits hold -1"
    )
