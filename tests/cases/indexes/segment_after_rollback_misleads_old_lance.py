"""Rows are edited, and a rollback undoes that while the indexer builds a full-text segment of them. The
segment must not land: it has entries for the undone values of live rows, which Lance 14 would return as
matches.

A refusal to open the version is right. With --control each rollback follows the segment's commit.
"""

import os
import subprocess
import sys
import time

from support.harness import BINARY, IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, wait_until
from support.lance_clients import install_pylance, open_dataset

PROGRAM = """
import contextlib, sys, lance, lance_namespace
namespace = lance_namespace.connect("rest", {"uri": sys.argv[1], "header.x-api-key": sys.argv[2]})
row_count = 0
with contextlib.suppress(OSError, ValueError):
    dataset = lance.dataset(namespace_client=namespace, table_id=["t"])
    row_count = dataset.to_table(full_text_query="undone").num_rows
print(row_count)
"""
RACE_DURATION_S = 20


def is_indexed():
    (index,) = table.list_indexes()
    return not index.is_pending and index.unindexed_row_count == 0


def has_late_segment():
    return table.list_indexes()[0].segment_count > 1


with Cluster(*SMALL_CLUSTER) as cluster, install_pylance("14.0.3") as environment:
    variables = {"PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.key}
    command = [BINARY, "indexer", "--python", sys.executable]
    cluster.children.append(subprocess.Popen(command, env=os.environ | variables))
    rows = [{"id": key, "text": "kept"} for key in range(5000)]
    table = cluster.connect().create_table("t", rows, primary_key="id")
    table.create_index("text", "INVERTED")
    assert wait_until(is_indexed, 120)
    version, deadline, delay_s = table.snapshot().version, time.time() + RACE_DURATION_S, 0.005
    while time.time() < deadline and not has_late_segment():
        dataset = open_dataset(cluster, version=version)
        table.update([{"id": key, "text": "undone"} for key in range(1200)])
        wait_until(is_indexed, 60) if IS_CONTROL else time.sleep(delay_s)
        while attempt(dataset.restore)[0] is not None:
            dataset = open_dataset(cluster, version=version)
        wait_until(has_late_segment, 0.4)
        delay_s = delay_s * 1.7 % 1
    command = [sys.executable, "-c", PROGRAM, cluster.url, cluster.key]
    row_count = int(subprocess.check_output(command, env=environment))
finish(row_count == 0, "no match", f"{row_count} matches")
