"""A table is registered with a tag of 240 bytes, and dropped. The store refuses a path segment over
255 bytes, as MinIO does, so the final deletion cannot look for the tag's backup, and the directory stays
fenced. With --control the tag has 200 bytes.
"""

from contextlib import suppress

import lance
import pyarrow as pa
from support.deployment import poll_until
from support.harness import IS_CONTROL, finish
from support.lance_clients import create_plain_tag
from support.registered_tags import URI, refuse_requests, start_proxied_cluster


def has_long_segment(handler):
    return any(len(segment) > 255 for segment in handler.path.partition("?")[0].split("/"))


def is_unfenced():
    # The fence can be deleted between Lance's listing and its read.
    with suppress(ValueError):
        return lance.dataset(URI, storage_options=options).version == 1


with start_proxied_cluster() as (cluster, proxy):
    refuse_requests(proxy, has_long_segment)
    options = cluster.get_storage_options()
    tags = lance.write_dataset(pa.table({"id": [0]}), URI, storage_options=options).tags
    create_plain_tag(tags, "x" * (200 if IS_CONTROL else 240), 1)
    cluster.post("table/t/register", {"location": URI}).raise_for_status()
    cluster.post("table/t/drop").raise_for_status()
    is_deleted = poll_until(is_unfenced, 35)
    finish(
        bool(is_deleted),
        "the fence is removed",
        is_deleted or cluster.read_log(cluster.voters[0])[-500:],
    )
