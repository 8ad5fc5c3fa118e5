"""One of 3 voters lags. A second is wiped, and while it copies the log, the leader restarts with
one flipped bit in its log. An empty or corrupt majority must wait, but the catalog resumes without
acknowledged commits, and reuses their versions. With `--control` the wiped voter starts only after
the corruption.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
from support.harness import IS_CONTROL, finish
from support.network import RESET, now, start_cluster

with start_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": "first"}], primary_key="id")
    leader = cluster.get_leader()
    wiped_voter, lagging_voter = [voter for voter in cluster.voters if voter is not leader]
    for _ in range(10):  # 10 MB of log.
        table.delete(keys=[os.urandom(500).hex() for _ in range(1000)])
    cluster.cut([leader], [lagging_voter], RESET)
    keys = [f"key-{index}" for index in range(20)]
    last_version = [table.append([{"id": key}]).version for key in keys][-1]

    cluster.kill(wiped_voter)
    cluster.wipe(wiped_voter)
    if not IS_CONTROL:
        cluster.cut([leader], [wiped_voter], 100, is_one_way=True)  # At most 2.6 MB/s.
        cluster.start(wiped_voter)
        time.sleep(2)
        assert cluster.get_metrics(wiped_voter)["pennon_raft_admitted"] == 0
    cluster.kill(leader, *cluster.caches)
    segment = min(Path(leader.config["data_dir"]).glob("log-*"))
    contents = bytearray(segment.read_bytes())
    contents[len(contents) // 2] ^= 1
    segment.write_bytes(contents)
    cluster.heal()
    cluster.start(leader, *cluster.caches, *[wiped_voter] * IS_CONTROL)

    deadline, response = now() + 20, None
    while response is None and now() < deadline:
        time.sleep(0.5)
        with suppress(Exception):
            response = cluster.api.send("t/take", {"keys": keys})
    row_count, actual = len(keys), "the catalog waits"
    if response is not None:
        row_count = pa.ipc.open_stream(response.content).read_all().num_rows
        version = cluster.api.post("t/insert", pa.table({"id": ["later"]}))["version"]
        actual = f"it serves {row_count} of 20 rows acknowledged up to version {last_version}; the next commit is version {version}"

finish(
    row_count == len(keys),
    "the catalog waits for `force-admit`, or has every acknowledged row",
    actual,
)
