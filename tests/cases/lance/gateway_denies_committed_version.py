"""One client polls a node's gateway for the next version of a table. A writer commits that version
through another node, and after the acknowledgement reads the table through the first node. The
version's manifest is a 404, and a listing omits it, so pylance opens an older version by URI.
A delay of 100 ms on the node's link from the catalog only makes the race frequent. With --control
nobody polls.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import botocore.exceptions
import lance
from support.harness import IS_CONTROL, finish
from support.lance_clients import connect_s3
from support.manifests import format_manifest_path
from support.network import start_cluster

COMMIT_COUNT = 60
LINK_DELAY_MS = 100


def get_manifest_status(version):
    try:
        gateway.head_object(Bucket="pennon", Key=f"{location}/{format_manifest_path(version)}")
    except botocore.exceptions.ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]
    return 200


def poll_next_version():
    while not is_stopped.is_set() and not IS_CONTROL:
        get_manifest_status(next_version)


def append_to_other_table():
    """Keeps the node's change feed busy."""
    while not is_stopped.is_set():
        other_table.append([{"id": 0}])


with start_cluster() as cluster, ThreadPoolExecutor(3) as executor:
    database, is_stopped, next_version = cluster.api.connect(), threading.Event(), 2
    table, other_table = (database.create_table(name, [{"id": 0}]) for name in ["t", "other"])
    primaries = [cluster.get_primary(name) for name in ["t", "other"]]
    node = next(node for node in cluster.caches if node not in primaries)
    cluster.api.post("other/describe", url=node.url)
    description = cluster.api.post("t/describe", url=node.url)
    options, location = description["storage_options"], table.describe().location
    gateway, session = connect_s3(options), lance.Session()
    cluster.cut(cluster.voters, [node], LINK_DELAY_MS, is_one_way=True)
    executor.submit(poll_next_version)
    executor.submit(append_to_other_table)
    missing_versions, regressions = [], []
    try:
        for index in range(COMMIT_COUNT):
            version = table.append([{"id": index}]).version
            status = executor.submit(get_manifest_status, version)
            dataset = lance.dataset(
                description["location"], storage_options=options, session=session
            )
            if status.result() == 404:
                missing_versions.append(version)
            if dataset.version < version:
                regressions.append((version, dataset.version))
            next_version = version + 1
    finally:
        is_stopped.set()
    finish(
        not missing_versions and not regressions,
        "each acknowledged version has a manifest, and no older one is opened as the latest",
        f"404 for versions {missing_versions}; (acknowledged, opened) versions {regressions}",
    )
