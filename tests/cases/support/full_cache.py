"""Tables that fit the caches of a `NetworkCluster` once, but not twice."""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pyarrow as pa

import pennon

from .network import NetworkCluster

TABLE_COUNT, ROW_COUNT = 90, 1000


def take_all_rows(table: pennon.Table) -> None:
    for start in range(0, ROW_COUNT, 50):
        table.take(list(range(start, start + 50)))


def create_cached_tables(cluster: NetworkCluster) -> list[pennon.Table]:
    database = cluster.api.connect()
    rows = pa.table({"value": [os.urandom(4000) for _ in range(ROW_COUNT)]})
    tables = [database.create_table(f"t{index}", rows) for index in range(TABLE_COUNT)]
    # Placement drops the second copies meanwhile.
    time.sleep(15)
    for table in tables * 2:
        take_all_rows(table)
    return tables


def count_unreadable_tables(cluster: NetworkCluster, tables: list[pennon.Table]) -> int:
    """Reads every row, and then heals all links, so that the takes that wait for the store end."""
    with ThreadPoolExecutor(40) as executor:
        finished = wait([executor.submit(take_all_rows, table) for table in tables], 60).done
        cluster.heal()
    return len(tables) - sum(take.exception() is None for take in finished)
