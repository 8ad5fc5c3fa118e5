"""A pylance commit whose read version precedes the gap of a recovery gets an error. Lance 15 would
otherwise collect each skipped version number in a vector.

Checks catalog.md ("Lance clients" after a recovery).
"""

from support.gap_commits import (
    PREPARED_COMMIT,
    create_recovered_table,
    expire_versions,
    open_dataset,
    run_commit,
)
from support.restored_indexes import start_cluster

DELETE = "open_dataset(1).delete('id = 0')"
INSERT = "open_dataset(1).insert(pa.table({'id': [2], 'value': [2]}))"


def check_reads(cluster, expected_versions):
    dataset = open_dataset(cluster)
    old_dataset = dataset.checkout_version("old")
    assert old_dataset.to_table()["id"].to_pylist() == [0, 1]
    for handle in [dataset, old_dataset, open_dataset(cluster, version=1)]:
        versions = [info["version"] for info in handle.versions()]
        assert versions == expected_versions, versions


with start_cluster() as cluster:
    version = create_recovered_table(cluster)
    for expression in [DELETE, INSERT, PREPARED_COMMIT, "open_dataset(1).drop_columns(['value'])"]:
        result = run_commit(cluster, expression)
        assert f"version {version} does not have a transaction" in result, (expression, result)
    check_reads(cluster, [1, version])
    assert open_dataset(cluster).read_transaction(version) is None
    for key in [0, 1]:
        assert run_commit(cluster, f"open_dataset({version}).delete('id = {key}')") == "committed"
    assert open_dataset(cluster).count_rows() == 0

    expire_versions(cluster)
    for expression in [DELETE, INSERT]:
        result = run_commit(cluster, expression)
        assert "precedes a recovery of the catalog" in result, (expression, result)
    check_reads(cluster, [1, version + 3])
    assert run_commit(cluster, "open_dataset().delete('id = 9')") == "committed"
