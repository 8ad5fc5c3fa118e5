"""A forced admission never finishes if the survivor has stopped during the last archive's upload.

Trigger: a follower stops while the leader uploads an archive object. That object expires a span with
a tagged version, and cleanup deletes the span's object. The other two disks are lost, and the operator
forces admission. The earlier restore and the low timings only close and expire a span sooner. With
--control the follower stops after the archive.

Effect: the leader repeats "cannot reconcile the log with the archive", and takes an incarnation in
each attempt, for which a later restore skips a million versions.
"""

import threading
import time

from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, attempt, finish
from support.tcp_proxies import TcpProxy

SETTINGS = {
    "transaction_lifetime_s": 2,
    "archive_interval_ms": 600_000,
    "cleanup_interval_ms": 100,
    "ownership_lease_ms": 2000,
}
request_event, release_event = threading.Event(), threading.Event()


def delay_archive_upload(data):
    if data.startswith(b"PUT") and b"_pennon/archive/" in data.partition(b"\r\n")[0]:
        request_event.set()
        release_event.wait()


def list_keys(prefix):
    listing = create_s3_client(cluster.store).list_objects_v2(Bucket="pennon", Prefix=prefix)
    return [entry["Key"] for entry in listing.get("Contents", [])]


cluster = Deployment(3, 1, SETTINGS, {"export_requests_per_s": 0}, latency_ms=(0, 0))
proxy = TcpProxy(cluster.store["endpoint"])
for node in cluster.voters:
    node.config["store"] = cluster.store | {"endpoint": f"http://{proxy.address}"}
with cluster:
    cluster.connect().create_table("t", [{"id": 0}], "id", retention_s=1).append([{"id": 1}])
    cluster.post("table/t/tags/create", {"tag": "a", "version": 2}).raise_for_status()
    cluster.require_command("archive")
    [first_key] = list_keys("_pennon/archive/")
    cluster.recreate_cluster()
    cluster.require_command("restore")
    table = cluster.connect().open_table("t")
    table.append([{"id": 2}])
    cluster.require_command("archive")
    time.sleep(8)
    cluster.require_command("archive")
    table.append([{"id": 3}])

    proxy.before_request = delay_archive_upload
    command = cluster.start_command("archive")
    assert request_event.wait(30)
    # The object lacks this commit, so a restore from it would lose the row.
    table.append([{"id": 4}])
    survivor = None if IS_CONTROL else cluster.stop_follower()
    release_event.set()
    assert command.wait() == 0
    survivor = survivor or cluster.stop_follower()
    assert poll_until(lambda: first_key not in list_keys("_pennon/archive/"))

    cluster.stop(*cluster.voters)
    cluster.wipe(*(node for node in cluster.voters if node is not survivor))
    cluster.start(*cluster.voters)
    time.sleep(3)
    cluster.force_admission(*cluster.voters)
    database = cluster.connect(read_timeout_s=30)
    row_count, _ = attempt(lambda: database.open_table("t").get(keys=[0, 1, 2, 3, 4]).num_rows)
    actual = row_count, len(list_keys("_pennon/incarnations/"))
finish(actual == (5, 2), "5 rows and 2 incarnations", actual)
