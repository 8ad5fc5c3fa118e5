"""A delete by row id conflicts with the commit that inserted the row after its base version."""

import lance
import pyarrow as pa
import pytest
from rows import keep_row_addresses

import pennon


@pytest.mark.parametrize("has_stable_row_ids", [True, False])
def test_keyless_snapshot_deletes_only_rows_that_it_has(cluster, table, has_stable_row_ids):
    uri = cluster.get_store_uri(f"external/{table.name}")
    lance.write_dataset(
        keep_row_addresses(pa.table({"value": [0, 1]})),
        uri,
        storage_options=cluster.get_store_options(),
        enable_stable_row_ids=has_stable_row_ids,
    )
    table.post("register", {"location": uri})
    events = pennon.connect(cluster.url, cluster.api_key).open_table(table.name)
    snapshot = events.snapshot()
    for commit in [events.append([{"value": value}]) for value in range(2, 7)]:
        with pytest.raises(pennon.ConflictError) as caught:
            snapshot.delete(row_ids=[0, *commit.row_ids])
        assert (caught.value.winning_version, [caught.value.row_id]) == (
            commit.version,
            commit.row_ids,
        )
    snapshot.delete(row_ids=[0])
    assert events.describe().row_count == 6
