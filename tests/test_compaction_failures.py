"""Compaction copes with any table, and one that it cannot compact stops no other."""

import pyarrow as pa
from bucket import PlainTable
from cluster import Cluster, RemoteTable, run_command, wait_until
from rows import make_rows

FRAGMENT_COUNT = 40


def register_table(cluster: Cluster, plain_table: PlainTable, name: str) -> RemoteTable:
    table = RemoteTable(cluster.api, name)
    table.post("register", {"location": plain_table.uri})
    table.take(row_ids=[0])
    return table


def write_fragments(cluster: Cluster, name: str, rows: pa.Table) -> PlainTable:
    plain_table = PlainTable(cluster, f"existing/{name}.lance")
    row_count = rows.num_rows // FRAGMENT_COUNT
    plain_table.write(rows, "create", max_rows_per_file=row_count, enable_stable_row_ids=True)
    return plain_table


def wait_for_compaction(table: RemoteTable) -> None:
    wait_until(lambda: len(table.open_lance().get_fragments()) == 1, "the table is compacted")


def count_failures(cluster: Cluster) -> int:
    return int(cluster.sum_metric('pennon_job_failures_total{job="compaction"}'))


def test_table_with_a_damaged_file_is_reported_and_stops_no_other(private_cluster: Cluster) -> None:
    cluster, rows = private_cluster, make_rows(range(FRAGMENT_COUNT))
    plain_table = write_fragments(cluster, "damaged", rows)
    path = plain_table.open().get_fragments()[-1].data_files()[0].path
    bucket, key = cluster.ready["store"]["bucket"], f"{plain_table.location}/data/{path}"
    contents = cluster.connect_store().get_object(Bucket=bucket, Key=key)["Body"].read()
    cluster.connect_store().put_object(Bucket=bucket, Key=key, Body=bytes(len(contents)))
    damaged_table = register_table(cluster, plain_table, "damaged")
    wait_until(lambda: count_failures(cluster), "a compaction fails")

    # Tables take the nodes in turn, so one of these shares the damaged table's primary.
    names = [f"intact{index}" for index in range(3)]
    tables = [register_table(cluster, write_fragments(cluster, it, rows), it) for it in names]

    for table in tables:
        wait_for_compaction(table)
    assert len(damaged_table.open_lance().get_fragments()) == FRAGMENT_COUNT
    failures = run_command(cluster, "status")["job_failures"]
    assert {it["table"] for it in failures if it["job"] == "compaction"} == {"damaged"}


def test_rows_that_are_much_larger_than_their_files_are_compacted(
    cluster: Cluster, unique_name: str
) -> None:
    field = pa.field("text", pa.string(), metadata={"lance-encoding:compression": "zstd"})
    texts = [f"{index:04}" * 250_000 for index in range(8 * FRAGMENT_COUNT)]
    plain_table = write_fragments(
        cluster, unique_name, pa.table([texts], schema=pa.schema([field]))
    )

    table = register_table(cluster, plain_table, unique_name)

    wait_for_compaction(table)
    assert table.take(row_ids=[0, 319])["text"].to_pylist() == [texts[0], texts[319]]
