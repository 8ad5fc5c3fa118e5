"""The transaction lifetime passes between a purge's choice of its first retained version and its commit.
It gives up the versions that were committed meanwhile, and reports them as retained.

The case also checks that a later purge erases them. With --control the command is not suspended.
"""

import json
import signal
import time

from support.deployment import poll_until
from support.harness import IS_CONTROL, attempt, finish
from support.purges import SearchableDeployment, create_secret

settings = {"transaction_lifetime_s": 5, "archive_interval_ms": 1000}
with SearchableDeployment(voter_count=1, cache_count=1, catalog=settings) as deployment:
    secret = create_secret()
    rows = [{"id": key, "value": -1} for key in ["deleted", "kept"]]
    table = deployment.connect().create_table("t", rows, primary_key="id")
    delete_version = table.delete(keys=["deleted"]).version
    command = deployment.start_command("purge", "t", "--json")
    # The empty version and the rewrite.
    assert poll_until(lambda: table.snapshot().version >= delete_version + 2)
    if not IS_CONTROL:
        command.send_signal(signal.SIGSTOP)
    values = {}
    for value in range(30):
        values[table.upsert([{"id": secret, "value": value}]).version] = value
        time.sleep(0.5)
    command.send_signal(signal.SIGCONT)
    first_version = json.loads(command.communicate(timeout=120)[0])["first_retained_version"]
    # A cache node holds recent versions in memory.
    deployment.stop(*deployment.caches)
    deployment.start(*deployment.caches)
    deployment.require_ready()

    def read_value(version):
        return attempt(lambda: table.snapshot(version).get(keys=[secret])["value"][0].as_py())[0]

    lost_versions = [it for it in values if it >= first_version and read_value(it) != values[it]]
    table.delete(keys=[secret])
    table.purge()
    copies = deployment.find_copies(secret)
finish(
    not lost_versions and not copies,
    f"every version from {first_version} on is readable, until the next purge erases it",
    f"unreadable versions: {lost_versions}; copies after the next purge: {copies}",
)
