"""A cache node cannot write the record of its last erasure, as on a full disk. Every purge then fails, and
the node never becomes ready after a restart.

A directory at the record's path makes that write fail without a mount. With --control there is none.
"""

from pathlib import Path

from support.harness import IS_CONTROL, attempt, finish, format_result
from support.purges import SearchableDeployment, create_secret

import pennon

with SearchableDeployment(
    voter_count=1, cache_count=1, cache={"disk_bytes": 256 << 20}
) as deployment:
    [node], secret = deployment.caches, create_secret()
    table = deployment.connect().create_table("t", [{"id": "kept"}, {"id": secret}], "id")
    if not IS_CONTROL:
        Path(node.config["data_dir"], "last-purge").mkdir()
    table.delete(keys=[secret])
    result, _ = attempt(table.purge)
    deployment.stop(node)
    deployment.start(node)
    is_serving = deployment.is_ready(node, 70) and table.get(["kept"]).num_rows == 1
    copies = deployment.find_copies(secret)
finish(
    isinstance(result, pennon.PurgeReport) and is_serving and not copies,
    "the purge erases the row, and the restarted node serves",
    f"{format_result(result)}; it serves: {is_serving}; copies: {copies}",
)
