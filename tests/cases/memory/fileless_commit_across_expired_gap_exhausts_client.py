"""A pylance commit from a tagged version before the gap of a recovery allocates memory until its process
is killed, if the version that the recovery added has expired and the handle has uploaded no file.

Checks catalog.md ("Lance clients" after a recovery). The gateway cannot tell that commit's listing
from `versions()`, so the gap must be small. See journal/version-gaps.md.
With --control the version that the recovery added is retained.
"""

from support.gap_commits import PREPARED_COMMIT, create_recovered_table, expire_versions, run_commit
from support.harness import IS_CONTROL, finish
from support.restored_indexes import start_cluster

with start_cluster() as cluster:
    create_recovered_table(cluster)
    if not IS_CONTROL:
        expire_versions(cluster)
    result = run_commit(cluster, PREPARED_COMMIT)
finish(not result.startswith("killed"), "a commit or an error", result)
