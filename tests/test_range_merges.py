"""Upserted rows of a narrow table return to their ranges, and keep their values and lineage."""

import shutil
import signal
from contextlib import ExitStack

import numpy as np
import pyarrow as pa
import pytest
from bucket import LINEAGE_COLUMNS
from cluster import RemoteTable, start_cluster, wait_until
from node_process import start_node, stop_node

import pennon

APPEND_ROW_COUNT = 100_000
ROW_COUNT = 16 * APPEND_ROW_COUNT
EDIT_ROW_COUNT = 8000
DELETED = -1
MIN_STEP_COUNT = 100
# Up to 44% of a range's rows can be edited before its first cut. These steps edit 50%, and a base
# would be rewritten for its deleted rows alone at 60%.
MAX_STEP_COUNT = 140


def make_rows(row_ids, value, key_step):
    return pa.table({"id": row_ids * key_step, "value": np.full(len(row_ids), value)})


def check_snapshot(snapshot, values, random, key_step):
    row_ids = random.choice(np.flatnonzero(values != DELETED), 2000)
    for rows in [
        snapshot.take(row_ids.tolist()),
        snapshot.get((row_ids * key_step).tolist()),
    ]:
        assert np.array_equal(rows["id"], row_ids * key_step)
        assert np.array_equal(rows["value"], values[row_ids])


@pytest.mark.parametrize("key_step", [1, 1_000_003])
def test_range_merges_keep_pins_and_lineage_through_the_loss_of_a_node(tmp_path, key_step):
    sizes = ["--memory-bytes", str(256 << 20), "--disk-bytes", str(96 << 20)]
    with start_cluster(tmp_path, "--cache-nodes", "4", *sizes) as cluster, ExitStack() as stack:
        random, row_ids = np.random.default_rng(38), np.arange(ROW_COUNT)
        database = pennon.connect(cluster.url, cluster.api_key, write_timeout_s=120)
        table = database.create_table(
            "narrow", make_rows(row_ids[:0], 0, key_step), primary_key="id"
        )
        values, created_at, pins = np.zeros(ROW_COUNT, int), np.zeros(ROW_COUNT, int), []
        for block in np.split(row_ids, ROW_COUNT // APPEND_ROW_COUNT):
            created_at[block] = table.append(make_rows(block, 0, key_step)).version
        updated_at = created_at.copy()
        remote_table = RemoteTable(cluster.api, "narrow")

        def list_large_fragment_ids():
            fragments = remote_table.open_lance().get_fragments()
            return {it.fragment_id for it in fragments if it.physical_rows > APPEND_ROW_COUNT // 2}

        def have_most_merged(base_ids):
            return len(base_ids & list_large_fragment_ids()) < len(base_ids) / 2

        # The second round merges fragments whose lineage is only in their files.
        for first_step in [1, 201]:
            base_ids = list_large_fragment_ids()
            for step in range(first_step, first_step + MAX_STEP_COUNT):
                if step >= first_step + MIN_STEP_COUNT and have_most_merged(base_ids):
                    break
                edited_ids = random.choice(np.flatnonzero(values != DELETED), EDIT_ROW_COUNT, False)
                if step % 25 == 0:
                    pins.append((table.snapshot(), values.copy()))
                    table.delete(keys=(edited_ids * key_step).tolist())
                    values[edited_ids] = DELETED
                else:
                    updated_at[edited_ids] = table.upsert(
                        make_rows(edited_ids, step, key_step)
                    ).version
                    values[edited_ids] = step
                if step == 60:
                    node = cluster.get_nodes("cache")[-1]
                    stop_node(node, signal.SIGKILL)
                    shutil.rmtree(node["data_dir"])
                    stack.enter_context(start_node(node))
                if step % 10 == 0:
                    check_snapshot(table.snapshot(), values, random, key_step)
            wait_until(
                lambda ids=base_ids: have_most_merged(ids),
                "most bases have merged with their overlays",
            )

        for snapshot, pinned_values in pins:
            check_snapshot(snapshot, pinned_values, random, key_step)
        rows = remote_table.open_lance().to_table(["value", *LINEAGE_COLUMNS]).sort_by("_rowid")
        for name, expected in zip(
            ["value", *LINEAGE_COLUMNS], [values, row_ids, created_at, updated_at], strict=True
        ):
            assert np.array_equal(rows[name], expected[values != DELETED]), name
        assert key_step == 1 or cluster.sum_metric("pennon_forwarded_key_lookups_total") > 0
        assert cluster.sum_metric("pennon_lineage_reads_total") > 0
    shutil.rmtree(tmp_path / "data")
