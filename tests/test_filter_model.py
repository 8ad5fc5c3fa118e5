"""A filter selects the rows that pylance and LanceDB select, or is refused.

`PENNON_FILTER_SEED_COUNT` runs more seeds.
"""

import os

import lance
import lancedb
import pytest
from cluster import ApiError
from filter_model import FilterModel

import pennon

FILTER_COUNT, DELETE_INTERVAL = 600, 20


def list_ids(rows):
    return sorted(rows["id"].to_pylist())


def select_with_lance(dataset, lancedb_table, text):
    """The ids for each of the two libraries that accepts the filter."""
    selections = {}
    for name, select_rows in {
        "pylance": lambda: dataset.to_table(columns=["id"], filter=text),
        "LanceDB": lambda: lancedb_table.search().where(text).select(["id"]).limit(None).to_arrow(),
    }.items():
        try:
            selections[name] = list_ids(select_rows())
        except (ValueError, RuntimeError, OSError):
            continue
    return selections


@pytest.mark.parametrize("seed", range(int(os.environ.get("PENNON_FILTER_SEED_COUNT", "2"))))
def test_filters_select_the_rows_of_lance_or_are_refused(cluster, table, tmp_path, seed):
    model = FilterModel(seed)
    dataset = lance.write_dataset(model.rows, tmp_path / "t.lance", data_storage_version="2.2")
    lancedb_table, all_ids = lancedb.connect(tmp_path).open_table("t"), list_ids(model.rows)
    database = pennon.connect(cluster.url, cluster.api_key)
    native_table = database.create_table(table.name, model.rows, primary_key="id")
    mismatches, compared_count = [], 0
    filters = [model.generate_filter() for _ in range(FILTER_COUNT)] + model.build_list_filters()
    for index, (text, is_ordinary) in enumerate(filters):
        try:
            ids = list_ids(native_table.search([0, 0], len(all_ids), columns=["id"], where=text))
        except pennon.InvalidInputError as error:
            if is_ordinary:
                mismatches.append(f"{text}: {error}")
            with pytest.raises(ApiError, match="InvalidInput"):
                table.post("count_rows", {"predicate": text})
            with pytest.raises(pennon.InvalidInputError):
                native_table.delete(where=text)
            continue
        assert table.post("count_rows", {"predicate": text}) == len(ids), text
        selections = select_with_lance(dataset, lancedb_table, text)
        compared_count += len(selections) == 2
        if any(selection != ids for selection in selections.values()):
            mismatches.append(f"{text}: {ids}, and {selections}")
        if index % DELETE_INTERVAL == 0:
            native_table.delete(where=text)
            assert (
                sorted([*ids, *list_ids(native_table.get(all_ids, columns=["id"]))]) == all_ids
            ), text
            native_table.upsert(model.rows)
    assert not mismatches, "\n".join(mismatches)
    assert compared_count > FILTER_COUNT / 4
