"""`pennon restore` fences a running cluster whose leader crashes at that moment. The other two
voters elect a leader, which has a quorum, the store and seconds of lease, but it never archives, so
acknowledged commits are lost. With --control the leader does not crash.
"""

import boto3
from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish

ROW_COUNT = 11


def count_restored_rows():
    with Deployment(cache_count=1, latency_ms=(5, 10)) as earlier:
        table = earlier.connect().create_table("t", [{"id": 0}], primary_key="id")
        s3 = boto3.client(
            "s3",
            endpoint_url=earlier.store["endpoint"],
            region_name="us-east-1",
            aws_access_key_id="pennon",
            aws_secret_access_key=earlier.secret,
        )

        def read_marker():
            return s3.get_object(Bucket="pennon", Key="_pennon/owner")["Body"].read()

        marker, leader = read_marker(), earlier.get_leader()
        # The next periodic archive is then 10 s away.
        assert poll_until(
            lambda: s3.list_objects_v2(Bucket="pennon", Prefix="_pennon/archive/").get("Contents")
        )
        with Deployment(cache_count=1, store=earlier.store) as later:
            for key in range(1, ROW_COUNT):
                table.append([{"id": key}])
            restore = later.start_command("restore")
            assert poll_until(lambda: read_marker() != marker, 20), restore.communicate()[0]
            if not IS_CONTROL:
                earlier.stop(leader)
            assert restore.wait() == 0
            has_successor = any(
                "started to lead" in earlier.read_log(node)
                for node in earlier.voters
                if node is not leader
            )
            print(f"the earlier cluster elected another leader: {has_successor}")
            return later.connect().open_table("t").get(keys=list(range(ROW_COUNT))).num_rows


# The successor reads the marker before its election in about 6 trials of 10.
row_counts = []
while len(row_counts) < 5 and set(row_counts) <= {ROW_COUNT}:
    row_counts.append(count_restored_rows())
finish(
    set(row_counts) == {ROW_COUNT},
    f"each trial restores all {ROW_COUNT} acknowledged rows",
    f"the trials restored {row_counts} rows",
)
