"""A first create of a table, and an overwrite of it, are rejected for a repeated key after their first
upload. A row is deleted and purged, and stays in the files of the two staged tables.

With --control there is no rejected create.
"""

import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish
from support.purges import SearchableDeployment, create_secret, find_objects

SECRET, ROW_COUNT = create_secret(), 20_000
VECTORS = pa.FixedSizeListArray.from_arrays(
    np.random.default_rng(0).random(ROW_COUNT * 768, np.float32), 768
)
ROWS = pa.table(
    {"id": range(ROW_COUNT), "text": [SECRET] + [""] * (ROW_COUNT - 1), "vector": VECTORS}
)
BAD_ROWS = pa.concat_tables([ROWS, ROWS[-1:]])

with SearchableDeployment(voter_count=1, cache_count=1) as deployment:
    database = deployment.connect()
    if not IS_CONTROL:
        result, _ = attempt(lambda: database.create_table("t", BAD_ROWS, primary_key="id"))
        assert isinstance(result, Exception)
    table = database.create_table("t", ROWS[:10], primary_key="id")
    if not IS_CONTROL:
        assert not deployment.post("table/t/create", BAD_ROWS, mode="overwrite").ok
        print(find_objects(deployment.store, SECRET))
    table.delete(keys=[0])
    table.purge()
    copies = deployment.find_copies(SECRET)
    assert table.get(keys=list(range(10))).num_rows == 9
finish(not copies, "no object has the row after a purge has returned", copies)
