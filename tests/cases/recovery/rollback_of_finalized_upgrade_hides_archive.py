"""An operator undoes a finalized upgrade with the disks and the release from before it. The voters
cannot decode the newest archive object, take it for a damaged one, and continue their old log. They
assign archived version numbers again, and their next object hides the archived commits from `restore`.

The case imitates the next release by raising the format version of that object's last block.
With --control the object keeps its version.
"""

from support.deployment import Deployment, create_s3_client, poll_until
from support.harness import IS_CONTROL, attempt, finish

SETTINGS = {"ownership_lease_ms": 2000, "archive_interval_ms": 3_600_000}
FOOTER_BYTES, VERSION_OFFSET = 8, 4


def raise_newest_format_version():
    client = create_s3_client(cluster.store)
    objects = client.list_objects_v2(Bucket="pennon", Prefix="_pennon/archive/")["Contents"]
    location = {"Bucket": "pennon", "Key": objects[-1]["Key"]}
    contents = bytearray(client.get_object(**location)["Body"].read())
    contents[int.from_bytes(contents[-FOOTER_BYTES:], "little") + VERSION_OFFSET] += 1
    client.put_object(**location, Body=bytes(contents))


def append_row(key):
    table = cluster.connect(read_timeout_s=2, write_timeout_s=10).open_table("t")
    return table.append([{"id": key}]).version


with Deployment(3, 1, SETTINGS, latency_ms=(1, 3)) as cluster:
    cluster.connect().create_table("t", [{"id": 1}])
    cluster.require_command("archive")
    cluster.stop(*cluster.voters)
    for voter in cluster.voters:
        cluster.back_up_disk(voter)
    cluster.start(*cluster.voters)
    cluster.require_ready()
    archived_version = cluster.connect().open_table("t").append([{"id": 2}]).version
    cluster.require_command("archive")
    cluster.stop(*cluster.caches, *cluster.voters)
    if not IS_CONTROL:
        raise_newest_format_version()
    for voter in cluster.voters:
        cluster.roll_back_disk(voter)
    cluster.start(*cluster.voters, *cluster.caches)
    results = []

    def has_outcome():
        results.append(attempt(lambda: append_row(3))[0])
        return isinstance(results[-1], int) or any(voter.process.poll() for voter in cluster.voters)

    assert poll_until(has_outcome, 90), results[-1]
    version = results[-1] if isinstance(results[-1], int) else None
finish(version is None, f"a voter's exit, and no second version {archived_version}", version)
