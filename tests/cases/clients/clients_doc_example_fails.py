"""Runs the Python example of docs/clients.md, found through PENNON_SOURCE or the working directory,
on 600 rows. Its last statement raises ValueError with pylance 15.
"""

import os
import re
from datetime import datetime, timezone
from pathlib import Path

import numpy as np
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

text = (Path(os.environ.get("PENNON_SOURCE", ".")) / "docs" / "clients.md").read_text()
code = re.search(r"```python\n(.*?)```", text, re.DOTALL)[1]
if IS_CONTROL:
    code = code.replace('"IVF_PQ")', '"IVF_PQ", num_partitions=2, num_sub_vectors=2)')
vectors = np.random.default_rng(0).random((601, 16)).tolist()
rows = [
    {"id": index, "text": "a", "metadata": "b", "vector": vector}
    | {"hit_count": 0, "accessed_at": datetime.now(timezone.utc)}
    for index, vector in enumerate(vectors)
]

with Cluster(*FAST_STORE) as cluster:
    names = {
        "url": cluster.url,
        "key": cluster.key,
        "data": rows[:600],
        "new_data": rows[600:],
        "q": vectors[0],
    }
    error, _ = attempt(lambda: exec(code, names))
    finish(error is None, "no error", repr(error))
