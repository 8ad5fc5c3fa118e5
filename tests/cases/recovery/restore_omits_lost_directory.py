"""`pennon restore` loses the creation of a table, and does not name its directory, which has the only
copy of its rows. With --control the table is archived.
"""

import re

from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish, format_result

settings = {"ownership_lease_ms": 2000, "archive_interval_ms": 60_000}
with Deployment(1, 1, settings, latency_ms=(0, 0)) as cluster:
    database = cluster.connect()
    for name in ["live", "dropped"]:
        database.create_table(name, [{"id": 0}])
    database.drop_table("dropped")
    cluster.post("table/declared/declare").raise_for_status()
    cluster.require_command("archive")
    lost_locations = [database.create_table("t", [{"id": 7}]).describe().location]
    if IS_CONTROL:
        cluster.require_command("archive")
        lost_locations.clear()
    cluster.recreate_cluster()

    def restore_catalog():
        return re.findall(r"tables/\d+\.lance", cluster.require_command("restore"))

    locations = restore_catalog()
    for location in locations[:1]:
        cluster.post("table/t/register", {"location": location})
    rows, _ = attempt(lambda: cluster.connect().open_table("t").take([0])["id"].to_pylist())
    actual = [locations, format_result(rows), restore_catalog()]
expected = [lost_locations, "[7]", []]
finish(actual == expected, f"the directories, the rows, and the next listing: {expected}", actual)
