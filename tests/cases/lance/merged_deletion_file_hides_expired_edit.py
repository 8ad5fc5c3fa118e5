"""A pylance 14 handle updates a row after a tagged delete and an expired column update of its fragment.
Lance merges its deletion file with the tagged one, so the file names the latest version, and a gateway
that trusted it would let the stale row revert the column update. With --control no version expires.
"""

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish, wait_until
from support.lance_clients import build_table_options, open_dataset, rerun_with_pylance

rerun_with_pylance("14.0.3")
RETENTION_S = 3600 if IS_CONTROL else 2

with Cluster(*SMALL_CLUSTER, "--catalog-set", f"default_retention_s={RETENTION_S}") as cluster:
    rows = pa.table({"id": [1, 2, 3], "count": [0, 0, 0], "text": ["a", "b", "c"]})
    dataset = lance.write_dataset(rows, **build_table_options(cluster))
    dataset.tags.create("first", 1)
    stale_dataset = open_dataset(cluster)
    dataset.delete("id = 3")
    dataset.tags.create("second", 2)
    update = dataset.merge_insert("id").when_matched_update_all().write_mode("rewrite_columns")
    update.execute(pa.table({"id": [1], "count": [10]}))
    dataset.insert(rows.slice(2))
    assert IS_CONTROL or wait_until(lambda: len(dataset.versions()) == 3, 60), "no expiry"
    stale_dataset.update({"text": "'new'"}, "id = 1")
    rows = open_dataset(cluster).to_table(filter="id = 1").to_pylist()
finish(rows == [{"id": 1, "count": 10, "text": "new"}], "row 1 has both edits", rows)
