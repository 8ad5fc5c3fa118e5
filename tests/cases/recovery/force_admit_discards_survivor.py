"""Two voters have corrupt logs, and the third has every commit. The operator runs `force-admit` for
each, and the survivor pauses for 1.5 s before its turn. The commits that only the survivor holds
are lost. With --control the survivor does not pause.
"""

import glob
import signal
import time

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish

with Deployment(cache_count=1, latency_ms=(0, 0)) as cluster:
    table = cluster.connect().create_table("events", [{"id": 0}], primary_key="id")
    cluster.connect().create_namespace("corrupted_record")
    for key in range(1, 51):
        table.append([{"id": key}])
    time.sleep(1)
    cluster.stop(*cluster.voters)
    *corrupt_voters, survivor = cluster.voters
    for voter in corrupt_voters:
        with open(
            glob.glob(f"{voter.config['data_dir']}/**/log-*", recursive=True)[0], "r+b"
        ) as log:
            log.seek(log.read().index(b"corrupted_record"))
            log.write(b"b")
    cluster.start(*cluster.voters)
    time.sleep(3)

    for voter in corrupt_voters:
        cluster.require_command("membership", "force-admit", voter.id, "--accept-data-loss")
    time.sleep(1)
    if not IS_CONTROL:
        survivor.process.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    survivor.process.send_signal(signal.SIGCONT)
    time.sleep(2)
    cluster.run_command("membership", "force-admit", survivor.id, "--accept-data-loss")

    cluster.stop(*cluster.caches)
    cluster.start(*cluster.caches)
    cluster.require_ready(*cluster.caches)
    row_count, _ = attempt(
        lambda: cluster.connect().open_table("events").get(keys=list(range(51))).num_rows
    )
    finish(
        row_count == 51,
        "51 rows",
        f"{row_count!r} rows; the survivor is ready: {cluster.is_ready(survivor, 5)}, exit status {survivor.process.poll()}",
    )
