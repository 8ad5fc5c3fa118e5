"""The leader's monotonic and wall clock jump ahead together by 0.3 s, 150 times. Each jump counts
as a pause of the process, so catalog time gains 45 s, and a version expires within its retention.
With --control the wall clock jumps by a further 10 s each time, so the two clocks disagree.
"""

import time

from support.fault_cluster import start_fault_cluster
from support.harness import IS_CONTROL, attempt, finish, format_result

RETENTION_S = 60

with start_fault_cluster() as cluster:
    table = cluster.api.connect().create_table("t", [{"id": 0}])
    cluster.run_command("retention", "t", str(RETENTION_S))
    leader, replaced_at = cluster.get_leader(), time.time()
    for row_id in range(1, 4):
        table.append([{"id": row_id}])
    for jump_count in range(1, 151):
        cluster.set_clock_offset([leader], 10 * jump_count if IS_CONTROL else 0)
        cluster.set_counter_offset(leader, 300 * jump_count)
        time.sleep(0.2)
    time.sleep(5)
    result, _ = attempt(lambda: [info.version for info in table.list_versions()])
    elapsed_s = time.time() - replaced_at
assert elapsed_s < RETENTION_S, f"the check ended {elapsed_s:.0f} s after the replacement"
finish(
    isinstance(result, list) and 1 in result,
    f"version 1 is listed for {RETENTION_S} s",
    f"{elapsed_s:.0f} s after its replacement: {format_result(result)}",
)
