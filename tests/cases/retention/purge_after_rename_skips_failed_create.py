# expected-failure: race
"""A load into the name `next` is rejected for a repeated key after its first upload. The corrected
load succeeds, and the table is renamed to `t`. A row is deleted and purged, and stays in the files of
the staged table, which a purge finds only by its table's current name.

With --control the table keeps its name.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.purges import SearchableDeployment, create_secret

SECRET, ROW_COUNT = create_secret(), 20_000
VECTORS = pa.FixedSizeListArray.from_arrays(
    np.random.default_rng(0).random(ROW_COUNT * 768, np.float32), 768
)
ROWS = pa.table(
    {"id": range(ROW_COUNT), "text": [SECRET] + [""] * (ROW_COUNT - 1), "vector": VECTORS}
)

with SearchableDeployment(voter_count=1, cache_count=1) as deployment:
    database = deployment.connect()
    bad_rows = pa.concat_tables([ROWS, ROWS[-1:]])
    result, _ = attempt(lambda: database.create_table("next", bad_rows, primary_key="id"))
    assert isinstance(result, Exception)
    table = database.create_table("next", ROWS[:10], primary_key="id")
    if not IS_CONTROL:
        deployment.post("table/next/rename", {"new_table_name": "t"}).raise_for_status()
        table = database.open_table("t")
    table.delete(keys=[0])
    table.purge()
    copies = deployment.find_copies(SECRET)
finish(not copies, "no object has the row after a purge has returned", copies)
