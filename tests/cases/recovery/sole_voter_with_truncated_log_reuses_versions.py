"""A sole voter whose log was truncated after its sync reuses version numbers that the archive holds.

Trigger: the only voter stops, and its last log segment loses acknowledged, archived commits.
No promise covers it, because every disk is rolled back. A snapshot of a lost version then reads the
rows of a later commit. The voter should refuse to start, or recover the commits from the archive.
Cause: the segment looks like a torn write, and only a forced admission compares the log with the archive.
`--control` leaves the segment intact.
"""

import glob
import os
import signal
import sys

from support.deployment import Deployment, poll_until
from support.exit_status import FAILURE_EXIT_STATUS

with Deployment(1, 1, latency_ms=(1, 3)) as cluster:
    [voter] = cluster.voters
    table = cluster.connect().create_table("t", [{"id": 1, "text": "a"}], primary_key="id")
    [segment_path] = glob.glob(f"{voter.config['data_dir']}/log-*")
    with open(segment_path, "rb") as segment:
        written_bytes = len(segment.read().rstrip(b"\0"))
    table.append([{"id": 2, "text": "archived"}])
    snapshot = table.snapshot()
    cluster.require_command("archive")
    cluster.stop(voter)
    cluster.stop(*cluster.caches, signal_number=signal.SIGTERM)
    if "--control" not in sys.argv:
        os.truncate(segment_path, written_bytes + 5)
    cluster.start(voter, *cluster.caches)
    assert poll_until(lambda: voter.process.poll() or cluster.is_ready(voter, 1))
    if voter.process.poll():
        assert "archive" in cluster.read_log(voter).splitlines()[-1], cluster.read_log(voter)
        sys.exit(0)
    cluster.require_ready()
    version = cluster.connect().open_table("t").upsert([{"id": 2, "text": "later"}]).version
    rows = poll_until(lambda: snapshot.get([2]).to_pylist(), 5)
    print(f"{snapshot.version=} {version=} {rows=}")
sys.exit(0 if version > snapshot.version else FAILURE_EXIT_STATUS)
