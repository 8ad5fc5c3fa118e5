"""An upsert that omits a column lands over a concurrent backfill, because its node dates it too late.

Trigger: while the voters are paused, both clocks of the cache node jump ahead by 3 s, and the upsert
arrives there. The voters resume, and pylance backfills a column. --control leaves out the jump.

Effect: the upsert gets 200 instead of `Conflict`, and the new column is computed from the old value.
"""

import signal
import time

from support.backfills import PendingUpsert, create_table
from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL

with start_fault_cluster() as cluster:
    create_table(cluster)
    cluster.api.post("t/count_rows", {}, url=cluster.api.urls[0])
    cluster.send_signal(signal.SIGSTOP, *cluster.voters)
    time.sleep(0.2)
    cluster.set_counter_offset(cluster.caches[0], 0 if IS_CONTROL else 3000)
    upsert = PendingUpsert(cluster)
    time.sleep(0.3)
    cluster.send_signal(signal.SIGCONT, *cluster.voters)
    time.sleep(0.5)
    upsert.finish_after_backfill()
