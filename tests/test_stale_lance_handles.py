"""Commits and listings of Lance handles that have not seen the table's latest versions."""

from concurrent.futures import ThreadPoolExecutor

import lance
import pytest
from cluster import RemoteTable
from rows import make_rows, scan_keys

LANCE_ERRORS = (OSError, ValueError, RuntimeError)


def test_page_of_newest_versions_is_complete_after_an_upload(table: RemoteTable) -> None:
    table.create(make_rows([0]))
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    dataset = table.open_lance()
    with ThreadPoolExecutor(64) as executor:
        list(executor.map(lambda key: table.insert(make_rows([key])), range(600)))
    lance.fragment.write_fragments(make_rows([1]), dataset)
    versions = [entry["version"] for entry in dataset.versions(limit=500, descending=True)]
    assert versions == list(range(601, 101, -1))


@pytest.mark.parametrize("upserted_keys", [[1], [0, 1, 2]])
def test_delete_that_missed_an_upsert_of_its_row_is_refused(
    table: RemoteTable, upserted_keys: list[int]
) -> None:
    """The later `read_version` hides the upsert from Lance, as a gap does from Lance 14."""
    table.create(make_rows(range(3)), primary_key="id")
    table.post("lease/acquire", {"kind": "compaction", "duration_s": 600})
    fragment = table.open_lance().get_fragment(0).delete("id = 1")
    version = table.upsert(make_rows(upserted_keys, revision=1))
    operation = lance.LanceOperation.Delete([fragment], [], "id = 1")
    with pytest.raises(LANCE_ERRORS, match="conflicts with a later write to fragment 0"):
        lance.LanceDataset.commit(table.open_lance(), operation, read_version=version)
    table.open_lance().delete("id = 1")
    assert scan_keys(table) == [0, 2]
