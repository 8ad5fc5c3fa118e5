"""A new cluster, whose leader's clock is 30 s behind, fences a running one with `restore`. It
commits, runs `pennon archive`, and loses every disk. The next restore exits 0 with the first
cluster's state. With --control every clock is right.
"""

import time

from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, attempt, finish

OFFSET_S = 30

with Deployment(cache_count=1, latency_ms=(0, 0)) as first:
    table = first.connect(write_timeout_s=2).create_table("events", [{"id": 0}], primary_key="id")
    store = create_s3_client(first.store)

    def get_archive_time():
        return max(
            item["LastModified"].timestamp()
            for item in store.list_objects_v2(Bucket="pennon")["Contents"]
        )

    assert poll_until(lambda: time.time() > get_archive_time() + OFFSET_S + 2, 90), (
        "the first cluster did not become idle"
    )

    with Deployment(cache_count=1, store=first.store) as second:
        second.stop(*second.nodes)
        second.wipe(*second.voters)
        second.start(
            second.voters[0],
            prefix=second.build_clock_prefix(0 if IS_CONTROL else -OFFSET_S),
            create_cluster=True,
        )
        second.start(*second.voters[1:], *second.caches)
        second.require_ready()

        def read_owner():
            return store.get_object(Bucket="pennon", Key="_pennon/owner")["Body"].read()

        first_owner, restore = read_owner(), second.start_command("restore")
        attempt(lambda: table.append([{"id": 1}]))  # The fenced cluster archives this commit.
        assert restore.wait(60) == 0, restore.stdout.read()
        assert read_owner() != first_owner
        database = second.connect()
        database.open_table("events").append([{"id": 2}])
        database.create_table("orders", [{"id": 0}], primary_key="id")
        second.require_command("archive")
        time.sleep(OFFSET_S)

        second.recreate_cluster()
        status, output = second.run_command("restore")
        database = second.connect()
        actual, _ = attempt(
            lambda: (
                sorted(database.list_tables()),
                database.open_table("events").get(keys=[2]).num_rows,
            )
        )
        finish(
            actual == (["events", "orders"], 1),
            "tables events and orders, and 1 row with key 2",
            f"{actual!r}; restore exited with {status}: {output}",
        )
