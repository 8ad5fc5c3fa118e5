"""Starts a cluster on the stored data of a release."""

import fcntl
import sys
from functools import cache
from pathlib import Path

from support.harness import finish

ERASE_CATALOG = """rm -r "$4"/catalog-[0-9] &&
sed -i -E 's/("is_created": *)true/\\1false/' "$4/cluster.json" &&"""


@cache
def lock_fixture(path):
    """Until this process exits. Two copies of a fixture have one cluster id and the same logged
    addresses, so a voter of one would find its duplicate in the other."""
    file = open(path)
    fcntl.flock(file, fcntl.LOCK_EX)
    return file


def build_unpack_prefix(release, has_catalog=True):
    """The `prefix` of a `Cluster`. The fourth word of its command is the data directory."""
    unpack = f'mkdir "$4" && {sys.executable} -m tarfile -e "$0" "$4" &&'
    script = f'{unpack} {"" if has_catalog else ERASE_CATALOG} exec "$@"'
    path = Path(__file__).parents[2] / f"releases/{release}.tar.xz"
    if has_catalog:
        lock_fixture(path)
    return ["sh", "-c", script, path]


def check_pinned_take_is_refused(cluster, name):
    """Ends the case by the answer to a take of version 1 of table `name`, without `table_id`."""
    response = cluster.post(f"/v1/table/{name}/take", {"row_ids": [0], "version": 1})
    finish("table_id" in response.text, "a refusal for lack of table_id", response.status_code)
